#include "runtime/service/scenario_edits.hpp"

#include <gmock/gmock.h>

#include "scenario/network_update.hpp"
#include "support/temporary_directory.hpp"

namespace skylease::runtime {
namespace {

using testing::HasSubstr;

class ScenarioEditsTest : public testing::Test {
 protected:
  ScenarioEditsTest() {
    write_elements("1,2025-01-01T00:00:00,13.7,0.0001,0.1,0,0,0,0\n");
    write_gateways("");
    stored = load_scenario(write_scenario(""));
  }

  std::filesystem::path write_elements(const std::string& rows) const {
    return directory.write_file("elements.csv",
                                "NORAD_CAT_ID,EPOCH,MEAN_MOTION,ECCENTRICITY,INCLINATION,"
                                "RA_OF_ASC_NODE,ARG_OF_PERICENTER,MEAN_ANOMALY,BSTAR\n" +
                                    rows);
  }

  std::filesystem::path write_gateways(const std::string& added_rows) const {
    return directory.write_file("gateways.csv", "name,lat,lon\na,0,9\n" + added_rows);
  }

  std::filesystem::path write_scenario(const std::string& added_keys) const {
    return directory.write_file("scenario.toml", added_keys + R"(
element_files = [{ path = "elements.csv" }]
gateways = [{ path = "gateways.csv" }]
populations = [{ count = 10, area = { lat_deg = 0, lon_deg = 10, radius_km = 30 } }]
)");
  }

  std::string find_edit(const std::string& added_keys = "",
                        const std::set<std::string>& changed_tunables = {}) const {
    return find_scenario_edit(write_scenario(added_keys), stored, changed_tunables).value_or("");
  }

  TemporaryDirectory directory;
  Scenario stored;
};

TEST_F(ScenarioEditsTest, NamesAChangeOfTheScenarioOrAnInputFile) {
  EXPECT_EQ(find_edit("# A comment.\nrun.duration_s = 5"), "");
  EXPECT_EQ(find_edit("run.seed = 2"), "run/seed changed from 1 to 2");
  write_elements("1,2025-01-01T00:00:00,13.7,0.0001,0.1,0,0,5,0\n");
  EXPECT_THAT(find_edit(), HasSubstr("mean_anomaly_deg changed from 0.0 to 5.0"));
  write_gateways("b,1,9\n");
  EXPECT_EQ(find_edit(), "gateways has more entries");
}

TEST_F(ScenarioEditsTest, FaultsMayBeRemovedButNotAdded) {
  const std::string faults = "faults = [{ at_s = 1, action = 'kill', target = 'gateway:a' }]";
  EXPECT_EQ(find_edit(faults), "faults has more entries");
  stored = load_scenario(write_scenario(faults));
  EXPECT_EQ(find_edit(faults), "");
  EXPECT_EQ(find_edit(), "");
}

TEST_F(ScenarioEditsTest, NewDefaultOfATunableIsNoEdit) {
  stored.tunables.fade_margin_db += 1;
  EXPECT_EQ(find_edit(), "");
  EXPECT_THAT(find_edit("scheduler.fade_margin_db = 7"), HasSubstr("fade_margin_db"));
  EXPECT_THAT(find_edit("", list_changed_tunables(stored.tunables)), HasSubstr("fade_margin_db"));
}

TEST_F(ScenarioEditsTest, NewDefaultOfTheFrequencyPlanIsNoEdit) {
  EXPECT_THAT(find_edit("radio.frequency_plan = 'orthogonal'"), HasSubstr("frequency_plan"));
  stored.radio.frequency_plan = FrequencyPlan::orthogonal;
  EXPECT_EQ(find_edit(), "");
  EXPECT_THAT(find_edit("", {frequency_plan_key}), HasSubstr("frequency_plan"));
}

TEST_F(ScenarioEditsTest, FilesThatWereReplacedAndAppliedAreNoEdit) {
  const Time now = std::chrono::days(59);
  const NetworkUpdate update{
      .first_epoch = get_epoch(now + 30s),
      .element_files = {write_elements("1,2025-03-01T00:00:00,13.7,0.0001,0.1,0,0,5,0\n"
                                       "2,2025-03-01T00:00:00,13.7,0.0001,0.1,0,0,9,0\n")},
      .gateway_file = write_gateways("b,1,9\n")};
  update_scenario(stored, make_network(stored, make_world(stored)), update, now);
  EXPECT_EQ(find_edit(), "");
  EXPECT_EQ(find_edit("run.start = 2025-01-01T00:00:00Z"), "");
  EXPECT_THAT(find_edit("run.start = 2025-01-02T00:00:00Z"), HasSubstr("run/start"));
  write_gateways("");
  EXPECT_EQ(find_edit(), "");
  write_gateways("b,2,9\n");
  EXPECT_THAT(find_edit(), HasSubstr("gateways"));
}

TEST_F(ScenarioEditsTest, AppliedMovesAdditionsAndRetirementsAreNoEdit) {
  const std::string old_cell = "ground_cells = [{ name = 'old', lat_deg = 0, lon_deg = 10 }]";
  const std::string shell = "shells = [{ name = 'new', satellites = 4 }]\n";
  stored = load_scenario(write_scenario(old_cell));
  const NetworkUpdate update{
      .first_epoch = 300,
      .shell_file = directory.write_file("shell.toml", shell),
      .cell_file = directory.write_file("cells.csv", "name,lat,lon\nnew,1,10\n"),
      .gateway_file = directory.write_file("moved.csv", "name,lat,lon\na,3,9\n"),
      .retired_nodes = {"cell:old", "satellite:1"}};
  update_scenario(stored, make_network(stored, make_world(stored)), update, 0s);
  EXPECT_EQ(find_edit(old_cell), "");
  directory.write_file("gateways.csv", "name,lat,lon\na,3,9\n");
  EXPECT_EQ(find_edit(shell + "ground_cells = [{ path = 'cells.csv' }]"), "");
  EXPECT_EQ(find_edit("ground_cells = [{ name = 'other', lat_deg = 0, lon_deg = 10 }]"),
            "ground_cells has more entries");
}

TEST_F(ScenarioEditsTest, ElementFilesAreComparedAfterAnApply) {
  const std::string first = "1,2025-01-01T00:00:00,13.7,0.0001,0.1,0,0,0,0\n";
  const std::string second = "2,2025-01-01T00:00:00,13.7,0.0001,0.1,0,0,9,0\n";
  write_elements(first + second);
  stored = load_scenario(write_scenario(""));
  const Network network = make_network(stored, make_world(stored));
  update_scenario(stored, network, {.first_epoch = 300, .retired_nodes = {"satellite:2"}}, 0s);
  EXPECT_EQ(find_edit(), "");
  write_elements(first);
  EXPECT_EQ(find_edit(), "");
  write_elements(second);
  EXPECT_EQ(find_edit(), "satellite 1 has no element set");
  write_elements(first + "3" + second);
  EXPECT_EQ(find_edit(), "satellite 32 is new");
  const std::filesystem::path path =
      write_elements("1,2025-01-02T00:00:00,13.7,0.0001,50,0,0,0,0\n");
  EXPECT_EQ(find_edit(), "satellite 1 has another element set");
  update_scenario(stored, network, {.first_epoch = 300, .element_files = {path}}, 0s);
  EXPECT_EQ(find_edit(), "");
  write_elements("1,2025-01-03T00:00:00,13.7,0.0001,60,0,0,0,0\n");
  EXPECT_EQ(find_edit(), "satellite 1 has another element set");
}

TEST_F(ScenarioEditsTest, StartOfNowIsNoEditLater) {
  const UtcTime first_start = stored.run.start + 1h;
  stored = load_scenario(write_scenario("run.start = 'now'"), first_start);
  EXPECT_EQ(stored.run.start, first_start);
  EXPECT_EQ(find_edit("run.start = 'now'"), "");
}

TEST_F(ScenarioEditsTest, DigestCoversIncludedAndInputFiles) {
  const std::filesystem::path path =
      directory.write_file("root.toml", "include = ['scenario.toml']");
  std::set digests{compute_input_digest(path), compute_input_digest(path)};
  ASSERT_EQ(digests.size(), 1);
  write_gateways("b,1,9\n");
  EXPECT_TRUE(digests.insert(compute_input_digest(path)).second);
  write_elements("");
  EXPECT_TRUE(digests.insert(compute_input_digest(path)).second);
  write_scenario("run.seed = 2");
  EXPECT_TRUE(digests.insert(compute_input_digest(path)).second);
}

}  // namespace
}  // namespace skylease::runtime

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

}  // namespace
}  // namespace skylease::runtime

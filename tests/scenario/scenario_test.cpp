#include "scenario/fixture.hpp"
#include "scenario/selector.hpp"
#include "scenario/utc_time.hpp"

namespace skylease {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

using ScenarioTest = ScenarioFixture;

/// Gives every key a value other than its default.
constexpr const char* complete_toml = R"(
run = {start = 2024-11-18T13:00:00.25+01:00, duration_s = 90.5, warmup_s = 20, seed = "18446744073709551615", max_generator_lag_ms = 20, users_per_host = 7}
radio = {elevation_mask_deg = 30}
scheduler = {best_effort_floor_kbps = 8.5, lease_epochs = 200}
shells = [{name = "star", satellites = 6, planes = 3, phasing = 1, altitude_km = 780, inclination_deg = 86, raan_span_deg = 180, raan_offset_deg = 5, anomaly_offset_deg = 7}]
element_files = [{path = "one.tle", altitude_km = [1100, 1300], max_age_days = 1}]
gateways = [{name = "azores", zone = "atlantic", lat_deg = 37.7, lon_deg = -25.7}]
ground_cells = [{name = "porto", lat_deg = 41.15, lon_deg = -8.61, radius_km = 9}]
fades = [{start_s = 30, end_s = 50, area = {lat_deg = 44, lon_deg = -10, radius_km = 80}, loss_db = 8, blocked = true, speed_kmh = 40, heading_deg = 10}]
relay = [{start_s = 1, end_s = 9, target = "zone:atlantic", delay_ms = [20, 80], loss = 0.1, duplicate = 0.2, radio_loss = 0.3, reorder = 0.4, reorder_ms = 9}, {}]
hosts = [{name = "a", address = "127.0.0.1", roles = ["gateway", "access-node"], zone = "atlantic"}]
faults = [
  {name = "first", at_s = 40.05, action = "kill", target = "leader:ferries", duration_s = 5, disk = "old", disk_at_s = 10},
  {at_s = 41, action = "cut", target = ["satellite:star.*", "cell:porto"], except = "satellite:*.0", peer = "fault:first", direction = "in", spread_s = 2},
  {at_s = 42, action = "hold", target = "controller:0.1", duration_s = 2, deliver_at_s = 50},
  {at_s = 43, action = "replay", target = "busiest:ferries", window_s = [1, 2]},
  {at_s = 44, action = "clock_step", target = "host_of:follower:ferries", offset_ms = -550},
  {at_s = 45, action = "slow_disk", target = "host:a", sync_ms = 300},
  {at_s = 46, action = "rerequest", target = "population:ferries"},
]
[[populations]]
name = "ferries"
kind = "ship"
count = 50
area = {lat_deg = 44, lon_deg = -12, radius_km = 400}
speed_kmh = 33
heading_deg = 45
vehicles = 5
min_rate_share = 0.2
min_rate_kbps = 128
protection = "dedicated"
require_protection = true
max_links = 2
demand_kbps = 900
demand_distribution = "pareto"
pareto_shape = 1.5
activity = "periodic"
activity_start_s = 3
on_s = 1
off_s = 2
arrival_s = [0, 10]
departure_s = 70
[[populations]]
count = 1
route = [[0, 0], [0, 0], [1, 1]]
[[populations]]
count = 1
path = "places.csv"
spread_km = 3
)";

class CompleteScenarioTest : public ScenarioFixture {
 protected:
  void SetUp() override {
    directory_.write_file("one.tle", tle_line_1 + tle_line_2);
    directory_.write_file("places.csv", "lat,lon,weight\n1,2,3\n");
    scenario_ = load_text(complete_toml);
  }

  Scenario scenario_;
};

TEST_F(CompleteScenarioTest, ReadsSettingsAndNetwork) {
  EXPECT_EQ(scenario_.run, (RunSpec{*parse_utc_time("2024-11-18T12:00:00.25Z"), 90'500ms, 20s,
                                    UINT64_MAX, 20, 7}));
  EXPECT_EQ(scenario_.radio.elevation_mask_deg, 30);
  EXPECT_EQ(scenario_.tunables, (Tunables{.best_effort_floor_kbps = 8.5, .lease_epochs = 200}));
  ASSERT_EQ(scenario_.satellites.size(), 7U);
  EXPECT_EQ(scenario_.satellites[0], (Satellite{"star.0.0", CircularOrbit{780, 86, 5, 7}}));
  EXPECT_EQ(scenario_.satellites[6].name, "90001");
  EXPECT_THAT(scenario_.gateways,
              ElementsAre(GatewayInput{"azores", "atlantic", to_position({37.7, -25.7})}));
  EXPECT_EQ(scenario_.ground_cells.at(0).radius_km, 9);
  EXPECT_THAT(
      scenario_.hosts,
      ElementsAre(HostSpec{"a", "127.0.0.1", {Role::gateway, Role::access_node}, "atlantic"}));
}

TEST_F(CompleteScenarioTest, ReadsWorld) {
  EXPECT_THAT(
      scenario_.populations,
      ElementsAre(
          PopulationSpec{.name = "ferries",
                         .kind = UserKind::ship,
                         .count = 50,
                         .area = {{44, -12}, 400},
                         .speed_kmh = 33,
                         .heading_deg = 45,
                         .vehicle_count = 5,
                         .min_rate_share = 0.2,
                         .min_rate_kbps = 128,
                         .protection = Protection::dedicated,
                         .require_protection = true,
                         .max_links = 2,
                         .demand_kbps = 900,
                         .demand_distribution = DemandDistribution::pareto,
                         .pareto_shape = 1.5,
                         .activity = Activity::periodic,
                         .activity_start_s = 3,
                         .on_s = 1,
                         .off_s = 2,
                         .arrival_s = {0, 10},
                         .departure_s = Interval{70, 70}},
          PopulationSpec{.name = "users", .count = 1, .routes = {{{0, 0}, {1, 1}}}},
          PopulationSpec{.name = "users-2", .count = 1, .places = {{{1, 2}, 3}}, .spread_km = 3}));
  EXPECT_THAT(scenario_.fades, ElementsAre(FadeSpec{30s, 50s, {{44, -10}, 80}, 8, true, 40, 10}));
}

TEST_F(CompleteScenarioTest, ReadsRelayAndFaults) {
  EXPECT_THAT(
      scenario_.relay,
      ElementsAre(RelaySpec{1s, 9s, {"zone:atlantic"}, Interval{20, 80}, 0.1, 0.2, 0.3, 0.4, 9},
                  RelaySpec{}));
  const std::vector<FaultSpec> expected = {
      {.name = "first",
       .at = 40'050ms,
       .target = {"leader:ferries"},
       .duration = 5s,
       .disk = RestartDisk::old,
       .disk_at = 10s},
      {.at = 41s,
       .action = FaultAction::cut,
       .target = {"satellite:star.*", "cell:porto"},
       .except = {"satellite:*.0"},
       .spread = 2s,
       .end_spread = 2s,
       .peer = {"fault:first"},
       .direction = CutDirection::in},
      {.at = 42s,
       .action = FaultAction::hold,
       .target = {"controller:0.1"},
       .duration = 2s,
       .deliver_at = 50s},
      {.at = 43s,
       .action = FaultAction::replay,
       .target = {"busiest:ferries"},
       .window_start = 1s,
       .window_end = 2s},
      {.at = 44s,
       .action = FaultAction::clock_step,
       .target = {"host_of:follower:ferries"},
       .clock_offset = -550ms},
      {.at = 45s, .action = FaultAction::slow_disk, .target = {"host:a"}, .sync_duration = 300ms},
      {.at = 46s, .action = FaultAction::rerequest, .target = {"population:ferries"}}};
  EXPECT_EQ(scenario_.faults, expected);
}

TEST_F(CompleteScenarioTest, SerializationRestoresEveryValue) {
  EXPECT_EQ(deserialize_scenario(serialize_scenario(scenario_)), scenario_);
}

TEST_F(CompleteScenarioTest, MutatedTextLoadsOrIsAnInputError) {
  constexpr std::string_view alphabet = "0123456789-.e\"[]{},=*: \n";
  Random random(1);
  int rejected_count = 0;
  for (int trial = 0; trial < 1000; ++trial) {
    std::string text = complete_toml;
    const std::size_t offset = random.draw_index(text.size());
    text[offset] = alphabet[random.draw_index(alphabet.size())];
    try {
      parse_scenario(text, directory_.get_path());
    } catch (const InputError& error) {
      EXPECT_THAT(error.what(), testing::ContainsRegex("^scenario:[1-9][0-9]*: "));
      ++rejected_count;
    }
  }
  EXPECT_GT(rejected_count, 500);
}

TEST(SerializationTest, MissingMembersKeepDefaultsAndUnknownOnesAreIgnored) {
  EXPECT_EQ(deserialize_scenario(R"({"format_version": 1, "run": {"seed": 9, "added": 1}})"),
            (Scenario{.run = {.seed = 9}, .radio = {.frequency_plan = FrequencyPlan::orthogonal}}));
}

TEST(SerializationTest, RejectsOtherVersionsAndCorruptText) {
  for (const char* text : {R"({"format_version": 99})", R"({"format_version": 1, "run": 3})",
                           R"({"format_version": 1, "faults": [{"action": "x"}]})", "{", "[]"}) {
    EXPECT_THROW(deserialize_scenario(text), InputError) << text;
  }
}

TEST_F(ScenarioTest, ErrorsNameTheFileLineKeyAndValue) {
  const std::string fault = "faults = [{at_s = 5, action = 'kill', ";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"run = {duraton_s = 5}", "run.duraton_s = 5: unknown key"},
      {"runs = 1", "runs = 1: unknown key"},
      {"run.duration_s = nan", "run.duration_s = nan: expected a number"},
      {"run.duration_s = '9'", "run.duration_s = \"9\": expected a number"},
      {"run.duration_s = ", "run.duration_s =: Error while parsing"},
      {"run.warmup_s = 60", "run.warmup_s = 60: warmup_s (60) must be less"},
      {"run.seed = -1", "run.seed = -1: expected an unsigned"},
      {"run.start = 'elements'", "run.start = \"elements\": the scenario has no"},
      {"scheduler.lease_epochs = 40.5", "scheduler.lease_epochs = 40.5: expected an integer"},
      {"relay = {loss = 0.1}", "relay = {...}: expected an array of tables"},
      {"relay = [{loss = 1.1}]", "relay.loss = 1.1: expected a number from 0 to 1"},
      {"relay = [{delay_ms = [80, 20]}]", "relay.delay_ms = [80, 20]: expected [low, high]"},
      {"ground_cells = [{lat_deg = 91, lon_deg = 0}]", "ground_cells.lat_deg = 91: expected"},
      {"ground_cells = [{lat_deg = 1}]", "ground_cells.lon_deg: this key is required"},
      {"element_files = [{path = 'absent.tle'}]", "element_files.path = \"absent.tle\": "},
      {"hosts = [{name = 'a', zone = 'moon'}]", "hosts.zone = \"moon\": "},
      {"include = ['test.toml']", "include = [\"test.toml\"]: include cycle"},
      {"faults = [{action = 'crash'}]", "faults.action = \"crash\": expected one of kill"},
      {"faults = [{at_s = 60, action = 'kill', target = '*'}]",
       "faults.at_s = 60: expected a time"},
      {fault + "target = 'azores'}]", "faults.target = \"azores\": \"azores\" is not a selector"},
      {fault + "target = 'leader:city'}]",
       "faults.target = \"leader:city\": \"leader:city\" matches nothing"},
      {fault + "target = 'controller:7.*'}]", "faults.target = \"controller:7.*\": "},
      {fault + "target = 'population:town'}]", "faults.target = \"population:town\": "},
      {fault + "target = 'fault:a', name = 'a'}]",
       "faults.target = \"fault:a\": fault \"a\" does not start"},
      {fault + "target = '*', sync_ms = 1}]", "faults.sync_ms = 1: unknown key"},
      {fault + "target = '*', disk = 'old', disk_at_s = 6}]", "faults.disk_at_s = 6: expected"}};
  for (const auto& [line, expected] : cases) {
    EXPECT_THAT(get_error(std::string("\n").append(line).append(minimal_toml)),
                HasSubstr("test.toml:2: " + expected));
  }
}

TEST_F(ScenarioTest, RejectsInconsistentEntries) {
  EXPECT_THAT(get_error(shell_toml + population_toml), HasSubstr("[[gateways]]"));
  EXPECT_THAT(
      get_error(minimal_toml + gateway_toml),
      AllOf(HasSubstr(":16: gateways.name = \"azores\": duplicate"), HasSubstr("test.toml:6")));
  EXPECT_THAT(get_error(minimal_toml + "vehicles = 11"), HasSubstr("vehicles = 11"));
  EXPECT_THAT(get_error(minimal_toml + "speed_kmh = 5"), HasSubstr("requires kind"));
  EXPECT_THAT(get_error(minimal_toml + "route = [[0, 0], [1, 1]]"), HasSubstr("conflicts"));
  EXPECT_THAT(get_error(minimal_toml + shell_toml + "planes = 5"), HasSubstr("divisor"));
  EXPECT_THAT(get_error(minimal_toml + "[[shells]]\nsatellites = 65535"), HasSubstr("limit"));
  EXPECT_THAT(
      get_error(minimal_toml + "[[populations]]\ncount = 200_000_000\nroute = [[0, 0], [1, 1]]"),
      HasSubstr("limit"));
  EXPECT_THAT(get_error(minimal_toml + "[[populations]]\ncount = 1\nroute = [[0, 0], [0, 180]]"),
              HasSubstr("antipodal"));
}

TEST_F(ScenarioTest, IncludeAppendsEntriesOnceAndIsOverriddenKeyByKey) {
  directory_.write_file("base/cells.csv", "name,lat,lon\nporto,41,-8\n");
  directory_.write_file("base/base.toml",
                        "run = {seed = 5, duration_s = 90}\nground_cells = [{path = "
                        "'cells.csv'}]\nfaults = [{at_s = 80, action = 'kill', target = '*'}]" +
                            minimal_toml);
  directory_.write_file("base/other.toml", "include = ['../base/base.toml']");
  const Scenario scenario = load_text(
      "include = ['base/base.toml', 'base/other.toml']\nrun.duration_s = 30" + shell_toml);
  EXPECT_EQ(scenario.run.seed, 5U);
  EXPECT_EQ(scenario.run.duration, 30s);
  EXPECT_EQ(scenario.satellites.size(), 24U);
  EXPECT_EQ(scenario.ground_cells.size(), 1U);
  EXPECT_TRUE(scenario.faults.empty());
  EXPECT_THAT(list_skipped(scenario.skipped_records),
              ElementsAre("base.toml:3 is an included fault after run.duration_s = 30"));
}

TEST_F(ScenarioTest, PopulationDefaultsApplyToIncludedPopulationsWithoutTheKey) {
  directory_.write_file(
      "base.toml",
      minimal_toml + "[[populations]]\ncount = 1\nroute = [[0, 0], [1, 1]]\nmax_links = 2");
  const Scenario scenario = load_text(
      "include = ['base.toml']\npopulation_defaults = {protection = 'dedicated', max_links = 1}");
  ASSERT_EQ(scenario.populations.size(), 2U);
  EXPECT_EQ(scenario.populations[0].protection, Protection::dedicated);
  EXPECT_EQ(scenario.populations[0].max_links, 1);
  EXPECT_EQ(scenario.populations[1].max_links, 2);
  EXPECT_THAT(get_error("population_defaults.count = 1" + minimal_toml),
              HasSubstr("population_defaults.count = 1: unknown key"));
}

TEST(SelectorTest, StarMatchesAnyText) {
  for (const char* pattern : {"main.3.7", "*", "main.*", "*.7", "m*.*.7", "main.3.7*", "**3**"})
    EXPECT_TRUE(matches_pattern(pattern, "main.3.7")) << pattern;
  for (const char* pattern : {"main.3", "ain*", "*.3", "main.3*3.7", "*7*7", ""})
    EXPECT_FALSE(matches_pattern(pattern, "main.3.7")) << pattern;
}

TEST(UtcTimeTest, ParsesEachFormAndRejectsAmbiguousOnes) {
  const UtcTime expected{1'731'931'200'500'000us};
  for (const char* text :
       {"2024-11-18T12:00:00.5Z", "2024-11-18 12:00:00.500000", "2024-11-18t12:00:00.500000123z",
        "2024-11-18T06:30:00.5-05:30", "2024-323T12:00:00.5"}) {
    EXPECT_EQ(parse_utc_time(text), expected) << text;
  }
  for (const char* text : {"", "2024-11", "2024-02-30T00:00:00Z", "2024-11-18T25:00:00Z",
                           "18-11-24T00:00:00", "11/08/2024 12:00:00", "2024-11-18T12:00:00 PST"}) {
    EXPECT_EQ(parse_utc_time(text), std::nullopt) << text;
  }
}

}  // namespace
}  // namespace skylease

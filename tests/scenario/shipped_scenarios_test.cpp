#include <gmock/gmock.h>

#include <map>

#include "scenario/fixture.hpp"
#include "scenario/payload_capacity.hpp"
#include "scenario/survey.hpp"

namespace skylease {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Scenario load_shipped_scenario(const std::string& name) {
  return load_scenario(SCENARIO_DIRECTORY "/" + name + ".toml");
}

std::vector<std::string> find_failures(const Scenario& scenario) {
  const World world = make_world(scenario);
  const Network network = make_network(scenario, world);
  return find_unsurvivable_failures(network, world, survey_coverage(network, world));
}

TEST(ShippedScenariosTest, FullSizeScenariosHaveTheStatedCounts) {
  for (const std::string name :
       {"zanthe", "zanthe-faults", "zanthe-backhaul", "setting-storm", "double-grant",
        "reconnect-flood", "overload", "zanthe-peak", "zanthe-10x", "zanthe-10x-hotspots"}) {
    SCOPED_TRACE(name);
    const Scenario scenario = load_shipped_scenario(name);
    const std::size_t scale = name.starts_with("zanthe-10x") ? 10 : 1;
    EXPECT_EQ(make_world(scenario).get_user_count(), 2'000'000 * scale);
    EXPECT_EQ(scenario.satellites.size(), 1200 * scale);
    EXPECT_EQ(scenario.ground_cells.size(), 300 * scale);
    EXPECT_EQ(scenario.gateways.size(), 40 * scale);
  }
}

TEST(ShippedScenariosTest, LargestScenarioHasTheStatedCounts) {
  const Scenario scenario = load_shipped_scenario("zanthe-25x");
  EXPECT_EQ(make_world(scenario).get_user_count(), 50'000'000U);
  EXPECT_EQ(scenario.satellites.size(), 20'000U);
  EXPECT_EQ(scenario.ground_cells.size(), 7500U);
  EXPECT_EQ(scenario.gateways.size(), 1000U);
}

TEST(ShippedScenariosTest, ZantheHasTheStatedLoad) {
  const World world = make_world(load_shipped_scenario("zanthe"));
  std::map<UserKind, std::uint32_t> user_counts;
  double minimum_count = 0;
  double minimum_total_kbps = 0;
  for (const Population& population : world.get_populations()) {
    const PopulationSpec& spec = population.spec;
    user_counts[spec.kind] += spec.count;
    minimum_count += population.min_rate_user_count;
    minimum_total_kbps += population.min_rate_user_count * spec.min_rate_kbps;
    EXPECT_GE(spec.demand_kbps, 1500);
    EXPECT_NEAR(spec.on_s / (spec.on_s + spec.off_s), 0.15, 0.001);
  }
  EXPECT_EQ(user_counts[UserKind::ship], 50'000U);
  EXPECT_EQ(user_counts[UserKind::train], 50'000U);
  EXPECT_GT(minimum_count, 120'000);
  EXPECT_GE(minimum_total_kbps / minimum_count, 256);
}

TEST(ShippedScenariosTest, StormUsersShareOneTile) {
  const Scenario scenario = load_shipped_scenario("setting-storm");
  const World world({*std::ranges::find(scenario.populations, "pontianak", &PopulationSpec::name)},
                    {}, 1);
  EXPECT_THAT(world.count_subscribers(),
              ElementsAre(testing::Field(&TileSubscribers::subscriber_count, 330'000)));
}

TEST(ShippedScenariosTest, ConstellationsHaveTheirPublishedFigures) {
  const auto load_network = [](const std::string& name) {
    const Scenario scenario = load_shipped_scenario(name);
    return make_network(scenario, make_world(scenario));
  };
  const Network oneweb = load_network("oneweb");
  EXPECT_EQ(oneweb.gateways.size(), 42);
  EXPECT_NEAR(estimate_payload_capacities(oneweb).at(0).rate_bps / (16 * 450e6), 1, 0.15);
  const Network starlink = load_network("starlink");
  EXPECT_EQ(starlink.get_beam_count(AccessNodeId{}), 48);
  EXPECT_NEAR(estimate_payload_capacities(starlink).at(0).rate_bps / 96e9, 1, 0.15);
  const Network iridium = load_network("iridium");
  EXPECT_EQ(iridium.get_beam_count(AccessNodeId{}), 48);
  EXPECT_EQ(estimate_payload_capacities(iridium).at(0).satellite_count, 66);
}

TEST(SurveyTest, DemoSurvivesEverySingleFailure) {
  EXPECT_THAT(find_failures(load_shipped_scenario("demo")), ElementsAre());
}

TEST(SurveyTest, SmallNetworksHaveSinglePointsOfFailure) {
  EXPECT_THAT(find_failures(parse_scenario(minimal_toml)),
              ElementsAre("gateway:azores is the only gateway", HasSubstr("holds every gateway"),
                          HasSubstr("population:town")));
  EXPECT_THAT(
      find_failures(parse_scenario(minimal_toml + "[[gateways]]\nlat_deg = 0\nlon_deg = 90")),
      ElementsAre(HasSubstr("holds the quorum of 1 of 1"), HasSubstr("population:town")));
}

}  // namespace
}  // namespace skylease

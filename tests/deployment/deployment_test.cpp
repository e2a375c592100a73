#include "deployment/deployment.hpp"

#include <gmock/gmock.h>

#include <set>

#include "core/errors.hpp"
#include "deployment/nodes.hpp"
#include "support/fault_scenario.hpp"
#include "support/test_network.hpp"
#include "topology/coverage.hpp"

namespace skylease {
namespace {

TEST(DeploymentTest, StartsEverySatelliteThatCoversAMovingUserAndFewOthers) {
  Scenario scenario = make_fault_scenario();
  scenario.run.duration = 300s;
  scenario.populations[0].speed_kmh = 300;
  scenario.populations[0].area.radius_km = 900;
  const Deployment deployment(scenario);

  CoverageCache coverage(deployment.network);
  std::set<NodeAddress> covering;
  for (Epoch epoch = 0; epoch <= get_epoch(scenario.run.duration); epoch += 30) {
    for (std::uint32_t user = 0; user < deployment.network.user_count; ++user) {
      const TileId tile = deployment.world.get_user_tile(to_id<UserId>(user), epoch);
      for (const BeamPass& pass : coverage.get_view(tile, epoch).passes) {
        covering.insert(to_address(pass.access_node));
      }
    }
  }
  EXPECT_TRUE(std::ranges::includes(deployment.nodes, covering));
  EXPECT_LT(std::ranges::count(deployment.nodes, Role::access_node, &NodeAddress::role),
            2 * covering.size());
}

TEST(DeploymentTest, NodeNamesAreUnique) {
  const Deployment deployment(make_fault_scenario());
  std::set<std::string> names;
  for (const NodeAddress node : deployment.nodes) {
    EXPECT_TRUE(names.insert(get_node_name(deployment.network, node)).second);
  }
  EXPECT_EQ(get_node_name(deployment.network, {Role::access_node, 67}), "satellite:main.3.7");
}

TEST(DeploymentTest, PlacesNodesByRoleAndZone) {
  Scenario scenario = make_fault_scenario();
  scenario.hosts = {{.roles = {Role::controller, Role::gateway}},
                    {.roles = {Role::controller}},
                    {.roles = {Role::gateway}, .zone = "z3"}};
  const Deployment deployment(scenario);
  EXPECT_EQ(deployment.get_host_index({Role::controller, 0}), 0);
  EXPECT_EQ(deployment.get_host_index({Role::controller, 1}), 1);
  EXPECT_EQ(deployment.get_host_index({Role::gateway, 1}), 0);
  EXPECT_EQ(deployment.get_host_index({Role::gateway, 3}), 2);
  EXPECT_THROW(deployment.get_host_index({Role::access_node, 0}), InputError);
}

TEST(DeploymentTest, SpreadsTheSuccessorsOfOneHostWithoutMovingReplicas) {
  constexpr std::size_t host_count = 16;
  TestNetworkOptions options{.towns = {}, .region_count = 64, .gateway_count = 12, .zone_count = 6};
  for (int index = 0; index < 64; ++index) options.towns.push_back({0, 2.0 * index});
  Deployment deployment(make_fault_scenario());
  deployment.scenario.hosts.assign(host_count, {.roles = {Role::controller}});
  deployment.network = make_test_network(options);

  std::set<std::size_t> successor_hosts;
  for (const Region& region : deployment.network.regions) {
    if (deployment.get_host_index(to_address(region.replicas[0])) == 0)
      successor_hosts.insert(deployment.get_host_index(to_address(region.replicas[1])));
  }
  EXPECT_THAT(successor_hosts, testing::ElementsAre(1, 2, 3, 4));
  // Existing clusters have the disks of their replicas on these hosts.
  for (std::uint32_t index = 0; index < deployment.network.controllers.size(); ++index) {
    EXPECT_EQ(deployment.get_host_index({Role::controller, index}),
              (index / 5 + index % 5) % host_count);
  }
}

}  // namespace
}  // namespace skylease

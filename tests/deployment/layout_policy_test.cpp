#include "deployment/layout_policy.hpp"

#include <gmock/gmock.h>

#include "scenario/host_placement.hpp"
#include "support/fault_scenario.hpp"

namespace skylease {
namespace {

using testing::ElementsAre;

/// Replica `0.N` runs on host `hN`.
struct LayoutPolicyTest : testing::Test {
  LayoutPolicyTest() {
    scenario.hosts.clear();
    for (const char* name : {"h0", "h1", "h2", "h3", "h4", "spare"})
      scenario.hosts.push_back({name, name, {Role::controller}});
    network = make_network(scenario, make_world(scenario));
  }

  std::uint32_t move_replica(const std::string& name, const std::string& host) {
    append_layout_change({.at = 0s, .replicas = {name}, .host = host}, scenario, network);
    return network.controllers.size() - 1;
  }

  Scenario scenario = make_fault_scenario();
  Network network;
};

TEST_F(LayoutPolicyTest, ReplacementWaitsUntilAnEarlierMoveHasLeftItsHost) {
  const std::uint32_t first = move_replica("0.0", "spare");
  const std::uint32_t second = move_replica("0.1", "h0");
  const std::uint32_t independent = move_replica("0.2", "h2");
  EXPECT_THAT(list_due_replacements(scenario, network, 1s).controllers(),
              ElementsAre(first, independent));
  append_layout_change({LayoutAction::remove_replicas, 1s, {"0.0"}}, scenario, network);
  EXPECT_THAT(list_due_replacements(scenario, network, 1s).controllers(),
              ElementsAre(second, independent));
}

TEST_F(LayoutPolicyTest, RejectedChangeKeepsItsIndexAndHasNoEffect) {
  const std::size_t controller_count = network.controllers.size();
  for (const std::string& text :
       {serialize_layout_change({.replicas = {"0.0", "9.9"}}),
        serialize_layout_change({.action = LayoutAction::add_host, .host = "x", .address = "h0"}),
        serialize_layout_change({.action = LayoutAction::activate_region, .region = 99}),
        std::string("{")}) {
    EXPECT_TRUE(append_committed_change(text, scenario, network)) << text;
  }
  scenario = deserialize_scenario(serialize_scenario(scenario));
  EXPECT_EQ(scenario.changes.size(), 4);
  EXPECT_EQ(scenario.hosts.size(), 6);
  EXPECT_EQ(network.controllers.size(), controller_count);
  EXPECT_EQ(make_network(scenario, make_world(scenario)).controllers.size(), controller_count);
}

}  // namespace
}  // namespace skylease

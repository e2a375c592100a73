#include "specification/layout_policy.hpp"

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

}  // namespace
}  // namespace skylease

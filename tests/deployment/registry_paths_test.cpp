#include <gmock/gmock.h>

#include "deployment/impairments.hpp"
#include "deployment/node_set.hpp"
#include "deployment/nodes.hpp"
#include "support/test_network.hpp"
#include "topology/relay_paths.hpp"

namespace skylease {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeAddress host{Role::terminal_host, 0};
constexpr NodeAddress replica{Role::registry, 1};

class RegistryPathsTest : public testing::Test {
 protected:
  RegistryPathsTest() { network.api_agent_count = 7; }

  Impairments::ArrivalTimes send_datagram(NodeAddress source, NodeAddress destination) {
    Impairments impairments(network, source, /*seed=*/1);
    impairments.set_conditions(conditions);
    return impairments.draw_arrival_times({source, destination}, Time::zero());
  }

  Network network = make_test_network();
  wire::NodeConditions conditions;
};

TEST_F(RegistryPathsTest, ReplicasMirrorRegionZeroAndAgentsHaveNoZone) {
  const std::vector<ControllerId>& controllers = network.regions[0].replicas;
  ASSERT_EQ(network.get_node_count(Role::registry), controllers.size());
  for (std::uint32_t index = 0; index < controllers.size(); ++index) {
    EXPECT_EQ(find_site(network, {Role::registry, index}),
              network.get_controller(controllers[index]).site);
  }
  EXPECT_EQ(find_zone(network, {Role::api_agent, 0}), std::nullopt);
  EXPECT_EQ(parse_network(serialize_network(network)), network);

  network.api_agent_count = 0;
  EXPECT_EQ(network.get_node_count(Role::registry), controllers.size());
}

TEST_F(RegistryPathsTest, AgentHasTheDelaysOfItsSlot) {
  const std::uint32_t slot_count = network.count_slots(network.regions[0]);
  const Duration delay = get_site_delay(network, *find_site(network, {Role::registry, 0}),
                                        *find_site(network, replica));
  const Time arrival = send_datagram({Role::api_agent, slot_count}, replica).at(0);
  EXPECT_GE(arrival, delay);
  EXPECT_LE(arrival, delay + 5ms);
}

TEST_F(RegistryPathsTest, CutsApplyToTheHostsPathToTheRegistryButNotToItsRadio) {
  EXPECT_THAT(send_datagram(host, replica), ElementsAre(min_hop_delay));
  wire::CutCondition& cut = *conditions.add_cuts();
  *cut.mutable_peers() = make_node_filter({}, /*inverted=*/true);
  cut.set_outbound(true);
  EXPECT_THAT(send_datagram(host, replica), IsEmpty());
  EXPECT_EQ(send_datagram(host, {Role::access_node, 0}).size(), 1);
}

}  // namespace
}  // namespace skylease

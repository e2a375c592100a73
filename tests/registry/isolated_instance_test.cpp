// An instance that hears no other machine cannot tell a partition from their failure. See
// journal/bugs/isolated-instance-serves-beside-its-successor.md.
#include <gtest/gtest-spi.h>

#include "registry/search_cluster.hpp"
#include "registry/service_probe.hpp"

namespace skylease {
namespace {

TerminalHostId get_first_host(const SearchCluster& cluster) {
  return to_id<TerminalHostId>(cluster.get_deployment().network.get_first_customer_host());
}

TEST(IsolatedInstanceTest, ServesItsMinimumsAfterTheLossOfAllOtherMachines) {
  Random random(1);
  SearchCluster cluster(random, /*has_lossy_relay=*/false);
  cluster.run_until(2s);
  const ServiceProbe probe(cluster);
  const Deployment& deployment = cluster.get_deployment();
  const TerminalHostId host = get_first_host(cluster);
  for (std::size_t machine = 0; machine < deployment.scenario.hosts.size(); ++machine) {
    NodeSet nodes = cluster.list_machine_nodes(machine);
    if (nodes.contains(to_address(host))) continue;
    for (const NodeAddress gateway : cluster.list_nodes(Role::gateway)) nodes.erase(gateway);
    cluster.inject_fault({.action = FaultAction::kill}, nodes);
  }
  cluster.run_until(cluster.get_time() + 20s);
  const UserId user{deployment.network.get_first_user(to_index(host))};
  EXPECT_EQ(cluster.read_live_state(user).state(), "admitted");
  EXPECT_GT(cluster.read_live_state(user).links_size(), 0);
}

TEST(IsolatedInstanceTest, KnownIssueServesBesideASuccessorThatItsAccessNodesDoNotHear) {
  Random random(1);
  // A cut does not affect the radio.
  SearchCluster cluster(random, /*has_lossy_relay=*/false,
                        "relay = [{ start_s = 5, radio_loss = 1 }]\n");
  cluster.run_until(2s);
  const ServiceProbe probe(cluster);
  const TerminalHostId host = get_first_host(cluster);
  cluster.inject_fault({.action = FaultAction::cut}, {to_address(host)});
  cluster.run_until(cluster.get_time() + 10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(cluster.list_serving_instances(host).size(), 1),
                          "list_serving_instances");
}

}  // namespace
}  // namespace skylease

#include <gmock/gmock.h>

#include "customer/read_lease.hpp"
#include "registry/search_cluster.hpp"

namespace skylease {
namespace {

class MachineLossTest : public testing::TestWithParam<int> {
 protected:
  wire::UserSnapshot send_change(NodeAddress agent, const wire::TerminalChange& change) {
    wire::HostQuery query;
    *query.mutable_change_terminals()->add_changes() = change;
    std::optional<wire::HostAnswer> answer;
    cluster.call_node(agent, [&] {
      cluster.find_agent(agent)->handle_query(
          query, [&](wire::HostAnswer value) { answer = std::move(value); });
    });
    while (!answer) cluster.run_until(cluster.get_time() + 5ms);
    return answer->results(0).snapshots().at(0);
  }

  wire::TerminalChange make_creation() const {
    const Deployment& deployment = cluster.get_deployment();
    wire::TerminalChange change;
    wire::UserInterval& population = *change.mutable_creation()->add_populations();
    population.set_first_user(deployment.network.user_count);
    population.set_end_user(deployment.network.get_end_user());
    change.mutable_position()->set_lon_deg(10);
    change.mutable_requested_terms()->set_max_links(1);
    change.mutable_requested_terms()->set_weight(1);
    return change;
  }

  Random random{static_cast<std::uint64_t>(GetParam())};
  SearchCluster cluster{random, /*has_lossy_relay=*/false};
};

TEST_P(MachineLossTest, ChangeWaitsOnlyForAnElectionAndTheLeaseOfItsDeadHost) {
  const Deployment& deployment = cluster.get_deployment();
  cluster.run_until(2s);
  const std::size_t machine = deployment.get_host_index(cluster.find_leader(std::nullopt).value());
  const NodeAddress agent{Role::api_agent, machine == 0 ? 1U : 0U};
  wire::TerminalChange change = make_creation();
  const std::uint32_t user = send_change(agent, change).user();
  cluster.run_until(3500ms);

  NodeSet nodes = cluster.list_machine_nodes(machine);
  nodes.insert(to_address(deployment.network.get_terminal_host(to_id<UserId>(user))));
  cluster.inject_fault({.action = FaultAction::kill}, nodes);
  cluster.run_until(3510ms);
  change.Clear();
  change.set_user(user);
  change.set_demand_bps(1000);
  EXPECT_EQ(send_change(agent, change).demand_bps(), 1000);
  // An election and the agent's hops take up to 0.8 s.
  EXPECT_LT(cluster.get_time() - 3500ms, customer::max_lease_overlap + 800ms);
}

TEST_P(MachineLossTest, SuccessorRecordsTheReleaseThatItsPredecessorMissed) {
  const Deployment& deployment = cluster.get_deployment();
  cluster.run_until(2s);
  const NodeAddress agent{Role::api_agent, 0};
  wire::TerminalChange change = make_creation();
  change.mutable_requested_terms()->set_min_rate_bps(1'000'000);
  const auto user = to_id<UserId>(send_change(agent, change).user());
  cluster.run_until(5s);

  const TerminalHostId host = deployment.network.get_terminal_host(user);
  cluster.inject_fault({.action = FaultAction::kill}, {cluster.list_serving_instances(host).at(0)});
  cluster.run_until(5010ms);
  change.clear_creation();
  change.set_user(to_index(user));
  change.set_releases_admission(true);
  change.mutable_requested_terms()->set_min_rate_bps(4'000'000'000);
  send_change(agent, change);
  cluster.run_until(15s);
  EXPECT_THAT(cluster.read_live_state(user).state(), testing::AnyOf("refused", "requesting"));
  EXPECT_THAT(cluster.check_promises().text, testing::HasSubstr("lost_admission 0"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, MachineLossTest, testing::Range(1, 7));

}  // namespace
}  // namespace skylease

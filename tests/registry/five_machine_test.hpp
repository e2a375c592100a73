#pragma once

#include <gmock/gmock.h>

#include "registry/registry_node.hpp"
#include "registry/search_cluster.hpp"

namespace skylease {

/// A `SearchCluster` of five machines, with calls that wait for their answers.
class FiveMachineTest : public testing::Test {
 protected:
  explicit FiveMachineTest(const std::string& extra_keys = "")
      : cluster(random, /*has_lossy_relay=*/false, extra_keys) {
    EXPECT_EQ(cluster.list_members(std::nullopt).size(), 5);
    cluster.run_until(2s);
  }

  void run_for(Duration duration) { cluster.run_until(cluster.get_time() + duration); }

  wire::HostAnswer send_query(const wire::HostQuery& query) {
    std::optional<wire::HostAnswer> answer;
    cluster.call_node(agent, [&] {
      cluster.find_agent(agent)->handle_query(
          query, [&](wire::HostAnswer value) { answer = std::move(value); });
    });
    while (!answer) run_for(5ms);
    return *answer;
  }

  wire::HostAnswer send_change(const wire::TerminalChange& change) {
    wire::HostQuery query;
    *query.mutable_change_terminals()->add_changes() = change;
    return send_query(query).results(0);
  }

  /// Returns the user of a new terminal on `host`.
  std::uint32_t create_terminal() {
    wire::TerminalChange change;
    wire::UserInterval& population = *change.mutable_creation()->add_populations();
    population.set_first_user(network.get_first_user(to_index(host)));
    population.set_end_user(network.get_first_user(to_index(host) + 1));
    change.mutable_position()->set_lon_deg(10);
    return send_change(change).snapshots().at(0).user();
  }

  static wire::HostQuery make_read(std::uint32_t user) {
    wire::HostQuery query;
    query.set_user(user);
    query.set_get_user(true);
    return query;
  }

  Random random{3};  ///< It draws five machines, and no change of the layout.
  SearchCluster cluster;
  const Network& network = cluster.get_deployment().network;
  const TerminalHostId host = to_id<TerminalHostId>(network.get_first_customer_host());
  NodeAddress agent{Role::api_agent, 0};
};

}  // namespace skylease

#pragma once

#include <gmock/gmock.h>

#include <ranges>

#include "controller/controller.hpp"
#include "controller/ledger.hpp"
#include "deployment/deployment.hpp"
#include "deployment/nodes.hpp"
#include "scenario/customers.hpp"
#include "simulator/virtual_cluster.hpp"
#include "terminal_host/terminal_host.hpp"
#include "topology/tiles.hpp"

namespace skylease {

/// A simulated cluster, by default of two regions, whose terminal hosts get the queries that the
/// API and the launcher of `up` send.
struct CustomerCluster {
  using Operation = FaultCommand::Operation;
  using Commands = std::vector<wire::HostQuery>;

  static constexpr LatLon west{0, 0};
  static constexpr LatLon east{0, 20};
  static constexpr LatLon uncovered{70, 0};
  static constexpr LatLon cell{50, 0};  ///< No satellite covers it.
  static constexpr std::uint32_t subscriber_count = 40;

  explicit CustomerCluster(Deployment source = make_deployment(), std::uint64_t seed = 1)
      : deployment(std::move(source)), seed(seed) {
    for (const NodeAddress node : deployment.nodes) cluster.add_process(node, {});
    run_for(startup_duration + 2s);
  }

  static Deployment make_deployment() {
    Scenario scenario = parse_scenario(R"(
shells = [{ satellites = 48, planes = 1, phasing = 0, inclination_deg = 1 }]
gateways = [{ lat_deg = 0, lon_deg = 9 }, { lat_deg = 4, lon_deg = 22 }, { lat_deg = -4, lon_deg = -2 }]
ground_cells = [{ lat_deg = 50, lon_deg = 0, radius_km = 15 }]
populations = [
  { count = 20, arrival_s = [0, 1], area = { lat_deg = 0, lon_deg = 0, radius_km = 30 } },
  { count = 20, arrival_s = [0, 1], area = { lat_deg = 0, lon_deg = 20, radius_km = 30 } },
]
run = { duration_s = 100 }
)");
    scenario.tunables.region_user_count = subscriber_count / 2;
    set_customer_host_count(scenario, 1);
    return Deployment(std::move(scenario));
  }

  static wire::HostQuery make_move(const LatLon& position) {
    wire::HostQuery query;
    query.mutable_set_position()->set_lat_deg(position.lat_deg);
    query.mutable_set_position()->set_lon_deg(position.lon_deg);
    return query;
  }

  static wire::HostQuery make_request(std::uint32_t min_rate_bps = 100'000) {
    wire::HostQuery query;
    query.mutable_request_admission()->set_min_rate_bps(min_rate_bps);
    query.mutable_request_admission()->set_max_links(max_links_per_user);
    return query;
  }

  static wire::HostQuery make_release() {
    wire::HostQuery query;
    query.set_release_admission(true);
    return query;
  }

  static wire::HostQuery make_deletion() {
    wire::HostQuery query;
    query.set_delete_terminal(true);
    return query;
  }

  Node& get_node(NodeAddress address) const { return *cluster.find_process(address)->get_node(); }

  std::vector<NodeAddress> list_nodes(Role role) const {
    std::vector<NodeAddress> nodes = deployment.nodes;
    std::erase_if(nodes, [&](NodeAddress node) { return node.role != role; });
    return nodes;
  }

  RegionId get_region(const LatLon& position) const {
    return deployment.network.get_tile_region(get_tile(to_position(position)));
  }

  std::vector<NodeAddress> list_replicas(RegionId region) const {
    std::vector<NodeAddress> replicas;
    for (const ControllerId id : deployment.network.get_region(region).replicas)
      replicas.push_back(to_address(id));
    return replicas;
  }

  void relay_ledger_queries(NodeAddress host) {
    wire::HostQuery poll;
    *poll.mutable_exchange_ledger_queries() = std::exchange(ledger_answers[host], {});
    dynamic_cast<TerminalHost&>(get_node(host)).handle_query(poll, [&](const auto& exchange) {
      for (const wire::LedgerQuery& query : exchange.ledger_exchange().queries()) {
        for (const NodeAddress replica : list_replicas(to_id<RegionId>(query.region()))) {
          if (random.draw_bernoulli(0.05) || !cluster.find_process(replica)->get_node()) continue;
          if (const auto answer = answer_ledger_query(get_node(replica), query))
            *ledger_answers[host].add_answers() = *answer;
        }
      }
    });
  }

  void run_for(Duration duration) {
    for (const Time end = cluster.get_time() + duration; cluster.get_time() < end;) {
      cluster.run_until(std::min(end, cluster.get_time() + 20ms));
      if (!relays_queries) continue;
      for (const NodeAddress host : list_nodes(Role::terminal_host)) relay_ledger_queries(host);
    }
  }

  wire::HostAnswer send_query(const wire::HostQuery& query) {
    std::vector<wire::HostAnswer> answers;
    dynamic_cast<TerminalHost&>(get_node(customer_host))
        .handle_query(query, [&](const auto& answer) { answers.push_back(answer); });
    while (answers.empty()) cluster.run_until(cluster.get_time() + 1ms);
    return answers.front();
  }

  wire::UserSnapshot change_terminal(std::uint32_t user, const Commands& commands) {
    wire::HostQuery query;
    wire::TerminalChange& change = *query.mutable_change_terminals()->add_changes();
    change.set_user(user);
    change.mutable_commands()->Add(commands.begin(), commands.end());
    // Like the API, this repeats the change for 5 s while the host recovers.
    for (int attempt = 0; attempt < 100; ++attempt, run_for(50ms)) {
      const wire::HostAnswer result = send_query(query).results(0);
      if (!result.awaits_recovery()) return result.snapshots(0);
    }
    throw std::runtime_error("user " + std::to_string(user) + " awaits its recovery after 5 s");
  }

  /// Returns the present state, also during a recovery, and takes no longer than a disk write.
  wire::UserSnapshot get_terminal(std::uint32_t user) {
    wire::HostQuery query;
    query.set_user(user);
    query.set_get_user(true);
    return send_query(query).snapshots(0);
  }

  std::uint32_t create_terminal(const LatLon& position, Commands commands = {}) {
    wire::TerminalCreation& creation =
        *commands.emplace(commands.begin())->mutable_create_terminal();
    creation.set_population_index(deployment.world.get_populations().size() - 1);
    *creation.mutable_position() = make_move(position).set_position();
    return change_terminal(0, commands).user();
  }

  std::uint32_t admit_terminal(const LatLon& position) {
    const std::uint32_t user = create_terminal(position, {make_request()});
    run_for(2s);
    EXPECT_EQ(get_terminal(user).state(), "admitted");
    return user;
  }

  const controller::LedgerEntry* find_entry(RegionId region, std::uint32_t user) const {
    return get_replica_ledger(get_node(list_replicas(region).front())).find_entry(UserId{user});
  }

  std::vector<RegionId> list_serving_regions(std::uint32_t user) const {
    std::vector<RegionId> regions{get_region(west), get_region(east)};
    std::erase_if(regions, [&](RegionId region) {
      return find_entry(region, user) == nullptr || !find_entry(region, user)->is_served();
    });
    return regions;
  }

  void restart_nodes(const std::vector<NodeAddress>& nodes) {
    for (const NodeAddress node : nodes) cluster.execute_command({Operation::kill, node});
    cluster.run_until(cluster.get_time() + 100ms);
    for (const NodeAddress node : nodes) cluster.execute_command({Operation::restart, node});
    cluster.run_until(cluster.get_time() + 100ms);
  }

  /// Restarts `nodes`, and returns their disks.
  std::map<NodeAddress, DiskImage> back_up_nodes(const std::vector<NodeAddress>& nodes) {
    start_disks.clear();
    restart_nodes(nodes);
    run_for(6s);
    return start_disks;
  }

  /// Restarts the nodes of `backup`, which read it instead of their disks.
  void restore_nodes(const std::map<NodeAddress, DiskImage>& backup) {
    restored_disks = backup;
    const auto nodes = std::views::keys(backup);
    restart_nodes({nodes.begin(), nodes.end()});
    restored_disks.clear();
  }

  std::unique_ptr<Node> start_node(NodeOptions options, NodeContext& context) {
    if (restored_disks.contains(options.address)) options.disk = restored_disks[options.address];
    start_disks[options.address] = options.disk;
    return make_node(deployment.network, &deployment.world, std::move(options), context);
  }

  const Deployment deployment;
  const std::uint64_t seed;
  const NodeAddress customer_host = deployment.nodes.back();
  Random random{seed};
  bool relays_queries = true;
  std::map<NodeAddress, wire::LedgerAnswers> ledger_answers;
  std::map<NodeAddress, DiskImage> start_disks;
  std::map<NodeAddress, DiskImage> restored_disks;
  simulator::VirtualCluster cluster{
      {deployment.network, std::bind_front(&CustomerCluster::start_node, this), seed},
      -startup_duration,
      1};
};

class CustomerClusterTest : public testing::Test, protected CustomerCluster {};

}  // namespace skylease

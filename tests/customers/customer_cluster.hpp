#pragma once

#include <gmock/gmock.h>

#include <ranges>

#include "api_agent/api_agent.hpp"
#include "controller/controller.hpp"
#include "controller/ledger.hpp"
#include "deployment/deployment.hpp"
#include "deployment/node_set.hpp"
#include "deployment/nodes.hpp"
#include "deployment/time_window.hpp"
#include "registry/registry_node.hpp"
#include "scenario/customers.hpp"
#include "simulator/virtual_cluster.hpp"
#include "terminal_host/terminal_host.hpp"
#include "topology/tiles.hpp"

namespace skylease {

/// A simulated cluster, by default of two regions, whose API agent gets the queries that the API
/// sends. The registry's hops take the least time, so that tests can place changes within an epoch.
struct CustomerCluster {
  using Operation = FaultCommand::Operation;
  using Commands = std::vector<wire::TerminalChange>;  ///< The parts of one change.

  static constexpr LatLon west{0, 0};
  static constexpr LatLon east{0, 20};
  static constexpr LatLon uncovered{70, 0};
  static constexpr LatLon cell{50, 0};  ///< No satellite covers it.
  static constexpr std::uint32_t subscriber_count = 40;

  explicit CustomerCluster(Deployment source = make_deployment(), std::uint64_t seed = 1,
                           bool charges_work = false)
      : deployment(std::move(source)), seed(seed), charges_work(charges_work) {
    for (const NodeAddress node : deployment.nodes) cluster.add_process(node, get_conditions(node));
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

  static wire::NodeConditions get_conditions(NodeAddress node) {
    wire::NodeConditions conditions;
    if (node.role != Role::registry && node.role != Role::api_agent) return conditions;
    wire::RelayCondition& relay = *conditions.add_relay();
    *relay.mutable_window() = make_time_window(-startup_duration, infinite_time);
    relay.mutable_targets()->set_inverted(true);
    relay.set_min_delay_us(min_hop_delay.count());
    relay.set_max_delay_us(min_hop_delay.count());
    return conditions;
  }

  static wire::TerminalChange make_move(const LatLon& position) {
    wire::TerminalChange change;
    change.mutable_position()->set_lat_deg(position.lat_deg);
    change.mutable_position()->set_lon_deg(position.lon_deg);
    return change;
  }

  static wire::TerminalChange make_request(std::uint32_t min_rate_bps = 100'000) {
    wire::TerminalChange change;
    change.mutable_requested_terms()->set_min_rate_bps(min_rate_bps);
    change.mutable_requested_terms()->set_max_links(max_links_per_user);
    return change;
  }

  static wire::TerminalChange make_release() {
    wire::TerminalChange change;
    change.set_releases_admission(true);
    return change;
  }

  static wire::TerminalChange make_deletion() {
    wire::TerminalChange change;
    change.set_deletes_terminal(true);
    return change;
  }

  static wire::TerminalChange make_naming(const std::string& name) {
    wire::TerminalChange change;
    change.set_name(name);
    return change;
  }

  static wire::TerminalChange merge_commands(std::uint32_t user, const Commands& commands) {
    wire::TerminalChange change;
    for (const wire::TerminalChange& command : commands) change.MergeFrom(command);
    change.set_user(user);
    return change;
  }

  wire::TerminalChange make_creation(const LatLon& position, const Commands& commands = {}) const {
    wire::TerminalChange change = merge_commands(0, commands);
    *change.mutable_position() = make_move(position).position();
    const Population& population = deployment.world.get_populations().back();
    wire::UserInterval& interval = *change.mutable_creation()->add_populations();
    interval.set_first_user(population.first_user);
    interval.set_end_user(population.get_end_user());
    return change;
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

  void run_for(Duration duration) { cluster.run_until(cluster.get_time() + duration); }

  wire::HostAnswer send_query(const wire::HostQuery& query) {
    std::optional<wire::HostAnswer> result;
    const NodeAddress agent{Role::api_agent, 0};
    cluster.call_node(agent, [&] {
      dynamic_cast<ApiAgent&>(get_node(agent)).handle_query(query, [&](wire::HostAnswer answer) {
        result = std::move(answer);
      });
    });
    while (!result) run_for(1ms);
    return *result;
  }

  wire::HostAnswer send_changes(const std::vector<wire::TerminalChange>& changes) {
    wire::HostQuery query;
    query.mutable_change_terminals()->mutable_changes()->Add(changes.begin(), changes.end());
    return send_query(query);
  }

  wire::HostAnswer try_change(std::uint32_t user, const Commands& commands) {
    return send_changes({merge_commands(user, commands)}).results(0);
  }

  wire::UserSnapshot change_terminal(std::uint32_t user, const Commands& commands) {
    const wire::HostAnswer result = try_change(user, commands);
    if (result.snapshots().empty()) throw std::runtime_error(result.error_message());
    return result.snapshots(0);
  }

  /// Reads as the API does.
  wire::HostAnswer read_terminal(std::uint32_t user) {
    wire::HostQuery query;
    query.set_user(user);
    query.set_get_user(true);
    return send_query(query);
  }

  /// Returns the state that the customer host has at this instant.
  wire::UserSnapshot get_terminal(std::uint32_t user) {
    wire::HostQuery query;
    query.mutable_get_live_states()->add_users(user);
    wire::UserSnapshot snapshot;
    cluster.call_node(customer_host, [&] {
      dynamic_cast<TerminalHost&>(get_node(customer_host))
          .handle_query(query, [&](const auto& answer) { snapshot = answer.snapshots(0); });
    });
    return snapshot;
  }

  std::uint32_t create_terminal(const LatLon& position, const Commands& commands = {}) {
    return change_terminal(0, {make_creation(position, commands)}).user();
  }

  /// Creates them in one batch.
  std::vector<std::uint32_t> create_terminals(std::size_t count, const LatLon& position,
                                              const Commands& commands = {}) {
    const wire::HostAnswer answer =
        send_changes(Commands(count, make_creation(position, commands)));
    std::vector<std::uint32_t> users;
    for (const wire::HostAnswer& result : answer.results())
      users.push_back(result.snapshots().at(0).user());
    return users;
  }

  std::uint32_t admit_terminal(const LatLon& position) {
    const std::uint32_t user = create_terminal(position, {make_request()});
    run_for(2s);
    EXPECT_EQ(get_terminal(user).state(), "admitted");
    return user;
  }

  const LedgerEntry* find_entry(RegionId region, std::uint32_t user) const {
    return get_replica_ledger(get_node(list_replicas(region).front())).find_entry(UserId{user});
  }

  std::vector<RegionId> list_serving_regions(std::uint32_t user) const {
    std::vector<RegionId> regions{get_region(west), get_region(east)};
    std::erase_if(regions, [&](RegionId region) {
      return find_entry(region, user) == nullptr || !find_entry(region, user)->is_served();
    });
    return regions;
  }

  void command_nodes(const std::vector<NodeAddress>& nodes, Operation operation) {
    for (const NodeAddress node : nodes) {
      FaultCommand command{operation, node};
      *command.control.mutable_set_conditions() = get_conditions(node);
      cluster.execute_command(command);
    }
  }

  /// Acts on all but the first replica, and so on a majority.
  void command_replicas(RegionId region, Operation operation) {
    const std::vector<NodeAddress> replicas = list_replicas(region);
    command_nodes({replicas.begin() + 1, replicas.end()}, operation);
  }

  void restart_nodes(const std::vector<NodeAddress>& nodes) {
    command_nodes(nodes, Operation::kill);
    run_for(100ms);
    command_nodes(nodes, Operation::restart);
    run_for(100ms);
  }

  /// Restarts the customer host from its disk in `backup`, if that has one.
  void restore_host(const std::map<NodeAddress, DiskImage>& backup, Duration duration) {
    command_nodes({customer_host}, Operation::kill);
    run_for(100ms);
    restored_disks = backup;
    command_nodes({customer_host}, Operation::restart);
    run_for(1ms);
    restored_disks.clear();
    run_for(duration);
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
    options.is_group_unused = creates_registry && options.address.role == Role::registry;
    return make_node(deployment.network, &deployment.world, std::move(options), context);
  }

  const Deployment deployment;
  const std::uint64_t seed;
  const bool charges_work;
  const NodeAddress customer_host = list_nodes(Role::terminal_host).back();
  bool creates_registry = false;  ///< As at the first start after an upgrade.
  std::map<NodeAddress, DiskImage> start_disks;
  std::map<NodeAddress, DiskImage> restored_disks;
  simulator::VirtualCluster cluster{
      {deployment.network, std::bind_front(&CustomerCluster::start_node, this), seed, nullptr,
       charges_work},
      -startup_duration,
      1};
};

class CustomerClusterTest : public testing::Test, protected CustomerCluster {};

}  // namespace skylease

#include "registry/search_cluster.hpp"

#include <fmt/format.h>

#include "checker/records/recorded_run.hpp"
#include "deployment/nodes.hpp"
#include "scenario/customers.hpp"
#include "terminal_host/terminal_host.hpp"

namespace skylease {
namespace {

using Operation = FaultCommand::Operation;

std::string draw_layout_changes(Random& random) {
  if (!random.draw_bernoulli(0.3)) return "";
  const double at_s = random.draw_uniform(4, 15);
  const std::uint64_t region = random.draw_index(2);
  if (random.draw_bernoulli(0.5))
    return fmt::format("changes = [{{ at_s = {:.1f}, action = 'split', region = {} }}]\n", at_s,
                       region);
  return fmt::format("changes = [{{ at_s = {:.1f}, action = 'move', replica = '{}.{}' }}]\n", at_s,
                     region, random.draw_index(3));
}

Deployment draw_deployment(Random& random, bool has_lossy_relay, const std::string& extra_keys) {
  const int machine_count = random.draw_bernoulli(0.5) ? 3 : 5;
  std::string gateways;
  std::string hosts;
  for (int index = 0; index < machine_count; ++index) {
    gateways += fmt::format("{{ lat_deg = {}, lon_deg = {}, zone = 'zone{}' }},", index % 2 * 8 - 4,
                            index * 9 - 8, index);
    hosts += fmt::format("{{ name = 'machine{0}', address = '127.0.0.{0}' }},", index + 1);
  }
  const std::string relay = fmt::format(
      "relay = [{{ end_s = {}, loss = {:.3f}, duplicate = 0.05, reorder = 0.05, reorder_ms = {} "
      "}}]\n",
      to_seconds(SearchCluster::fault_end), random.draw_uniform(0, 0.06),
      1 + random.draw_index(1000));
  Scenario scenario =
      parse_scenario(fmt::format("gateways = [{}]\nhosts = [{}]\n", gateways, hosts) +
                     (has_lossy_relay ? relay : "") + draw_layout_changes(random) + extra_keys + R"(
shells = [{ satellites = 48, planes = 1, phasing = 0, inclination_deg = 1 }]
populations = [
  { count = 40, min_rate_share = 0.3, min_rate_kbps = 64, arrival_s = [0, 20], area = { lat_deg = 0, lon_deg = 10, radius_km = 700 } },
  { count = 20, min_rate_share = 0.3, min_rate_kbps = 64, arrival_s = [0, 15], departure_s = [5, 25], area = { lat_deg = 0, lon_deg = 10, radius_km = 700 } },
  { count = 24, kind = "train", speed_kmh = 1000, min_rate_share = 1, min_rate_kbps = 64, arrival_s = [0, 5], area = { lat_deg = 0, lon_deg = 10, radius_km = 40 } },
  { name = "pool", external = true, count = 6, area = { lat_deg = 0, lon_deg = 10, radius_km = 900 } },
]
run = { duration_s = 60 }
scheduler = { region_user_count = 33, snapshot_threshold_kib = 4 }
)");
  scenario.run.seed = random.draw_bits() >> 2;
  set_customer_host_count(scenario, 2);
  return Deployment(std::move(scenario));
}

}  // namespace

SearchCluster::SearchCluster(Random& random, bool has_lossy_relay, const std::string& extra_keys)
    : deployment_(draw_deployment(random, has_lossy_relay, extra_keys)),
      cluster_({deployment_.network,
                [this](NodeOptions options, NodeContext& context) {
                  if (replaced_nodes_.erase(options.address) > 0) options.disk.clear();
                  options.tunables = deployment_.scenario.tunables;
                  options.run_end = deployment_.scenario.run.duration;
                  return make_node(deployment_.network, &deployment_.world, std::move(options),
                                   context);
                },
                deployment_.scenario.run.seed},
               -startup_duration, 1) {
  for (const NodeAddress node : deployment_.nodes)
    cluster_.add_process(node, schedule_.get_conditions(node));
}

void SearchCluster::execute_command(const FaultCommand& command) {
  cluster_.execute_command(command);
  if (command.operation == Operation::pause) paused_nodes_.insert(command.node);
  if (command.operation == Operation::resume || command.operation == Operation::kill)
    paused_nodes_.erase(command.node);
  if (command.operation != Operation::kill) return;
  for (const auto& observer : kill_observers_) observer(command.node);
}

void SearchCluster::execute_command(Operation operation, const std::vector<NodeAddress>& nodes,
                                    std::size_t copy_id) {
  for (const NodeAddress node : nodes) {
    FaultCommand command{operation, node, copy_id};
    *command.control.mutable_set_conditions() = schedule_.get_conditions(node);
    execute_command(command);
  }
}

void SearchCluster::run_until(Time end) {
  while (schedule_.get_next_time() < end) {
    cluster_.run_until(std::max(schedule_.get_next_time(), cluster_.get_time()));
    for (const FaultCommand& command : schedule_.take_commands(cluster_.get_time()))
      execute_command(command);
  }
  cluster_.run_until(end);
}

std::vector<NodeAddress> SearchCluster::list_nodes(Role role) const {
  std::vector<NodeAddress> nodes = deployment_.nodes;
  std::erase_if(nodes, [role](NodeAddress node) { return node.role != role; });
  return nodes;
}

NodeSet SearchCluster::list_machine_nodes(std::size_t machine_index) const {
  NodeSet nodes;
  for (const NodeAddress node : deployment_.nodes) {
    if (node.role != Role::access_node && deployment_.get_host_index(node) == machine_index)
      nodes.insert(node);
  }
  return nodes;
}

ApiAgent* SearchCluster::find_agent(NodeAddress address) const {
  return paused_nodes_.contains(address) ? nullptr : dynamic_cast<ApiAgent*>(find_node(address));
}

std::vector<NodeAddress> SearchCluster::list_members(std::optional<RegionId> region) const {
  if (!region) return list_nodes(Role::registry);
  std::vector<NodeAddress> members;
  for (const ControllerId replica : deployment_.network.get_region(*region).replicas)
    members.push_back(to_address(replica));
  return members;
}

std::optional<NodeAddress> SearchCluster::find_leader(std::optional<RegionId> region) const {
  for (const NodeAddress member : list_members(region)) {
    if (find_node(member) && find_node(member)->get_metrics().at("ready") > 0) return member;
  }
  return std::nullopt;
}

bool SearchCluster::is_healthy() const {
  return std::ranges::all_of(deployment_.nodes, [this](NodeAddress node) {
    if (!find_node(node) || !schedule_.list_actions(node).empty()) return false;
    if (node.role != Role::controller && node.role != Role::registry) return true;
    const Metrics metrics = find_node(node)->get_metrics();
    return metrics.at("voting") > 0 || metrics.at("non_member") > 0;
  });
}

std::vector<NodeAddress> SearchCluster::list_serving_instances(TerminalHostId host) const {
  std::vector<NodeAddress> instances = list_nodes(Role::terminal_host);
  std::erase_if(instances, [&](NodeAddress node) {
    return get_host_id(node) != host || !find_node(node) ||
           find_node(node)->get_metrics()["standby"] > 0;
  });
  return instances;
}

wire::UserSnapshot SearchCluster::read_live_state(UserId user) const {
  wire::HostQuery query;
  query.mutable_get_live_states()->add_users(to_index(user));
  wire::UserSnapshot snapshot;
  dynamic_cast<TerminalHost&>(
      *find_node(list_serving_instances(deployment_.network.get_terminal_host(user)).at(0)))
      .handle_query(query, [&](const wire::HostAnswer& answer) { snapshot = answer.snapshots(0); });
  return snapshot;
}

void SearchCluster::inject_fault(const FaultSpec& spec, const NodeSet& targets) {
  schedule_.inject_fault(spec, targets, cluster_.get_time());
}

std::vector<std::string> SearchCluster::list_node_failures() const {
  std::vector<std::string> failures;
  for (const auto& process : cluster_.get_processes())
    std::ranges::copy(process->get_failures(), std::back_inserter(failures));
  return failures;
}

Verdict SearchCluster::check_promises() {
  history_ = {.summary = {.end = cluster_.get_time(),
                          .simulated = true,
                          .policy = NodeOptions{}.policy,
                          .process_count = static_cast<std::uint32_t>(deployment_.nodes.size()),
                          .faults = schedule_.get_records()},
              .files = cluster_.stop_nodes()};
  World world = deployment_.world;
  checker::add_external_users(history_, deployment_.network, world);
  return check_history(deployment_.scenario, deployment_.network, world, history_,
                       Threading::single_thread);
}

}  // namespace skylease

#include "registry/changing_cluster.hpp"

#include <fmt/format.h>

#include "api_agent/api_agent.hpp"
#include "controller/controller.hpp"
#include "deployment/nodes.hpp"
#include "registry/registry_node.hpp"
#include "runtime/service/stored_parts.hpp"
#include "scenario/customers.hpp"

namespace skylease {
namespace {

using namespace specification;
using Operation = FaultCommand::Operation;

constexpr Duration reply_interval = 10ms;

/// Machine 0 has the access nodes and terminal hosts, and three or five others the replicas.
Deployment draw_deployment(Random& random, bool has_joined_host) {
  std::string gateways;
  std::string hosts =
      "{ name = 'edge', address = '127.0.0.1', roles = ['access_node', 'terminal_host'] },";
  for (int index = 0, count = random.draw_bernoulli(0.5) ? 3 : 5; index < count; ++index) {
    gateways += fmt::format("{{ lat_deg = {}, lon_deg = {}, zone = 'zone{}' }},", index % 2 * 8 - 4,
                            index * 9 - 8, index);
    hosts += fmt::format(
        "{{ name = 'core{}', address = '127.0.1.{}', roles = ['controller', 'gateway'] }},", index,
        index + 1);
  }
  Scenario scenario =
      parse_scenario(fmt::format("gateways = [{}]\nhosts = [{}]\n", gateways, hosts) +
                     fmt::format("scheduler = {{ region_user_count = 30, region_split_factor = {}, "
                                 "snapshot_threshold_kib = 16 }}",
                                 random.draw_bernoulli(0.3) ? 1 : 0) +
                     R"(
shells = [{ satellites = 48, planes = 1, phasing = 0, inclination_deg = 1 }]
populations = [{ count = 56, min_rate_share = 0.3, min_rate_kbps = 64, arrival_s = [0, 10], area = { lat_deg = 0, lon_deg = 10, radius_km = 700 } }]
run = { duration_s = 200 }
)");
  scenario.run.seed = random.draw_bits() >> 2;
  set_customer_host_count(scenario, 1);
  if (has_joined_host) {
    Network network = Deployment(scenario).network;
    append_layout_change(make_join_change({"joined", "127.0.2.1", {Role::access_node}}), scenario,
                         network);
  }
  assign_initial_versions(scenario);
  return Deployment(std::move(scenario));
}

}  // namespace

ChangingCluster::ChangingCluster(Random& random, bool has_joined_host)
    : random_(random),
      newest_(draw_deployment(random, has_joined_host)),
      machines_(newest_.scenario.hosts.size()),
      cluster_({newest_.network, std::bind_front(&ChangingCluster::create_node, this),
                newest_.scenario.run.seed},
               -startup_duration, 1) {
  for (VirtualMachine& machine : machines_)
    machine.disk = {encode_parts(newest_.scenario, ""), runtime::KeyRing({1}, {1})};
  for (std::size_t index = 0; index < machines_.size(); ++index) start_machine(index);
}

std::unique_ptr<Node> ChangingCluster::create_node(NodeOptions options, NodeContext& context) {
  options.tunables = newest_.scenario.tunables;
  options.run_end = newest_.scenario.run.duration;
  options.first_start &= context.get_time() < 0s;
  const Network& network = machines_[newest_.get_host_index(options.address)].network;
  return make_node(network, &newest_.world, std::move(options), context);
}

Node* ChangingCluster::find_node(NodeAddress address) const {
  return running_nodes_.contains(address) ? cluster_.find_process(address)->get_node() : nullptr;
}

std::vector<std::string> ChangingCluster::list_node_failures() const {
  std::vector<std::string> failures;
  for (const auto& process : cluster_.get_processes())
    std::ranges::copy(process->get_failures(), std::back_inserter(failures));
  return failures;
}

/// A node also drops the datagrams of nodes that its machine does not know, for lack of their keys.
wire::NodeConditions ChangingCluster::make_conditions(NodeAddress node) const {
  const VirtualMachine& machine = machines_[newest_.get_host_index(node)];
  const std::vector<NodeAddress> peers =
      machine.is_cut ? machine.nodes : list_all_nodes(machine.network);
  wire::NodeConditions conditions;
  wire::CutCondition& cut = *conditions.add_cuts();
  *cut.mutable_peers() = make_node_filter({peers.begin(), peers.end()}, /*inverted=*/true);
  cut.set_inbound(true);
  cut.set_outbound(true);
  wire::RelayCondition& relay = *conditions.add_relay();
  relay.mutable_window()->set_end_us(infinite_time.count());
  relay.set_loss(loss_);
  return conditions;
}

void ChangingCluster::execute_command(Operation operation, const std::vector<NodeAddress>& nodes) {
  for (const NodeAddress node : nodes) {
    const bool is_running = running_nodes_.contains(node);
    if (operation == Operation::restart ? is_running
        : operation == Operation::kill || operation == Operation::control
            ? !is_running
            : !cluster_.find_process(node))
      continue;
    if (operation == Operation::kill) running_nodes_.erase(node);
    if (operation == Operation::restart) running_nodes_.insert(node);
    if (!cluster_.find_process(node)) {
      cluster_.add_process(node, make_conditions(node));
      cluster_.execute_command({Operation::copy_disk, node});  // An old disk can predate a node.
      continue;
    }
    FaultCommand command{operation, node};
    *command.control.mutable_set_conditions() = make_conditions(node);
    cluster_.execute_command(command);
  }
}

void ChangingCluster::start_machine(std::size_t index) {
  VirtualMachine& machine = machines_[index];
  ++machine.start_count;
  machine.scenario = newest_.scenario;
  machine.scenario.network_version = machine.scenario.layout_version = 0;
  machine.client.emplace(machine.disk.parts,
                         std::bind_front(&ChangingCluster::call_registry, this, index));
  machine.reporter.emplace(machine.scenario, *machine.client,
                           [this](NodeAddress replica, const auto& query, const auto& handler) {
                             handler(query_replica(replica, query));
                           });
  machine.nodes.clear();
  deploy_parts(index);
}

void ChangingCluster::stop_machine(std::size_t index) {
  VirtualMachine& machine = machines_[index];
  execute_command(Operation::kill, machine.nodes);
  machine.reporter.reset();
  machine.client.reset();
}

void ChangingCluster::set_cut(std::size_t index, bool is_cut) {
  VirtualMachine& machine = machines_[index];
  machine.is_cut = is_cut;
  execute_command(Operation::control, machine.nodes);
}

void ChangingCluster::call_registry(std::size_t index, const wire::SpecificationCall& call,
                                    const Client::ReplyHandler& handler) {
  const NodeAddress address{Role::api_agent, static_cast<std::uint32_t>(index)};
  auto* const agent = dynamic_cast<ApiAgent*>(find_node(address));
  if (!agent) return handler(std::nullopt);
  const auto pass_reply = [this, &machine = machines_[index], handler,
                           start_count = machines_[index].start_count](const std::string& bytes) {
    replies_.emplace_back([&machine, handler, start_count, bytes] {
      if (!machine.client || machine.start_count != start_count) return;
      wire::SpecificationReply reply;
      handler(!bytes.empty() && reply.ParseFromString(bytes) ? std::optional(reply) : std::nullopt);
    });
  };
  call_node(address,
            [&] { agent->forward_specification_call(call.SerializeAsString(), pass_reply); });
}

wire::LayoutAnswer ChangingCluster::query_replica(NodeAddress replica,
                                                  const wire::LayoutQuery& query) {
  wire::LayoutAnswer answer;
  Node* const node = find_node(replica);
  if (!node) return answer;
  call_node(replica, [&] {
    auto* const registry = dynamic_cast<registry::RegistryNode*>(node);
    answer = registry ? registry->answer_layout_query(query) : answer_layout_query(*node, query);
  });
  return answer;
}

void ChangingCluster::deploy_parts(std::size_t index) {
  VirtualMachine& machine = machines_[index];
  const Parts& parts = machine.client->get_parts();
  if (parts[network_part].version() == machine.scenario.network_version &&
      parts[layout_part].version() == machine.scenario.layout_version)
    return;
  runtime::load_newer_parts(parts, newest_.scenario);
  newest_.network = make_network(newest_.scenario, newest_.world);
  runtime::load_newer_parts(parts, machine.scenario);
  Network network = make_network(machine.scenario, newest_.world);
  if (machine.nodes.empty()) {
    machine.network = std::move(network);
  } else {
    adopt_network_update(std::move(network), machine.network);
  }
  for (const NodeAddress address : std::exchange(machine.nodes, {})) {
    if (Node* const node = find_node(address))
      call_node(address, [node] { node->handle_network_change(); });
  }
  for (const NodeAddress node : list_all_nodes(machine.network)) {
    if (newest_.get_host_index(node) != index) continue;
    if (is_replica(node.role) && get_end_epoch(machine.network, node) != Lifetime::unbounded) {
      execute_command(Operation::kill, {node});
    } else {
      machine.nodes.push_back(node);
    }
  }
  execute_command(Operation::control, machine.nodes);
  execute_command(Operation::restart, machine.nodes);
}

void ChangingCluster::run_launcher(std::size_t index) {
  VirtualMachine& machine = machines_[index];
  Client& client = *machine.client;
  // The registry is the only source for some steps, so that both paths deliver parts.
  if (VirtualMachine& peer = machines_[random_.draw_index(machines_.size())];
      peer.client && !peer.is_cut && !machine.is_cut && random_.draw_bernoulli(0.2)) {
    client.merge_cache(peer.client->describe_cache(get_versions(client.get_parts())));
    peer.client->merge_cache(client.describe_cache(get_versions(peer.client->get_parts())));
  }
  if (!machine.is_disk_full) {
    machine.disk.parts = client.get_parts();
    machine.disk.keys.follow_phase(client.get_parts()[keys_part], get_time());
  }
  deploy_parts(index);
  wire::MachineStatus status;
  *status.mutable_loaded_versions() = encode_versions(get_versions(client.get_parts()));
  *status.mutable_applied_versions() = encode_versions(get_versions(machine.disk.parts));
  status.set_has_bundling(true);
  *status.mutable_keys() = machine.disk.keys.get_status();
  machine.reporter->send_report(std::move(status), machine.nodes, get_time());
}

void ChangingCluster::run_step() {
  const std::size_t slot_count = status_interval / reply_interval;
  for (std::size_t slot = 0; slot < slot_count; ++slot) {
    cluster_.run_until(get_time() + reply_interval);
    for (const auto& pass_reply : std::exchange(replies_, {})) pass_reply();
    const std::size_t index = slot / 3;
    if (slot % 3 == 0 && index < machines_.size() && machines_[index].client && get_time() > 0s)
      run_launcher(index);
  }
}

}  // namespace skylease

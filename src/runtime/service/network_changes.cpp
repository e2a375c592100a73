// How `Service` changes the network and the set of nodes of a running cluster.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/errors.hpp"
#include "runtime/service/service.hpp"
#include "scenario/network_update.hpp"

namespace skylease::runtime {
namespace {

/// Parsing the network takes each node some milliseconds of CPU.
constexpr std::size_t reload_batch_size = 8;
/// By then, leaders have closed their sessions with a retired access node.
constexpr Duration retirement_stop_delay = 5s;

}  // namespace

nlohmann::json Service::update_network(const Json& request) {
  Scenario updated = deserialize_scenario(request.at("scenario").get<std::string>());
  check_update_epoch(request.at("epoch"), clock_.get_time());
  if (options_.host) check_remote_revisions();
  // The layout can have changed since the client read the scenario.
  updated.changes = deployment_.scenario.changes;
  updated.hosts = deployment_.scenario.hosts;
  const auto [added_nodes, reload_time] = deploy_scenario(updated);
  const Duration lead = get_epoch_start(request.at("epoch")) - reload_time;
  if (lead < orbit_cache_horizon) {
    throw std::runtime_error(
        fmt::format("the update is applied, but the nodes had reloaded only {:.1f} s before its "
                    "epoch; handovers near it can be late",
                    to_seconds(lead)));
  }
  return list_names(added_nodes);
}

Service::Rollout Service::deploy_scenario(const Scenario& updated) {
  Deployment next(updated);
  SocketMap sockets = bind_added_nodes(next, options_, setup_);
  std::erase_if(next.nodes,
                [this](NodeAddress node) { return deployment_.retired_nodes.contains(node); });
  std::vector<NodeAddress> added;
  for (const auto& [node, socket] : sockets) added.push_back(node);
  try {
    state_.store_scenario(updated);
  } catch (const std::runtime_error&) {
    // The sockets close, so the next attempt must bind them again.
    for (const NodeAddress node : added) setup_.endpoints.erase(node);
    setup_.local_node_count -= added.size();
    throw;
  }

  Scenario& scenario = current_deployment_.scenario;
  scenario.revision = updated.revision;
  scenario.satellites = updated.satellites;
  scenario.ground_cells = updated.ground_cells;
  scenario.gateways = updated.gateways;
  scenario.changes = updated.changes;
  scenario.hosts = updated.hosts;
  if (host_channel_) host_channel_->add_hosts(setup_.host->launcher_endpoints);
  current_deployment_.network = std::move(next.network);
  const bool adds_nodes = std::exchange(current_deployment_.nodes, next.nodes) != next.nodes;
  std::vector<NodeAddress> running = supervisor_.list_nodes();
  supervisor_.add_nodes(std::move(sockets));
  directory_.write_network(deployment_.network);
  if (adds_nodes) write_peer_files(deployment_, options_, setup_, supervisor_.list_nodes());

  wire::LauncherCommand command;
  command.set_reload_network(true);
  reload_nodes(std::move(running), command);
  const Time reload_time = clock_.get_time();
  // A machine that was down can learn of a node and of its removal at once.
  remove_retired_nodes(reload_time);
  std::erase_if(added, [this](NodeAddress node) { return !supervisor_.is_local(node); });
  for (std::size_t index = 0; index < added.size(); ++index) {
    executor_.restart_node(added[index]);
    if (index % reload_batch_size == 0) wait_for_commands({added[index]});
  }
  control_->publish_deployment(deployment_);
  return {{added.begin(), added.end()}, reload_time};
}

/// Machines that apply updates in different orders would give one identifier to different nodes.
void Service::check_remote_revisions() {
  const std::vector<wire::NodeAnswer> answers = query_nodes(deployment_.nodes);
  for (std::size_t index = 0; index < answers.size(); ++index) {
    const wire::NodeAnswer& answer = answers[index];
    if (answer.metrics().empty() || answer.network_revision() >= deployment_.network.revision)
      continue;
    throw InputError(fmt::format(
        "host {} has network revision {}, expected {}; repeat the previous `apply` there first",
        deployment_.scenario.hosts[deployment_.get_host_index(deployment_.nodes[index])].name,
        answer.network_revision(), deployment_.network.revision));
  }
}

void Service::reload_nodes(std::vector<NodeAddress> nodes, const wire::LauncherCommand& command) {
  while (!nodes.empty()) {
    const auto first = nodes.end() - std::min(nodes.size(), reload_batch_size);
    for (auto node = first; node != nodes.end(); ++node) supervisor_.send_command(*node, command);
    wait_for_commands({first, nodes.end()});
    nodes.erase(first, nodes.end());
  }
}

void Service::remove_retired_nodes(Time now) {
  NodeSet retired;
  std::erase_if(current_deployment_.nodes, [&](NodeAddress node) {
    return get_end_epoch(deployment_.network, node) <= get_epoch(now - retirement_stop_delay) &&
           retired.insert(node).second;
  });
  if (retired.empty()) return;
  current_deployment_.retired_nodes.insert(retired.begin(), retired.end());
  for (const NodeAddress node : retired) supervisor_.remove_node(node);
  schedule_.end_faults(
      retired, [](FaultAction) { return true; }, now);
  state_.record_drains(retired, /*is_drained=*/false);
  are_keys_published_ = false;  // Their peers must drop their keys.
  if (control_) control_->publish_deployment(deployment_);
}

}  // namespace skylease::runtime

#include "operations/host_procedures.hpp"

#include <fmt/format.h>

#include <set>

#include "core/errors.hpp"
#include "operations/gateway_check.hpp"
#include "operations/maintenance.hpp"

namespace skylease::operations {

ProcedureOutcome run_on_hosts(const ClusterClient& client, const Nodes& nodes,
                              const HostProcedure& procedure) {
  ProcedureOutcome outcome{.nodes = filter_nodes(nodes, &NodeState::is_local)};
  if (!outcome.nodes.empty()) procedure(client, outcome.nodes);

  std::map<std::string, Nodes> nodes_by_host;
  for (const NodeState& node : filter_nodes(nodes, std::not_fn(&NodeState::is_local)))
    nodes_by_host[node.host].push_back(node);
  for (const auto& [host_name, selected] : nodes_by_host) {
    ClusterClient host_client = client.make_host_client(host_name);
    try {
      host_client.lock_operations();
    } catch (const InputError& error) {
      throw InputError(describe_host_errors({{host_name, error.what()}}));
    } catch (const std::runtime_error& error) {
      outcome.host_errors[host_name] = error.what();
      continue;
    }
    // Only a node's own launcher knows whether it runs, and all of its faults.
    const Nodes host_nodes = host_client.refresh_nodes(selected);
    procedure(host_client, host_nodes);
    outcome.nodes.insert(outcome.nodes.end(), host_nodes.begin(), host_nodes.end());
  }
  return outcome;
}

ProcedureOutcome end_drains_on_hosts(const ClusterClient& client, const Nodes& nodes) {
  return run_on_hosts(client, nodes, [](const ClusterClient& host_client, const Nodes& part) {
    host_client.set_draining(part, false);
  });
}

ProcedureOutcome drain_on_hosts(const ClusterClient& client, const Nodes& nodes) {
  check_gateway_drain(client, nodes);
  std::set<std::uint32_t> drained_keys;
  try {
    return run_on_hosts(client, nodes, [&](const ClusterClient& host_client, const Nodes& part) {
      drain_nodes(host_client, part);
      for (const NodeState& node : list_undrained_nodes(part)) drained_keys.insert(node.key);
    });
  } catch (const std::exception&) {
    const ProcedureOutcome undone = end_drains_on_hosts(
        client, filter_nodes(
                    nodes, [&](const NodeState& node) { return drained_keys.contains(node.key); }));
    if (!undone.host_errors.empty())
      fmt::print(stderr, "cannot undo the drain on {}\n", describe_host_errors(undone.host_errors));
    throw;
  }
}

}  // namespace skylease::operations

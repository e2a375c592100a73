#include "operations/maintenance.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "operations/customer_hosts.hpp"
#include "operations/gateway_check.hpp"
#include "operations/replicas.hpp"
#include "operations/restart_batches.hpp"

namespace skylease::operations {
namespace {

/// A leader learns of a drain or a new gateway from an access node's next heartbeat, up to 280 ms
/// later, and what it sent until then travels for up to 80 ms.
constexpr Duration settling_time = 400ms;

bool is_drained(const NodeState& node) { return std::ranges::count(node.faults, "drain") > 0; }

/// Also tests the gateways that were drained before, because an access node returns to one of them
/// if it has no other.
std::optional<std::string> find_gateway_user(const ClusterClient& client, const Nodes& gateways) {
  if (gateways.empty()) return std::nullopt;
  const Nodes nodes = client.query_cluster().nodes;
  for (const NodeState& gateway : filter_nodes(nodes, Role::gateway)) {
    if (std::ranges::count(gateways, gateway.key, &NodeState::key) == 0 &&
        !(gateway.is_running && is_drained(gateway)))
      continue;
    const Nodes users = filter_nodes(nodes, [&](const NodeState& node) {
      return node.has_flag("links") &&
             gateway.get_address().index == node.get_metric("active_gateway");
    });
    if (!users.empty())
      return fmt::format("{} still carries the traffic of {}", gateway.name, describe_nodes(users));
  }
  return std::nullopt;
}

std::optional<std::string> find_group_dependency(const ClusterClient& client, const Nodes& replicas,
                                                 DrainedVoters drained_voters) {
  if (replicas.empty()) return std::nullopt;
  const std::map<GroupId, Group> groups = query_groups(client, replicas);
  for (const NodeState& replica : replicas) {
    const NodeState* const leader = groups.at(replica.get_group()).find_leader();
    if (!leader || leader->key == replica.key) return "no replica leads instead of " + replica.name;
  }
  return find_quorum_risk(client, replicas, RestartDisk::kept, drained_voters);
}

/// Returns what still depends on `nodes`.
std::optional<std::string> find_dependency(const ClusterClient& client, const Nodes& nodes,
                                           DrainedVoters drained_voters) {
  const Nodes current = client.refresh_nodes(nodes);
  const Nodes running = filter_nodes(current, &NodeState::is_running);
  for (const NodeState& node : filter_nodes(running, Role::access_node)) {
    if (!node.has_answered) return node.name + " does not answer";
    if (node.has_flag("links")) {
      return fmt::format("{} still has {} links", node.name, node.get_metric("links"));
    }
  }
  if (const Nodes serving = filter_nodes(running, is_serving_instance); !serving.empty())
    return "no standby has taken over from " + describe_nodes(serving);
  if (auto dependency = find_group_dependency(client, filter_replicas(running), drained_voters))
    return dependency;
  // A replica that is down can return, and is then needed beside a drained one.
  const Nodes stopped = filter_nodes(filter_replicas(current), std::not_fn(&NodeState::is_running));
  if (auto risk = stopped.empty()
                      ? std::nullopt
                      : find_quorum_risk(client, stopped, RestartDisk::kept, drained_voters))
    return risk;
  return find_gateway_user(client, filter_nodes(running, Role::gateway));
}

/// Calls `action`, and ends the drains of `nodes` if it throws.
void undo_drains_on_error(const ClusterClient& client, const Nodes& nodes,
                          const std::function<void()>& action) {
  try {
    action();
  } catch (const std::exception&) {
    client.set_draining(nodes, false);
    throw;
  }
}

/// `ready_flag` is the metric by which a restarted node shows that it can be used again.
void restart_batch(const ClusterClient& client, const Nodes& batch, const std::string& ready_flag) {
  run_while_drained(client, batch, [&] {
    fmt::print(stderr, "restarting {}\n", describe_nodes(batch));
    client.restart_nodes(batch, RestartDisk::kept);
    client.wait_for([&]() -> std::optional<std::string> {
      for (const NodeState& node : client.refresh_nodes(batch)) {
        if (!node.has_flag(ready_flag)) return node.name + " is starting";
      }
      return std::nullopt;
    });
  });
}

/// An agent has nothing to hand over. The API of its machine answers 503 meanwhile.
void restart_agents(const ClusterClient& client, const Nodes& agents) {
  if (agents.empty()) return;
  fmt::print(stderr, "restarting {}\n", describe_nodes(agents));
  client.restart_nodes(agents, RestartDisk::kept);
  client.wait_for([&]() -> std::optional<std::string> {
    for (const NodeState& agent : client.refresh_nodes(agents)) {
      if (!agent.has_answered) return agent.name + " is starting";
    }
    return std::nullopt;
  });
}

/// A temporary drain lasts only for the restart that this command makes.
void drain_and_wait(const ClusterClient& client, const Nodes& nodes, bool is_temporary) {
  const DrainedVoters drained_voters =
      is_temporary ? DrainedVoters::counted : DrainedVoters::excluded;
  const Nodes undrained = list_undrained_nodes(nodes);
  check_gateway_drain(client, nodes);
  is_temporary ? client.drain_temporarily(undrained) : client.set_draining(undrained, true);
  undo_drains_on_error(client, undrained, [&] {
    // A command on another machine can have drained other gateways since the first check.
    check_gateway_drain(client, nodes);
    client.wait_for([&] {
      if (auto dependency = find_dependency(client, nodes, drained_voters)) return dependency;
      std::this_thread::sleep_for(settling_time);
      return find_dependency(client, nodes, drained_voters);
    });
  });
}

}  // namespace

Nodes list_undrained_nodes(const Nodes& nodes) {
  return filter_nodes(nodes, std::not_fn(is_drained));
}

void drain_nodes(const ClusterClient& client, const Nodes& nodes) {
  drain_and_wait(client, nodes, /*is_temporary=*/false);
}

void run_while_drained(const ClusterClient& client, const Nodes& nodes,
                       const std::function<void()>& action) {
  // A node that does not answer cannot hand over its users.
  const Nodes answering = filter_nodes(client.refresh_nodes(nodes), &NodeState::has_answered);
  drain_and_wait(client, answering, /*is_temporary=*/true);
  const Nodes undrained = list_undrained_nodes(answering);
  undo_drains_on_error(client, undrained, action);
  client.set_draining(undrained, false);
}

void run_rolling_restart(const ClusterClient& client, const Nodes& nodes,
                         std::size_t max_busy_count) {
  restart_replicas(client, filter_replicas(nodes), RestartDisk::kept);
  restart_agents(client, filter_nodes(nodes, Role::api_agent));
  Nodes gateways = filter_nodes(nodes, Role::gateway);
  std::ranges::stable_sort(gateways, {}, &NodeState::is_running);
  for (const NodeState& gateway : gateways) restart_batch(client, {gateway}, "clock_synchronized");
  const Network network = client.read_network();
  for (Nodes remaining = filter_nodes(nodes, Role::access_node); !remaining.empty();) {
    remaining = client.refresh_nodes(remaining);
    if (remaining.empty()) break;  // They have retired.
    restart_batch(client, take_restart_batch(network, client.get_time(), remaining, max_busy_count),
                  "serving");
    if (!remaining.empty()) fmt::print(stderr, "{} access nodes remain\n", remaining.size());
  }
}

}  // namespace skylease::operations

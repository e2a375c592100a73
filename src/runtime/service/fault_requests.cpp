// The requests of operations/cluster_faults.hpp. One launcher resolves the selectors, and each then
// applies the fault to its own nodes.
#include "runtime/service/fault_requests.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/errors.hpp"
#include "deployment/nodes.hpp"
#include "runtime/service/service.hpp"
#include "scenario/selector.hpp"

namespace skylease::runtime {
namespace {

using Json = nlohmann::json;

/// A launcher that was paused must not start a fault whose command has already failed.
constexpr Duration max_injection_delay = 10s;

/// The targets of any other fault are resolved at its start, by every launcher alike.
bool has_fixed_targets(const FaultSpec& spec) {
  return spec.action != FaultAction::rerequest && spec.at == Time::zero() &&
         spec.disk != RestartDisk::old;
}

Json describe_targets(const Deployment& deployment, const NodeSet& nodes, bool has_host_names) {
  Json targets = Json::array();
  for (const NodeAddress node : nodes) {
    targets.push_back(
        {{"key", to_filter_key(node)},
         {"name", get_node_name(deployment.network, node)},
         {"host",
          has_host_names ? deployment.scenario.hosts[deployment.get_host_index(node)].name : ""}});
  }
  return targets;
}

NodeSet list_population_hosts(const Deployment& deployment, const SelectorList& selectors) {
  NodeSet nodes;
  for (const std::string& text : selectors) {
    const std::vector<NodeAddress> hosts = deployment.list_terminal_hosts(
        get_population_index(deployment.scenario, parse_selector(text).value().argument));
    nodes.insert(hosts.begin(), hosts.end());
  }
  return nodes;
}

NodeSet parse_targets(const Json& request) {
  NodeSet nodes;
  for (const std::uint32_t key : request.at("targets")) nodes.insert(parse_node_key(key).value());
  return nodes;
}

}  // namespace

Json describe_fault(const FaultRecord& fault) {
  return {{"start_s", to_seconds(fault.start)},
          {"end_s", fault.end == infinite_time ? Json() : Json(to_seconds(fault.end))},
          {"action", fault.action},
          {"node", fault.node_name}};
}

Json Service::resolve_fault(const Json& request) {
  const FaultSpec spec = parse_scheduled_fault(request.at("keys").get<std::string>(),
                                               deployment_.scenario, deployment_.network);
  const NodeSet targets =
      spec.action == FaultAction::rerequest ? list_population_hosts(deployment_, spec.target)
      : has_fixed_targets(spec)             ? schedule_.resolve_targets(spec, clock_.get_time())
                                : schedule_.find_candidates(spec, clock_.get_time() + spec.at);
  if (targets.empty() && spec.action != FaultAction::rerequest)
    return {{"mismatch", fmt::format("target {} matches no node", fmt::join(spec.target, ", "))}};
  if (has_fixed_targets(spec) && !spec.peer.empty() &&
      schedule_.resolve_targets({.target = spec.peer}, clock_.get_time()).empty())
    return {{"mismatch", fmt::format("peer {} matches no node", fmt::join(spec.peer, ", "))}};
  const Time now = clock_.get_time();
  return {{"time_us", now.count()},
          {"start_s", to_seconds(now + spec.at)},
          {"targets", describe_targets(deployment_, targets, setup_.host.has_value())},
          {"concerns_all_hosts", !spec.name.empty() || !has_fixed_targets(spec)}};
}

Json Service::inject_fault(const Json& request) {
  Scenario& scenario = current_deployment_.scenario;
  const FaultSpec spec =
      parse_scheduled_fault(request.at("keys").get<std::string>(), scenario, deployment_.network);
  const Time time(request.at("time_us").get<std::int64_t>());
  if (clock_.get_time() > time + max_injection_delay)
    throw std::runtime_error("the request has expired, and has no effect");
  observer_.set_step_time(time);
  NodeSet targets;
  if (has_fixed_targets(spec)) {
    targets = schedule_.inject_fault(spec, parse_targets(request), time);
  } else {
    schedule_.add_fault(spec, time);
  }
  // `fault:NAME` selectors look names up in the scenario.
  if (!spec.name.empty()) scenario.faults.emplace_back(spec).at += time;
  return list_names(filter_own_nodes(targets));
}

Json Service::resolve_heal(const Json& request) {
  NodeSet nodes = select_nodes(request);
  nodes.merge(schedule_.resolve_targets(
      {.action = FaultAction::cut, .target = request["selectors"]}, clock_.get_time()));
  return describe_targets(deployment_, nodes, setup_.host.has_value());
}

Json Service::heal_nodes(const Json& request) {
  return list_names(filter_own_nodes(schedule_.end_faults(
      parse_targets(request), [](FaultAction action) { return action != FaultAction::drain; },
      clock_.get_time())));
}

Json Service::list_faults(const Json& request) {
  const Time min_end(request.at("min_end_us").get<std::int64_t>());
  Json faults = Json::array();
  for (const FaultRecord& fault : schedule_.get_records()) {
    if (fault.end >= min_end && is_local_fault(fault)) faults.push_back(describe_fault(fault));
  }
  return faults;
}

NodeSet Service::filter_own_nodes(const NodeSet& nodes) const {
  NodeSet own_nodes;
  for (const NodeAddress node : nodes) {
    if (!setup_.host || deployment_.get_host_index(node) == setup_.host->host_index)
      own_nodes.insert(own_nodes.end(), node);
  }
  return own_nodes;
}

}  // namespace skylease::runtime

#include "scenario/host_placement.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "core/errors.hpp"

namespace skylease {

namespace {

bool takes_node(const HostSpec& host, std::span<const LayoutChange> changes, const Network& network,
                NodeAddress node) {
  if (!host.roles.empty()) return std::ranges::count(host.roles, node.role) > 0;
  bool is_taken = false;
  for (const LayoutChange& change : changes) {
    const bool precedes_node = node.role == Role::terminal_host
                                   ? change.terminal_host_count <= to_index(get_host_id(node))
                                   : change.network_revision < get_node_revision(network, node);
    if (precedes_node && change.action != LayoutAction::move && change.host == host.name)
      is_taken = std::ranges::count(change.roles, node.role) > 0;
  }
  return is_taken;
}

}  // namespace

bool has_role(const HostSpec& host, std::span<const LayoutChange> changes, Role role) {
  return std::ranges::count(host.roles, role) > 0 ||
         std::ranges::any_of(changes, [&](const LayoutChange& change) {
           return change.host == host.name && std::ranges::count(change.roles, role) > 0;
         });
}

std::vector<std::size_t> list_zone_hosts(const Scenario& scenario, const Network& network,
                                         std::optional<ZoneId> zone,
                                         const std::function<bool(const HostSpec&)>& is_eligible) {
  std::vector<std::size_t> zone_hosts;
  std::vector<std::size_t> general_hosts;
  for (std::size_t index = 0; index < scenario.hosts.size(); ++index) {
    const HostSpec& host = scenario.hosts[index];
    if (!is_eligible(host)) continue;
    if (!zone || host.zone.empty()) {
      general_hosts.push_back(index);
    } else if (host.zone == network.zones[to_index(*zone)].name) {
      zone_hosts.push_back(index);
    }
  }
  return zone_hosts.empty() ? general_hosts : zone_hosts;
}

std::size_t find_node_host(const Scenario& scenario, const Network& network, NodeAddress address) {
  if (scenario.hosts.empty()) return 0;
  if (address.role == Role::api_agent) return address.index;
  if (address.role == Role::registry) address = to_address(*network.find_placement(address));
  const ControllerReplica* const replica =
      address.role == Role::controller ? &network.controllers[address.index] : nullptr;
  if (replica && replica->addition) return replica->addition->host_index;
  std::optional<ZoneId> zone;
  if (replica) zone = replica->zone;
  if (address.role == Role::gateway) zone = network.gateways[address.index].zone;
  const std::vector<std::size_t> hosts = list_zone_hosts(
      scenario, network, zone,
      [&](const HostSpec& host) { return takes_node(host, scenario.changes, network, address); });
  if (hosts.empty()) {
    throw InputError(fmt::format("{}: no [[hosts]] entry has the role and zone of {}",
                                 scenario.name, get_node_name(network, address)));
  }
  if (address.role == Role::terminal_host)
    return hosts[(to_index(get_host_id(address)) + get_instance_index(address)) % hosts.size()];
  if (!replica) return hosts[address.index % hosts.size()];
  // This separates the replicas of a region, and also spreads the first leaders, which have rank 0.
  const std::size_t rank =
      address.index - to_index(network.get_region(replica->region).replicas.front());
  return hosts[(to_index(replica->region) + rank) % hosts.size()];
}

std::vector<std::string> list_colocation_risks(const Scenario& scenario, const Network& network,
                                               std::size_t host_index) {
  std::vector<std::string> risks;
  for (std::size_t index = 0; index < network.regions.size(); ++index) {
    const std::vector<ControllerId> replicas =
        list_latest_replicas(network, network.regions[index]);
    const std::size_t local_count = std::ranges::count_if(replicas, [&](ControllerId replica) {
      return find_node_host(scenario, network, to_address(replica)) == host_index;
    });
    if (2 * local_count < replicas.size()) continue;
    risks.push_back(
        fmt::format("host {} runs {} of the {} replicas of region {}; its loss stops the region",
                    scenario.hosts[host_index].name, local_count, replicas.size(), index));
  }
  return risks;
}

bool is_retired(const HostSpec& host, std::span<const LayoutChange> changes) {
  const auto last =
      std::ranges::find(changes.rbegin(), changes.rend(), host.name, &LayoutChange::host);
  return last != changes.rend() && last->action == LayoutAction::retire_host;
}

std::optional<std::size_t> find_named_host(const Scenario& scenario, std::string_view name) {
  const auto found = std::ranges::find(scenario.hosts, name, &HostSpec::name);
  if (found == scenario.hosts.end()) return std::nullopt;
  return found - scenario.hosts.begin();
}

}  // namespace skylease

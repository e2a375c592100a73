#include "deployment/nodes.hpp"

#include "topology/network.hpp"

namespace skylease {

std::vector<NodeAddress> list_all_nodes(const Network& network) {
  std::vector<NodeAddress> nodes;
  for (const Role role : all_roles) {
    for (std::uint32_t index = 0; index < network.get_node_count(role); ++index) {
      nodes.push_back({role, index});
    }
  }
  for (std::uint32_t index = 0; index < network.get_terminal_host_count(); ++index) {
    const auto host = to_id<TerminalHostId>(index);
    for (std::uint32_t instance = 1; instance < network.get_instance_count(host); ++instance)
      nodes.push_back(get_instance_address(host, instance));
  }
  std::ranges::sort(nodes);
  return nodes;
}

std::optional<GatewayId> find_site(const Network& network, NodeAddress address) {
  if (address.role == Role::gateway) {
    return to_id<GatewayId>(address.index);
  }
  if (const std::optional<ControllerId> placement = network.find_placement(address)) {
    return network.controllers.at(to_index(*placement)).site;
  }
  return std::nullopt;
}

std::optional<ZoneId> find_zone(const Network& network, NodeAddress address) {
  const std::optional<GatewayId> site = find_site(network, address);
  return site ? std::optional(network.gateways.at(to_index(*site)).zone) : std::nullopt;
}

}  // namespace skylease

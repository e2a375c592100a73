#pragma once

#include <vector>

#include "topology/network.hpp"

namespace skylease::customer {

/// Returns the registry's replicas that are not removed. Each mirrors a replica of region 0.
inline std::vector<NodeAddress> list_registry_members(const Network& network) {
  std::vector<NodeAddress> members;
  const std::vector<ControllerId>& replicas = network.get_registry_layout().replicas;
  for (std::uint32_t index = 0; index < replicas.size(); ++index) {
    if (!network.get_controller(replicas[index]).is_removed)
      members.push_back({Role::registry, index});
  }
  return members;
}

}  // namespace skylease::customer

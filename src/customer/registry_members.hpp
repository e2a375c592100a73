#pragma once

#include <algorithm>
#include <vector>

#include "topology/network.hpp"

namespace skylease::customer {

/// Returns by how much the timeouts of the registry's elections and of the regions' sessions are
/// longer than usual. In a large network, a needless failover stops minimums for seconds, and a
/// new session states a whole ledger.
inline Duration get_registry_timeout_extension(const Network& network) {
  constexpr std::int64_t max_small_user_count = 4'000'000;
  constexpr std::int64_t users_per_millisecond = 10'000;
  return std::clamp<Duration>(
      1ms * ((network.user_count - max_small_user_count) / users_per_millisecond), 0ms, 1s);
}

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

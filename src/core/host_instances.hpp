// A customer host can have several instances, on different machines. The one with the highest
// assignment serves, and the others are standbys. See journal/takeover.md.
#pragma once

#include "core/identifiers.hpp"

namespace skylease {

/// A registry of five members survives the loss of as many machines.
inline constexpr std::uint32_t max_standby_count = 2;
/// The node index of an instance is that of its host, plus its instance index times this.
inline constexpr std::uint32_t max_terminal_host_count = 1 << 14;

/// Rises with each takeover of a host, and names the instance. It starts at 0, with instance 0.
using Assignment = std::uint64_t;
inline constexpr Assignment assignment_stride = 10;
static_assert(max_standby_count < assignment_stride &&
              (max_standby_count + 1) * max_terminal_host_count <= 1 << 16);

constexpr Assignment make_assignment(std::uint64_t sequence, std::uint32_t instance_index) {
  return sequence * assignment_stride + instance_index;
}
constexpr std::uint32_t get_assigned_index(Assignment assignment) {
  return assignment % assignment_stride;
}

constexpr NodeAddress get_instance_address(TerminalHostId host, std::uint32_t instance_index) {
  return {Role::terminal_host, to_index(host) + instance_index * max_terminal_host_count};
}
constexpr NodeAddress get_assigned_address(TerminalHostId host, Assignment assignment) {
  return get_instance_address(host, get_assigned_index(assignment));
}
/// Requires the role `terminal_host`.
constexpr TerminalHostId get_host_id(NodeAddress instance) {
  return to_id<TerminalHostId>(instance.index % max_terminal_host_count);
}
/// Returns 0 for a node of any other role.
constexpr std::uint32_t get_instance_index(NodeAddress node) {
  return node.role == Role::terminal_host ? node.index / max_terminal_host_count : 0;
}

}  // namespace skylease

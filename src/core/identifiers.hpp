// Distinct integer types for everything that has an identity. All are dense indexes from 0.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <type_traits>

namespace skylease {

enum class UserId : std::uint32_t {};
/// Satellites come first, then ground cells, then those of both kinds that were added later.
enum class AccessNodeId : std::uint16_t {};
enum class GatewayId : std::uint16_t {};
/// One replica. Replicas of all regions share one index space.
enum class ControllerId : std::uint16_t {};
enum class TerminalHostId : std::uint16_t {};
enum class RegionId : std::uint16_t {};
enum class ZoneId : std::uint16_t {};
/// A HEALPix pixel of order 7 in the nested scheme.
enum class TileId : std::uint32_t {};

/// A Raft term of one region. 0 means none.
using Term = std::uint64_t;

template <typename Id>
  requires std::is_enum_v<Id>
constexpr std::uint32_t to_index(Id id) {
  return static_cast<std::uint32_t>(id);
}

template <typename Id>
  requires std::is_enum_v<Id>
constexpr Id to_id(std::uint64_t index) {
  return static_cast<Id>(index);
}

enum class Role : std::uint8_t {
  controller,
  access_node,
  gateway,
  terminal_host,
  registry,   ///< Node N is member N of the registry's Raft group.
  api_agent,  ///< Node N runs on machine N.
};

inline constexpr std::array all_roles = {Role::controller,    Role::access_node, Role::gateway,
                                         Role::terminal_host, Role::registry,    Role::api_agent};
inline constexpr std::size_t role_count = all_roles.size();

/// Whether the nodes of `role` are members of a Raft group.
constexpr bool is_replica(Role role) { return role == Role::controller || role == Role::registry; }

/// Names one process of the cluster.
struct NodeAddress {
  Role role = Role::controller;
  std::uint32_t index = 0;

  auto operator<=>(const NodeAddress&) const = default;
};

constexpr NodeAddress to_address(ControllerId id) { return {Role::controller, to_index(id)}; }
constexpr NodeAddress to_address(AccessNodeId id) { return {Role::access_node, to_index(id)}; }
constexpr NodeAddress to_address(GatewayId id) { return {Role::gateway, to_index(id)}; }
constexpr NodeAddress to_address(TerminalHostId id) { return {Role::terminal_host, to_index(id)}; }

}  // namespace skylease

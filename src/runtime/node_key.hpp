#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "deployment/node_set.hpp"

namespace skylease::runtime {

/// The subcommand that runs a node, by `Role`.
inline constexpr std::array<std::string_view, role_count> node_command_names = {
    "controller", "access-node", "gateway", "terminal-host", "registry", "api-agent"};

/// The inverse of `to_filter_key`.
constexpr std::optional<NodeAddress> parse_node_key(std::uint32_t key) {
  if (key >> 16 >= role_count) return std::nullopt;
  return NodeAddress{static_cast<Role>(key >> 16), key & 0xffff};
}

}  // namespace skylease::runtime

#pragma once

#include <array>

#include "runtime/network/authenticator.hpp"

namespace skylease::runtime {

inline constexpr NodeAddress controller{Role::controller, 0};
inline constexpr NodeAddress satellite{Role::access_node, 0};
inline constexpr NodeAddress gateway{Role::gateway, 0};
inline constexpr NodeAddress host{Role::terminal_host, 0};
inline constexpr NodeAddress other_host{Role::terminal_host, 1};
inline constexpr std::array test_nodes{controller, satellite, gateway, host, other_host};
inline constexpr Envelope uplink{host, satellite};
inline constexpr Envelope plan{controller, satellite, GatewayId{0}};

inline Authenticator::Options make_authentication(NodeAddress node, const Key& run_key = {1}) {
  return {node, derive_credential(run_key, node, test_nodes)};
}

}  // namespace skylease::runtime

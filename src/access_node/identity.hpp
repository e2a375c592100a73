#pragma once

#include <cstdint>

#include "core/node.hpp"
#include "topology/network.hpp"

namespace skylease::access_node {

/// One run of an access node's process, and its surroundings.
struct Identity {
  const Network& network;
  NodeContext& context;
  AccessNodeId id{};
  std::uint64_t incarnation = 0;  ///< Random and not 0.
  const LoadLimits& limits = default_load_limits;
};

}  // namespace skylease::access_node

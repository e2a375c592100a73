#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "topology/network.hpp"

namespace skylease {

/// The values are sent and stored.
enum class BottleneckKind : std::uint8_t {
  none,
  downlink,  ///< The beams of satellites.
  cell,
  feeder,
  gateway,
  uplink,  ///< The return carriers of satellites, or the power of the terminal.
};

/// What lacks the capacity for a minimum.
struct Bottleneck {
  BottleneckKind kind = BottleneckKind::none;
  Epoch epoch = 0;  ///< When it does so.
  /// Of a cell's `AccessNodeId` or of a `GatewayId`. Absent for satellites, and for all gateways
  /// together.
  std::optional<std::uint32_t> node_index;

  bool operator==(const Bottleneck&) const = default;
};

std::string_view get_bottleneck_name(BottleneckKind kind);
/// Returns nothing without a `node_index`, or if `network` does not have that node yet.
std::optional<std::string> find_bottleneck_node(const Network& network,
                                                const Bottleneck& bottleneck);

}  // namespace skylease

// The definition of backhaul: which gateways can carry an access node's traffic, and the limits on
// the way. Each limit holds for each direction separately.
//
// A satellite sees a gateway for a whole avoidance interval, or not at all. A bent pipe reaches
// only the gateways that it sees. While it sees none, all tiles avoid it: see
// topology/avoidance.hpp. Any other access node reaches every gateway in use.
#pragma once

#include <optional>
#include <vector>

#include "topology/network.hpp"

namespace skylease {

/// A gateway tracks satellites from this elevation.
inline constexpr double feeder_mask_deg = 10;

/// Returns true if `satellite` is at or above `feeder_mask_deg` at the surface position `site`.
bool is_above_feeder_mask(const Vec3& site, const Vec3& satellite);

/// Returns true if a satellite that is at `start` and `end` at the ends of the avoidance interval
/// of `epoch` sees `gateway` in it: the gateway is in use, and has it above its mask at both ends.
bool sees_gateway(const GatewaySite& gateway, Epoch epoch, const Vec3& start, const Vec3& end);
bool sees_any_gateway(const Network& network, Epoch epoch, const Vec3& start, const Vec3& end);

bool is_bent_pipe(const Network& network, AccessNodeId node);
/// Returns nothing for a cell, and for a satellite with an unlimited feeder link.
std::optional<std::uint64_t> get_feeder_bps(const Network& network, AccessNodeId node);

/// Returns the gateways that can carry the traffic of `node` in `epoch`, ascending.
std::vector<GatewayId> list_reachable_gateways(const Network& network, AccessNodeId node,
                                               Epoch epoch);

bool has_bent_pipes(const Network& network);
bool has_feeder_limits(const Network& network);
bool has_gateway_limits(const Network& network);
/// Returns true if any of the three functions above does.
bool has_backhaul_limits(const Network& network);

}  // namespace skylease

#include "operations/restart_batches.hpp"

#include <algorithm>
#include <cmath>

#include "topology/beams.hpp"

namespace skylease::operations {
namespace {

/// Bounds the CPU time that the starting processes take from the running ones.
constexpr std::size_t max_idle_count = 64;
/// Covers a tile's extent, and some seconds of a satellite's motion.
constexpr double footprint_margin_km = 100;

struct Footprint {
  Vec3 centre;
  double radius_km = 0;
};

Footprint get_footprint(const Network& network, AccessNodeId node, Time time) {
  if (!network.is_satellite(node))
    return {network.get_cell(node).position, network.get_cell(node).radius_km};
  const std::optional<SatelliteFrame> frame = compute_satellite_frame(network, node, time);
  if (!frame) return {};
  return {frame->position * (earth_radius_km / frame->radius_km),
          earth_radius_km * std::acos(frame->cos_footprint_angle) + footprint_margin_km};
}

}  // namespace

Nodes take_restart_batch(const Network& network, Time time, Nodes& access_nodes,
                         std::size_t max_busy_count) {
  std::vector<Footprint> footprints;
  Nodes batch;
  std::size_t idle_count = 0;
  // An idle node that overlaps a busy one of the batch can be the alternative of its users.
  std::ranges::stable_partition(access_nodes,
                                [](const NodeState& node) { return node.has_flag("links"); });
  for (NodeState& node : std::exchange(access_nodes, {})) {
    const Footprint added =
        get_footprint(network, to_id<AccessNodeId>(node.get_address().index), time);
    const auto overlaps_added = [&](const Footprint& other) {
      return get_surface_distance_km(added.centre, other.centre) <
             added.radius_km + other.radius_km;
    };
    const bool is_busy = node.has_flag("links");
    const bool fits =
        std::ranges::none_of(footprints, overlaps_added) &&
        (is_busy ? footprints.size() < max_busy_count : idle_count++ < max_idle_count);
    if (fits && is_busy) footprints.push_back(added);
    (fits ? batch : access_nodes).push_back(std::move(node));
  }
  return batch;
}

}  // namespace skylease::operations

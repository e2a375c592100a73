#include "topology/area_coverage.hpp"

#include <algorithm>

#include "topology/search_cap.hpp"

namespace skylease {
namespace {

constexpr Duration sample_interval = 10s;
constexpr double max_ground_track_speed_km_per_s = 8.5;
constexpr double sample_margin_km =
    max_ground_track_speed_km_per_s * to_seconds(sample_interval) / 2;
constexpr double max_approach_per_sample_km =
    max_footprint_speed_km_per_s * to_seconds(sample_interval);

}  // namespace

bool may_cover_areas(const Network& network, AccessNodeId node, Time start, Time end,
                     std::span<const UserArea> areas) {
  const bool is_satellite = network.is_satellite(node);
  const Lifetime& lifetime =
      is_satellite ? network.get_satellite(node).lifetime : network.get_cell(node).lifetime;
  if (!lifetime.overlaps_range(get_epoch(start), get_epoch(end) + 1)) return false;
  if (!is_satellite) {
    const GroundCell& cell = network.get_cell(node);
    return std::ranges::any_of(areas, [&](const UserArea& area) {
      return get_length(cell.position - area.centre) <= area.radius_km + cell.radius_km;
    });
  }
  for (Time time = start; time < end + sample_interval; time += sample_interval) {
    const std::optional<Footprint> footprint = compute_footprint(network, node, time);
    if (!footprint) continue;
    // A chord is shorter than the surface distance, so this is a lower bound.
    double gap_km = 2 * earth_radius_km;
    for (const UserArea& area : areas) {
      gap_km = std::min(gap_km, get_length(footprint->nadir - area.centre) - area.radius_km -
                                    footprint->radius_km - sample_margin_km);
    }
    if (gap_km <= 0) return true;
    time += static_cast<int>(gap_km / max_approach_per_sample_km) * sample_interval;
  }
  return false;
}

}  // namespace skylease

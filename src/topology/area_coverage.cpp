#include "topology/area_coverage.hpp"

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

bool may_cover_areas(const Network& network, AccessNodeId satellite, Time start, Time end,
                     std::span<const UserArea> areas) {
  const Lifetime& lifetime = network.get_satellite(satellite).lifetime;
  if (!lifetime.overlaps_range(get_epoch(start), get_epoch(end) + 1)) return false;
  for (Time time = start; time < end + sample_interval; time += sample_interval) {
    const std::optional<Footprint> footprint = compute_footprint(network, satellite, time);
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

#include "scenario/sky_sampler.hpp"

#include <algorithm>
#include <cmath>
#include <set>

#include "radio/antenna.hpp"
#include "topology/backhaul.hpp"

namespace skylease {
namespace {

/// Returns the `motions` that can start at most `neighbour_angle_deg` below the mask of a point
/// within `radius_km` of `centre`. Lower ones affect no penalty.
std::vector<SatelliteMotion> list_nearby_motions(const Network& network,
                                                 std::span<const SatelliteMotion> motions,
                                                 const Vec3& centre, double radius_km) {
  const double height_km =
      earth_radius_km * std::sin(to_radians(network.elevation_mask_deg - neighbour_angle_deg));
  const double squared_offset = earth_radius_km * earth_radius_km - height_km * height_km;
  std::vector<SatelliteMotion> nearby_motions;
  for (const SatelliteMotion& motion : motions) {
    const SatelliteFrame& frame = *motion.start;
    const double max_range_km =
        std::sqrt(frame.radius_km * frame.radius_km - squared_offset) - height_km + radius_km;
    const Vec3 path = frame.position - centre;
    if (dot(path, path) <= max_range_km * max_range_km) nearby_motions.push_back(motion);
  }
  return nearby_motions;
}

bool has_several_zones(const Network& network, const std::set<GatewayId>& gateways) {
  return std::ranges::any_of(gateways, [&](GatewayId gateway) {
    return network.get_gateway(gateway).zone != network.get_gateway(*gateways.begin()).zone;
  });
}

}  // namespace

SkySampler::SkySampler(const Network& network, Epoch epoch)
    : network_(network),
      epoch_(epoch),
      frames_(network, epoch),
      max_direction_change_(get_max_direction_change(frames_.get_motions())),
      has_bent_pipes_(has_bent_pipes(network)) {}

std::ptrdiff_t SkySampler::count_satellites(TileId tile) {
  select_group(get_tile_group(tile));
  const Vec3 centre = get_tile_centre(tile);
  const Penalties penalties = compute_penalties(network_, group_motions_, centre);
  return std::ranges::count_if(group_motions_, [&](const SatelliteMotion& motion) {
    return is_above_mask(*motion.start, centre) && !penalties.is_avoided(motion.satellite);
  });
}

SkySample SkySampler::sample_tile(TileId tile) {
  select_group(get_tile_group(tile));
  const Vec3 centre = get_tile_centre(tile);
  SkySample sample;
  std::set<GatewayId> gateways;
  auto usable_end = candidates_.begin();
  for (auto candidate = candidates_.begin(); candidate != candidates_.end(); ++candidate) {
    if (!is_above_mask(*candidate->start, centre)) continue;
    const AccessNodeId satellite = candidate->satellite;
    std::span<const GatewayId> reachable;
    if (has_bent_pipes_) reachable = find_reachable_gateways(satellite);
    if (reachable.empty() && is_bent_pipe(network_, satellite)) continue;
    if (sample.satellite_count == 2 && std::ranges::includes(gateways, reachable)) continue;
    if (compute_satellite_penalty_db(network_, group_motions_, max_direction_change_, centre,
                                     satellite) == avoidance_penalty_db)
      continue;
    std::iter_swap(usable_end++, candidate);
    if (sample.satellite_count < 2) ++sample.satellite_count;
    gateways.insert(reachable.begin(), reachable.end());
    if (sample.satellite_count == 2 && (!has_bent_pipes_ || has_several_zones(network_, gateways)))
      return sample;
  }
  if (gateways.size() == 1) {
    sample.only_gateway = *gateways.begin();
  } else if (!gateways.empty() && !has_several_zones(network_, gateways)) {
    sample.only_zone = network_.get_gateway(*gateways.begin()).zone;
  }
  return sample;
}

void SkySampler::select_group(std::uint32_t group) {
  if (group_ == group) return;
  const std::uint32_t sector = group / groups_per_sector;
  if (!group_ || *group_ / groups_per_sector != sector) {
    sector_motions_ =
        list_nearby_motions(network_, frames_.get_motions(), get_sector_centre(sector),
                            max_group_offset_km + max_tile_group_radius_km);
  }
  group_ = group;
  candidates_ = group_motions_ = list_nearby_motions(
      network_, sector_motions_, get_tile_group_centre(group), max_tile_group_radius_km);
}

const std::vector<GatewayId>& SkySampler::find_reachable_gateways(AccessNodeId satellite) {
  const auto [entry, is_new] = gateways_by_satellite_.try_emplace(satellite);
  if (is_new) entry->second = list_reachable_gateways(network_, satellite, epoch_);
  return entry->second;
}

}  // namespace skylease

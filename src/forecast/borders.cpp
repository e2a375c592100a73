#include "forecast/borders.hpp"

#include <algorithm>

#include "topology/backhaul.hpp"
#include "topology/beams.hpp"

namespace skylease::forecast {
namespace {

/// A region is sampled once per aligned block of 4 x 4 tiles that it has a tile in.
constexpr std::uint32_t tiles_per_block = 16;
constexpr double max_sample_distance_km = 6 * max_tile_radius_km;

double compute_max_footprint_radius_km(const Network& network, double mask_deg) {
  double altitude_km = 0;
  for (const Satellite& satellite : network.satellites) {
    altitude_km = std::max(altitude_km, get_mean_altitude_km(satellite.orbit));
  }
  const double mask = to_radians(mask_deg);
  const double footprint_angle =
      std::acos(std::cos(mask) * earth_radius_km / (earth_radius_km + altitude_km)) - mask;
  return footprint_angle * earth_radius_km;
}

/// As a fraction of the footprint's radius.
double find_max_beam_diameter(const Network& network) {
  double diameter = 0;
  for (std::size_t index = 0; index < network.satellites.size(); ++index) {
    const Payload& payload = network.get_payload(network.get_satellite_id(index));
    diameter = std::max(diameter,
                        get_beam_grid(payload.beam_columns, payload.beam_rows).get_max_diameter());
  }
  return diameter;
}

}  // namespace

BeamReach::BeamReach(const Network& network) : network_(network) { handle_network_change(); }

void BeamReach::handle_network_change() {
  const double radius_km = compute_max_footprint_radius_km(network_, network_.elevation_mask_deg);
  footprint_radius_km_ = radius_km;
  const double max_beam_diameter_km = find_max_beam_diameter(network_) * radius_km;
  reach_km_ = has_feeder_limits(network_) ? 2 * radius_km : max_beam_diameter_km;
  if (has_bent_pipes(network_) && has_gateway_limits(network_))
    reach_km_ = 2 * (radius_km + compute_max_footprint_radius_km(network_, feeder_mask_deg));
  min_dot_product_ = get_min_dot_product(reach_km_);
  max_shared_distance_km_ = reach_km_;
  for (const GroundCell& cell : network_.cells)
    max_shared_distance_km_ = std::max(max_shared_distance_km_, 2 * cell.radius_km);
  regions_.assign(network_.regions.size(), {});
}

double BeamReach::get_mean_satellites_in_view() const {
  const double footprint_angle = footprint_radius_km_ / earth_radius_km;
  return network_.satellites.size() * (1 - std::cos(footprint_angle)) / 2;
}

bool BeamReach::is_near_region(TileId tile, RegionId region) {
  regions_.resize(network_.regions.size());
  RegionIndex& index = regions_[to_index(region)];
  if (index.sampled_centres.empty()) {
    index.sampled_centres = sample_region(region);
  }
  const auto [entry, inserted] = index.is_near_by_group.try_emplace(get_tile_group(tile));
  if (inserted) {
    const Vec3 group_centre = get_tile_group_centre(entry->first);
    const double min_dot_product = get_min_dot_product(
        max_shared_distance_km_ + max_tile_group_radius_km + max_sample_distance_km);
    entry->second = std::ranges::any_of(index.sampled_centres, [&](const Vec3& centre) {
      return dot(centre, group_centre) >= min_dot_product;
    });
  }
  return entry->second;
}

std::vector<Vec3> BeamReach::sample_region(RegionId region) const {
  const std::vector<RegionRun>& runs = network_.region_runs;
  std::vector<Vec3> centres;
  for (std::size_t index = 0; index < runs.size(); ++index) {
    if (!network_.descends_from(runs[index].region, region)) {
      continue;
    }
    const std::uint32_t end_tile =
        index + 1 < runs.size() ? to_index(runs[index + 1].first_tile) : tile_count;
    for (std::uint32_t tile = to_index(runs[index].first_tile); tile < end_tile;
         tile += tiles_per_block - tile % tiles_per_block) {
      centres.push_back(get_tile_centre(to_id<TileId>(tile)));
    }
  }
  return centres;
}

}  // namespace skylease::forecast

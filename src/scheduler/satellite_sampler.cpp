#include "scheduler/satellite_sampler.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

namespace skylease::scheduler {
namespace {

constexpr std::size_t subscribers_per_satellite = 5000;

}  // namespace

SatelliteSampler::SatelliteSampler(const Network& network, RegionId region,
                                   const LoadLimits& limits, ViewCache& views)
    : limits_(limits),
      views_(views),
      region_(region),
      max_prefix_size_(
          std::max(limits.min_sampled_prefix_size,
                   network.get_region(region).subscriber_count / subscribers_per_satellite)) {}

SatelliteSampler::Sample SatelliteSampler::draw_sample(TileTable& tile) {
  const std::span<const AccessNodeId> satellites = get_prefix(tile);
  const std::size_t prefix_size = satellites.size();
  Sample sample;
  for (std::size_t index = prefix_size > sample_size ? random_.draw_index(prefix_size) : 0;
       sample.size() < std::min(sample_size, prefix_size);) {
    sample.push_back(satellites[index]);
    if (++index == prefix_size) index = 0;
  }
  return sample;
}

void SatelliteSampler::extend_prefix(TileTable& tile) const {
  TileSampling& sampling = tile.get_sampling();
  if (sampling.prefix_size >= std::min(max_prefix_size_, rank_satellites(tile).size())) return;
  ++sampling.prefix_size;
  sampling.cumulative_weights.clear();
}

std::span<const AccessNodeId> SatelliteSampler::get_prefix(TileTable& tile) const {
  TileSampling& sampling = tile.get_sampling();
  const std::span<const AccessNodeId> satellites = rank_satellites(tile);
  // The prefix shrinks with each new view, so it follows a falling load.
  if (sampling.examined_count == 0)
    sampling.prefix_size = std::max<std::size_t>(sampling.prefix_size, sample_size + 1) - 1;
  while (sampling.prefix.size() < sampling.prefix_size &&
         sampling.examined_count < satellites.size()) {
    const AccessNodeId satellite = satellites[sampling.examined_count++];
    tile.include_satellite(views_, satellite);
    if (!tile.find_passes(satellite).empty()) sampling.prefix.push_back(satellite);
  }
  sampling.prefix_size = sampling.prefix.size();
  return sampling.prefix;
}

void SatelliteSampler::accumulate_weights(TileTable& tile) {
  TileSampling& sampling = tile.get_sampling();
  std::optional<std::uint32_t> max_rank;
  if (is_sampled(tile, limits_)) {
    const std::span<const AccessNodeId> satellites = get_prefix(tile);
    if (!satellites.empty()) max_rank = get_satellite_rank(region_, satellites.back());
  }
  weights_.clear();
  std::optional<AccessNodeId> previous_node;
  for (const TilePass& pass : tile.get_passes()) {
    const bool is_eligible = std::exchange(previous_node, pass.node) != pass.node &&
                             (!max_rank || get_satellite_rank(region_, pass.node) <= *max_rank);
    weights_.push_back(is_eligible ? get_standby_weight(pass.set_offset) : 0);
  }
  weights_.insert(weights_.end(), tile.get_cells().size(),
                  get_standby_weight(fixed_cell_visible_epochs));
  const double weight_sum = std::accumulate(weights_.begin(), weights_.end(), 0.0);
  const double scale = weight_sum > 0 ? UINT16_MAX / weight_sum : 0;
  sampling.total_weight = 0;
  for (const float weight : weights_) {
    sampling.total_weight += static_cast<std::uint16_t>(weight * scale);
    sampling.cumulative_weights.push_back(sampling.total_weight);
  }
}

}  // namespace skylease::scheduler

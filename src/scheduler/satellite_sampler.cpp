#include "scheduler/satellite_sampler.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

namespace skylease::scheduler {
namespace {

/// 2^32 over the golden ratio. Neighbouring regions have close indexes, and any run of consecutive
/// multiples is evenly spaced, so their prefixes overlap as little as possible.
constexpr std::uint32_t region_rank_stride = 0x9e37'79b9;
constexpr std::size_t subscribers_per_satellite = 5000;

}  // namespace

SatelliteSampler::SatelliteSampler(const Network& network, RegionId region,
                                   const LoadLimits& limits)
    : limits_(limits),
      rank_offset_(to_index(region) * region_rank_stride),
      max_prefix_size_(
          std::max(limits.min_sampled_prefix_size,
                   network.get_region(region).subscriber_count / subscribers_per_satellite)) {}

SatelliteSampler::Sample SatelliteSampler::draw_sample(TileTable& tile) {
  const std::span<const AccessNodeId> satellites = rank_satellites(tile);
  const std::size_t prefix_size = tile.get_sampling().prefix_size;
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
  if (sampling.prefix_size >= std::min(max_prefix_size_, sampling.ranked_satellites.size())) return;
  ++sampling.prefix_size;
  sampling.cumulative_weights.clear();
}

std::uint32_t SatelliteSampler::get_rank(AccessNodeId satellite) const {
  return static_cast<std::uint32_t>(mix_bits(to_index(satellite))) + rank_offset_;
}

/// The prefix shrinks with each new view, so it follows a falling load.
std::span<const AccessNodeId> SatelliteSampler::rank_satellites(TileTable& tile) const {
  TileSampling& sampling = tile.get_sampling();
  std::vector<AccessNodeId>& satellites = sampling.ranked_satellites;
  if (!satellites.empty()) return satellites;
  for (const TilePass& pass : tile.get_passes()) {
    if (satellites.empty() || satellites.back() != pass.node) satellites.push_back(pass.node);
  }
  std::ranges::sort(satellites, {},
                    [this](AccessNodeId node) { return std::pair(get_rank(node), node); });
  sampling.prefix_size =
      std::min(std::max<std::size_t>(sampling.prefix_size, sample_size + 1) - 1, satellites.size());
  return satellites;
}

void SatelliteSampler::accumulate_weights(TileTable& tile) {
  TileSampling& sampling = tile.get_sampling();
  std::optional<std::uint32_t> max_rank;
  if (is_sampled(tile, limits_)) {
    const std::span<const AccessNodeId> satellites = rank_satellites(tile);
    max_rank = get_rank(satellites[sampling.prefix_size - 1]);
  }
  weights_.clear();
  std::optional<AccessNodeId> previous_node;
  for (const TilePass& pass : tile.get_passes()) {
    const bool is_eligible = std::exchange(previous_node, pass.node) != pass.node &&
                             (!max_rank || get_rank(pass.node) <= *max_rank);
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

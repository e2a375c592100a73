// Draws standbys, and bounds a search where many satellites are in view. See docs/scaling.md.
#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>

#include "core/load_limits.hpp"
#include "core/random.hpp"
#include "scheduler/tile_table.hpp"

namespace skylease::scheduler {

/// A ground cell never sets. It ranks like a satellite with this much of its pass left.
inline constexpr int fixed_cell_visible_epochs = 3000;

/// Returns the relative probability of an access node as a new standby. It spreads the standbys of
/// a tile over the access nodes that stay in view for long.
inline float get_standby_weight(int visible_epochs) {
  constexpr float long_view_epochs = 5000;
  const float view_fraction = static_cast<float>(visible_epochs) * (1 / long_view_epochs);
  return view_fraction * view_fraction;
}

/// Each region has its own order of preference over satellites, and each tile draws from a prefix
/// of that order, which grows with the load. A region and its terminal hosts therefore exchange
/// datagrams with only as many satellites as their traffic needs.
class SatelliteSampler {
 public:
  static constexpr std::size_t sample_size = satellite_sample_size;
  using Sample = boost::container::static_vector<AccessNodeId, sample_size>;

  SatelliteSampler(const Network& network, RegionId region, const LoadLimits& limits,
                   ViewCache& views);

  /// False if the view is small enough to be searched completely.
  static bool is_sampled(const TileTable& tile, const LoadLimits& limits) {
    return tile.is_partial() || tile.get_passes().size() > limits.max_unsampled_pass_count;
  }

  Sample draw_sample(TileTable& tile);
  /// Returns the satellites of the prefix, whose passes `tile` then has.
  std::span<const AccessNodeId> get_prefix(TileTable& tile) const;
  /// Returns a superset of the satellites in view, in the region's order of preference.
  std::span<const AccessNodeId> rank_satellites(TileTable& tile) const {
    return tile.rank_satellites(region_);
  }
  /// Adds one satellite to the prefix of a tile that has been sampled, up to a limit that follows
  /// the region's size.
  void extend_prefix(TileTable& tile) const;
  /// Draws `draw_count` times a satellite of the prefix or a nearby cell, in proportion to
  /// `get_standby_weight`. Returns the one that stays in view longest, or nothing if there is none.
  std::optional<AccessNodeId> draw_standby(TileTable& tile, int draw_count) {
    const TileSampling& sampling = tile.get_sampling();
    if (sampling.cumulative_weights.empty()) accumulate_weights(tile);
    if (sampling.total_weight == 0) return std::nullopt;
    const std::span<const TilePass> passes = tile.get_passes();
    TilePass best;
    for (int count = 0; count < draw_count; ++count) {
      const auto variate = ((random_.draw_bits() >> 32) * sampling.total_weight >> 32) + 1;
      const std::size_t index = sampling.cumulative_weights.find_lower_bound(variate);
      // Only the first draw can yield a cell, because most users of the tile are outside it.
      if (index >= passes.size() && count == 0) return tile.get_cells()[index - passes.size()];
      if (index < passes.size() && passes[index].set_offset > best.set_offset) best = passes[index];
    }
    return best.node;
  }

 private:
  void accumulate_weights(TileTable& tile);

  const LoadLimits& limits_;
  ViewCache& views_;
  RegionId region_;
  std::size_t max_prefix_size_;
  Random random_{0};
  std::vector<float> weights_;
};

}  // namespace skylease::scheduler

// What the searches of all users of one tile share.
#pragma once

#include <algorithm>
#include <limits>
#include <span>
#include <vector>

#include "scheduler/sorted_keys.hpp"
#include "scheduler/view_cache.hpp"

namespace skylease::scheduler {

/// A `BeamPass` in 12 bytes instead of 32. Offsets count epochs from the start of the view.
struct TilePass {
  float min_snr_db = 0;
  AccessNodeId node{};
  std::uint16_t set_offset = 0;
  BeamIndex beam = 0;
  std::uint8_t start_offset = 0;
  std::uint8_t end_offset = 0;
};

/// The number of satellites that a search compares where many are in view.
inline constexpr std::size_t satellite_sample_size = 12;

/// The state of `SatelliteSampler` for one tile.
struct TileSampling {
  /// The first satellites with a pass, in the region's order of preference. Empty if out of date.
  std::vector<AccessNodeId> prefix;
  /// How many of the tile's ranked satellites `prefix` was chosen from.
  std::uint32_t examined_count = 0;
  /// Of the tile's passes and then its cells, as new standbys. Empty if out of date.
  SortedKeys cumulative_weights;
  std::uint16_t total_weight = 0;
  std::uint32_t prefix_size = 0;
  /// A search has needed satellites beyond a whole sample. The planner resets this.
  bool is_exhausted = false;
  /// When the planner last marked all nearby satellites as needed.
  Epoch all_needed_epoch = std::numeric_limits<Epoch>::min();
};

/// A compact copy of the current view of one tile.
class alignas(64) TileTable {
 public:
  explicit TileTable(TileId tile) : tile_(tile) {}

  /// Makes the table that of `epoch`.
  void update_view(ViewCache& views, Epoch epoch) {
    if (!has_view(epoch)) copy_view(views.get_view(tile_, epoch));
  }
  /// The same with `ViewCache::request_view`. Returns false if the view is not computed yet.
  bool request_view(ViewCache& views, Epoch epoch);
  bool has_view(Epoch epoch) const { return epoch >= first_epoch_ && epoch <= last_epoch_; }

  /// True if `get_passes` can lack satellites of `get_nearby_satellites`.
  bool is_partial() const { return is_partial_; }
  /// Requires `is_partial`.
  std::span<const AccessNodeId> get_nearby_satellites() const { return ranked_satellites_; }
  /// Returns a superset of the satellites with a pass, in the order of preference of `region`.
  std::span<const AccessNodeId> rank_satellites(RegionId region);
  /// True if `node` can have passes that are not computed yet.
  bool omits_satellite(AccessNodeId node) const {
    return is_partial_ && find_passes(node).empty() &&
           std::ranges::count(ranked_satellites_, node) > 0 &&
           std::ranges::count(unusable_satellites_, node) == 0;
  }
  /// Computes the passes of `node` if they are omitted, which invalidates spans of passes. Later
  /// views include it until it sets.
  void include_satellite(ViewCache& views, AccessNodeId node) {
    if (omits_satellite(node)) insert_passes(views, node);
  }

  TileSampling& get_sampling() { return sampling_; }
  Epoch get_first_epoch() const { return first_epoch_; }
  /// Sorted by access node.
  std::span<const TilePass> get_passes() const { return passes_; }
  std::span<const AccessNodeId> get_cells() const { return cells_; }
  bool has_cell(AccessNodeId node) const { return std::ranges::binary_search(cells_, node); }

  std::span<const TilePass> find_passes(AccessNodeId node) const {
    const auto first = passes_.begin() + pass_nodes_.find_lower_bound(to_index(node));
    auto last = first;
    while (last != passes_.end() && last->node == node) ++last;
    return {first, last};
  }

  [[gnu::always_inline]] void prefetch_passes() const {
    constexpr std::size_t cache_line_bytes = 64;
    for (const auto bytes : {pass_nodes_.get_bytes(), std::as_bytes(get_passes())}) {
      for (std::size_t offset = 0; offset < bytes.size(); offset += cache_line_bytes) {
        __builtin_prefetch(&bytes[offset]);
      }
      if (!bytes.empty()) __builtin_prefetch(&bytes.back());
    }
  }

  /// The number of users, plus 1 for a tile of the region that has subscribers.
  std::uint32_t population = 0;

 private:
  void copy_view(const TileView& view);
  void insert_passes(ViewCache& views, AccessNodeId satellite);
  void index_passes();

  TileId tile_;
  bool is_partial_ = false;
  Epoch first_epoch_ = std::numeric_limits<Epoch>::max();
  Epoch last_epoch_ = 0;
  std::vector<TilePass> passes_;
  SortedKeys pass_nodes_;
  std::vector<AccessNodeId> cells_;
  TileSampling sampling_;
  /// For a complete view, it is empty until `rank_satellites` is called.
  std::vector<AccessNodeId> ranked_satellites_;
  /// Those for which `insert_passes` found no pass in this view.
  std::vector<AccessNodeId> unusable_satellites_;
  SatelliteSelection selection_;
};

}  // namespace skylease::scheduler

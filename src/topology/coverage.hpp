// Coverage of tiles over the next seconds. It agrees exactly with topology/beams.hpp and
// topology/avoidance.hpp.
#pragma once

#include <memory>
#include <vector>

#include "core/resources.hpp"
#include "core/time.hpp"
#include "topology/avoidance.hpp"

namespace skylease {

/// A view reaches at least this far beyond the epoch that it was requested for.
inline constexpr Epoch min_view_lookahead_epochs = 35;

/// A tile's view changes after this many epochs, at a phase that depends on the tile.
inline constexpr Epoch view_interval_epochs = 30;

/// Returns the `first_epoch` of the view of `tile` for `epoch`.
Epoch get_view_start(TileId tile, Epoch epoch);

struct BeamPass {
  /// The beam covers the tile in [start_epoch, end_epoch), clipped to the view's range.
  Epoch start_epoch = 0;
  Epoch end_epoch = 0;
  /// When the satellite sets on the tile or is next avoided: exact if before `horizon_epoch`,
  /// otherwise an estimate that is at least `horizon_epoch`.
  Epoch set_epoch = 0;
  /// A lower bound of the planned clear-sky SINR, after penalties, over [start_epoch, end_epoch).
  float min_snr_db = 0;
  AccessNodeId access_node{};
  BeamIndex beam = 0;

  bool operator==(const BeamPass&) const = default;
};

/// The coverage of one tile in [first_epoch, horizon_epoch).
struct TileView {
  Epoch first_epoch = 0;
  Epoch horizon_epoch = 0;
  /// Sorted by access node, then beam. Includes passes that start after `first_epoch`.
  std::vector<BeamPass> passes;
  /// The ground cells whose lifetime overlaps the view and whose radius may reach into the tile,
  /// ascending.
  std::vector<AccessNodeId> cells;
  /// Empty unless the view is *partial*. It is then a superset of the satellites with a pass, and
  /// `passes` has only some of them.
  std::vector<AccessNodeId> nearby_satellites;

  bool operator==(const TileView&) const = default;
};

/// Computes views on demand. Not thread-safe; `network` must outlive it.
class CoverageCache {
 public:
  explicit CoverageCache(const Network& network);
  CoverageCache(CoverageCache&&) noexcept;
  ~CoverageCache();

  /// Returns a view with `first_epoch <= epoch` and `horizon_epoch >= epoch + 35`, as a pure
  /// function of the arguments. Its cost grows with the square of the satellites in view. If more
  /// than `max_satellite_count` are near the tile, the view is partial, and has no passes.
  TileView compute_view(TileId tile, Epoch epoch, std::size_t max_satellite_count = SIZE_MAX);
  /// Returns the passes of `satellite` in the complete view, in time linear in the satellites in
  /// view.
  std::vector<BeamPass> compute_passes(TileId tile, Epoch epoch, AccessNodeId satellite);
  /// Memoizes `compute_view`. The contents are stable until a call for the same tile needs another
  /// view; the reference is valid until the tile has not been requested for 300 epochs.
  const TileView& get_view(TileId tile, Epoch epoch);

  /// Returns a superset of the access nodes that cover the tile in the avoidance interval of
  /// `epoch`: cells, then satellites, each ascending. Its cost is linear in the satellites in view.
  std::vector<AccessNodeId> find_nearby_nodes(TileId tile, Epoch epoch);

  /// Returns the entry of `compute_penalties` for one satellite, or 0. Unlike a view, this can be
  /// asked for up to 256 epochs ahead without evicting the present.
  float get_penalty_db(TileId tile, AccessNodeId satellite, Epoch epoch);

  std::size_t get_cached_tile_count() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace skylease

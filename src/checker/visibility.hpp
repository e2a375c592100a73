// Visibility by brute force: the definition of coverage, evaluated in every epoch.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "checker/run_context.hpp"

namespace skylease::checker {

/// Consecutive epochs in which one satellite beam covers a tile.
struct CoveredSpan {
  BeamIndex beam = 0;
  EpochSpan epochs;
  std::vector<double> snr_db;  ///< In clear sky, for each of `epochs`.
  double min_snr_db = 0;
};

/// Consecutive epochs in which a vehicle has one tile and one fade.
struct PathSegment {
  EpochSpan epochs;
  TileId tile{};
  Fade fade;
};

struct VehiclePath {
  std::vector<Vec3> positions;  ///< By epoch; a single entry for a fixed user.
  std::vector<PathSegment> segments;

  bool is_fixed() const { return positions.size() == 1; }
  const Vec3& get_position(Epoch epoch) const {
    return positions[is_fixed() ? 0 : epoch - segments.front().epochs.start];
  }
  /// `epoch` is an epoch of the run.
  const PathSegment& get_segment(Epoch epoch) const;
};

/// Memoizes results for consecutive, neighbouring users. Not thread-safe.
class Visibility {
 public:
  explicit Visibility(const RunContext& context) : context_(context) {}

  /// The result is valid until the next call for another vehicle.
  const VehiclePath& get_path(UserId user, const UserProfile& profile);
  /// Returns the coverage of the tile of `segment` during at least its epochs.
  const std::vector<CoveredSpan>& get_covered_spans(const PathSegment& segment,
                                                    AccessNodeId satellite);
  /// Returns a superset of the access nodes that cover any user in `tile` during the run.
  const std::vector<AccessNodeId>& get_candidates(TileId tile);

 private:
  struct Coverage {
    EpochSet known_epochs;
    std::vector<CoveredSpan> spans;
  };

  struct TileEntry {
    std::optional<EpochSet> fade_epochs;
    std::optional<std::vector<AccessNodeId>> candidates;
    std::map<AccessNodeId, Coverage> coverage;
  };

  const EpochSet& get_fade_epochs(TileId tile);
  /// Keeps only the tiles of the current path.
  void evict_other_tiles();
  void trace_fixed_path(UserId user);
  void trace_moving_path(UserId user);
  void extend_path(Epoch end_epoch, TileId tile, const Fade& fade);

  const RunContext& context_;
  std::map<TileId, TileEntry> tiles_;
  std::size_t cached_epoch_count_ = 0;  ///< Added to `tiles_` since the last eviction.
  std::optional<std::uint32_t> vehicle_;
  VehiclePath path_;
};

}  // namespace skylease::checker

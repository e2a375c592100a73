// Visibility by brute force: the definition of coverage, evaluated in every epoch.
#pragma once

#include <limits>
#include <map>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "checker/containers/overlap.hpp"
#include "checker/ground_truth/interference.hpp"
#include "checker/run_context.hpp"

namespace skylease::checker {

/// A power of two, so that its multiples are exact.
inline constexpr double snr_step_db = 0.125;

/// Consecutive epochs whose SNR in clear sky is in [`min_snr_db`, `min_snr_db` + `snr_step_db`).
struct SnrRun {
  std::uint32_t end_offset = 0;  ///< From the start of the `CoveredSpan`.
  float min_snr_db = 0;
};

/// Consecutive epochs in which one satellite beam covers a tile.
struct CoveredSpan {
  BeamIndex beam = 0;
  EpochSpan epochs;
  std::vector<SnrRun> snr_runs;
  double min_snr_db = std::numeric_limits<double>::infinity();
};

/// Consecutive epochs in which a vehicle has one tile.
struct TileSpan {
  EpochSpan epochs;
  TileId tile{};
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
  std::vector<TileSpan> tile_spans;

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
  /// `fixed_tiles` are the tiles of the fixed users to come, ascending. They only save time.
  explicit Visibility(const RunContext& context, std::vector<TileId> fixed_tiles = {})
      : context_(context), fixed_tiles_(std::move(fixed_tiles)) {}

  /// A user is blocked while its terminal host is dead. The result is valid until the next call for
  /// another vehicle or host.
  const VehiclePath& get_path(UserId user, const UserProfile& profile);
  /// Returns the coverage of the tile of `tile_span` during at least its epochs.
  const std::vector<CoveredSpan>& get_covered_spans(TileSpan tile_span, AccessNodeId satellite);
  /// Returns a superset of the access nodes that cover any user in `tile` during the run.
  const std::vector<AccessNodeId>& get_candidates(TileId tile);
  float get_penalty_db(TileId tile, AccessNodeId satellite, Epoch epoch);
  Interference& get_interference() { return interference_; }

 private:
  struct Coverage {
    EpochSet known_epochs;
    std::vector<CoveredSpan> spans;
  };

  struct TileEntry {
    std::optional<EpochSet> fade_epochs;
    std::optional<std::vector<AccessNodeId>> candidates;
    std::map<AccessNodeId, Coverage> coverage;
    std::map<Epoch, Penalties> penalties;  ///< By the start of the interval.
  };

  const EpochSet& get_fade_epochs(TileId tile);
  /// Returns `tile` and the tiles that share the computation of satellite frames with it.
  std::vector<TileId> find_tile_batch(TileId tile) const;
  /// None of `tiles` has coverage by `satellite` for any of `epochs` yet.
  void add_coverage(std::span<const TileId> tiles, AccessNodeId satellite, const EpochSet& epochs);
  /// Keeps only the tiles of the current path and their batch.
  void evict_other_tiles();
  void trace_fixed_path(UserId user);
  void trace_moving_path(UserId user);
  void block_path(const EpochSet& blocked_epochs);
  void extend_path(Epoch end_epoch, TileId tile, const Fade& fade);

  const RunContext& context_;
  std::vector<TileId> fixed_tiles_;
  std::map<TileId, TileEntry> tiles_;
  std::size_t cached_run_count_ = 0;  ///< Added to `tiles_` since the last eviction.
  std::optional<std::pair<std::uint32_t, TerminalHostId>> path_key_;  ///< Vehicle and host.
  VehiclePath path_;
  Interference interference_{context_};
};

}  // namespace skylease::checker

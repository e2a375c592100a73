#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <limits>
#include <optional>
#include <utility>
#include <vector>

#include "topology/coverage.hpp"

namespace skylease::terminal_host {

/// The clear-sky signals of satellites at the centres of tiles, from the current epoch on.
///
/// All users of a tile have the same clear-sky signal, and it changes slowly. Samples that are 32
/// epochs apart therefore bound it well enough to decide most CQIs. See journal/host-cost.md.
class TileSignals {
 public:
  /// The SNR without a covering beam, or with an avoided satellite.
  static constexpr double no_signal_db = -std::numeric_limits<double>::infinity();

  struct Query {
    TileId tile{};
    Vec3 centre;  ///< Of `tile`.
    AccessNodeId satellite{};
    BeamMask beams = 0;
    Epoch epoch = 0;
  };

  struct SnrRange {
    double min_db = no_signal_db;
    double max_db = -no_signal_db;
  };

  /// Both arguments must outlive it.
  TileSignals(const Network& network, CoverageCache& coverage);

  /// Sets the current epoch, which never decreases.
  void set_epoch(Epoch epoch);
  /// Discards all predictions. They reach further ahead than the shortest lead of a change.
  void handle_network_change();

  /// Returns the highest SNR of the `beams` that cover the tile in `epoch`, less the highest
  /// penalty until `epoch`.
  double compute_snr_db(const Query& query);
  /// Returns bounds of `compute_snr_db`, which can be infinite.
  SnrRange estimate_snr(const Query& query);
  /// Returns the `beams` that cover the tile in `epoch`, or none if it avoids the satellite then.
  BeamMask get_beams(const Query& query);
  /// True if `node` is a satellite whose position jumps in (first_epoch, last_epoch].
  bool has_orbit_update(AccessNodeId node, Epoch first_epoch, Epoch last_epoch) const;
  /// A hint that queries for `tile` and `satellite` follow.
  void prefetch_pass(TileId tile, AccessNodeId satellite) const;

 private:
  /// The two strongest beams that cover a tile at a multiple of 32 epochs.
  struct Sample {
    std::array<std::int16_t, 2> scaled_snrs{};
    std::array<BeamIndex, 2> beams{};
    std::uint8_t beam_count : 2 = 0;
    /// Bit `i`: `beams[i]` covers the tile until any adjacent sample in which it has this bit too.
    std::uint8_t interior_mask : 2 = 0;
    bool is_known : 1 = false;
    bool has_more_beams : 1 = false;
  };

  /// Of one satellite over one tile. It reaches 256 epochs ahead, like a terminal's predictions.
  struct alignas(64) Pass {
    static constexpr float unknown_db = -1;

    TileId tile = to_id<TileId>(UINT32_MAX);
    AccessNodeId satellite{};
    float tolerance_db = 0;  ///< The highest error of an interpolation between two samples.
    Epoch first_epoch = std::numeric_limits<Epoch>::min();  ///< Of the first sample.
    /// From the interval of `first_epoch` on.
    std::array<float, 5> penalties_db{unknown_db, unknown_db, unknown_db, unknown_db, unknown_db};
    std::array<Sample, 10> samples;
  };

  struct ExactSignal {
    Epoch epoch = std::numeric_limits<Epoch>::min();
    TileId tile{};
    AccessNodeId satellite{};
    BeamMask beams = 0;
    double snr_db = no_signal_db;  ///< Before penalties.
  };

  std::size_t get_set_index(TileId tile, AccessNodeId satellite) const;
  /// The pass starts with the last sample up to the current epoch, and is valid until the next
  /// call.
  Pass& get_pass(const Query& query);
  const Sample& get_sample(Pass& pass, const Vec3& centre, std::size_t index);
  float get_penalty_db(Pass& pass, Epoch epoch);
  float find_max_penalty_db(Pass& pass, Epoch last_epoch);
  /// The reference is valid until the next call.
  const std::optional<SatelliteFrame>& get_frame(AccessNodeId satellite, Epoch epoch);

  const Network& network_;
  CoverageCache& coverage_;
  Epoch epoch_ = 0;
  Epoch last_update_epoch_ = std::numeric_limits<Epoch>::min();  ///< Of any satellite's orbit.
  boost::unordered_flat_map<std::pair<AccessNodeId, Epoch>, std::optional<SatelliteFrame>> frames_;
  /// A cache with sets of two entries. It grows while it evicts passes that are in use.
  std::vector<Pass> passes_;
  std::size_t eviction_count_ = 0;  ///< Of such passes, since the last sample's epoch.
  /// A direct-mapped cache. In a larger one, loading an entry costs as much as computing it.
  std::array<ExactSignal, 256> exact_signals_;
};

}  // namespace skylease::terminal_host

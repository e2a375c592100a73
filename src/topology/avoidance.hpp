// The definition of penalties and avoidance. Both hold for a tile, a satellite and a whole
// interval. A penalty lowers the planned SINR by what neighbouring satellites could cost beyond
// their allowance. If they could cost too much, the satellite is near the geostationary arc, or it
// is a bent pipe that sees no gateway, the tile avoids it. It then does not cover the tile, so an
// in-line event is a predictable setting and rise.
#pragma once

#include <algorithm>
#include <limits>
#include <span>
#include <vector>

#include "topology/beams.hpp"

namespace skylease {

/// A power of two. Intervals start at its multiples.
inline constexpr Epoch avoidance_interval_epochs = 64;

/// Returns the first epoch of the interval that contains `epoch`.
constexpr Epoch get_interval_start(Epoch epoch) { return epoch & ~(avoidance_interval_epochs - 1); }

/// Returns true if the lifetime of `satellite` overlaps the interval that contains `epoch`.
inline bool is_in_service(const Network& network, AccessNodeId satellite, Epoch epoch) {
  const Epoch start_epoch = get_interval_start(epoch);
  return network.get_satellite(satellite).lifetime.overlaps_range(
      start_epoch, start_epoch + avoidance_interval_epochs);
}

/// A satellite's frames at the start of one interval and of the next.
struct SatelliteMotion {
  AccessNodeId satellite{};
  const SatelliteFrame* start = nullptr;
  const SatelliteFrame* end = nullptr;
};

inline constexpr float avoidance_penalty_db = std::numeric_limits<float>::infinity();

/// Of one tile in one interval.
struct Penalties {
  struct Entry {
    AccessNodeId satellite{};
    float penalty_db = 0;
  };

  float get_penalty_db(AccessNodeId satellite) const {
    const auto entry = std::ranges::lower_bound(entries, satellite, {}, &Entry::satellite);
    return entry != entries.end() && entry->satellite == satellite ? entry->penalty_db : 0;
  }
  bool is_avoided(AccessNodeId satellite) const {
    return get_penalty_db(satellite) == avoidance_penalty_db;
  }

  std::vector<Entry> entries;  ///< The positive penalties, by ascending satellite.
};

/// For the tile at `point`. `motions` include the satellites from `neighbour_angle_deg` below the
/// mask. Lower ones have no effect.
Penalties compute_penalties(const Network& network, std::span<const SatelliteMotion> motions,
                            const Vec3& point);

/// Returns an upper bound of the chord by which the direction to a satellite of `motions` changes
/// during the interval, from any point of the Earth's surface.
double get_max_direction_change(std::span<const SatelliteMotion> motions);

/// Equals `compute_penalties(network, motions, point).get_penalty_db(satellite)`, in time linear in
/// `motions`. They are ascending, and have `max_direction_change`.
float compute_satellite_penalty_db(const Network& network, std::span<const SatelliteMotion> motions,
                                   double max_direction_change, const Vec3& point,
                                   AccessNodeId satellite);

/// Returns true if a satellite, seen from `point`, comes within `avoidance_deg` of the
/// geostationary arc between two frames that are at most one interval apart.
bool is_near_arc(const SatelliteFrame& start, const SatelliteFrame& end, const Vec3& point,
                 double avoidance_deg);

/// The motions of a set of satellites in one interval, without those that are not in service or
/// whose propagation fails.
class IntervalFrames {
 public:
  /// For the interval that contains `epoch`. `satellites` are ascending.
  IntervalFrames(const Network& network, Epoch epoch, std::span<const AccessNodeId> satellites);
  /// For all satellites.
  IntervalFrames(const Network& network, Epoch epoch);
  IntervalFrames(IntervalFrames&&) = default;
  IntervalFrames& operator=(IntervalFrames&&) = default;

  std::span<const SatelliteMotion> get_motions() const { return motions_; }
  Penalties compute_penalties(const Vec3& point) const {
    return skylease::compute_penalties(*network_, motions_, point);
  }

 private:
  const Network* network_;
  std::vector<SatelliteFrame> frames_;
  std::vector<SatelliteMotion> motions_;  ///< They point into `frames_`.
};

}  // namespace skylease

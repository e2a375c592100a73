#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "checker/containers/epoch_vector.hpp"
#include "topology/avoidance.hpp"
#include "topology/network.hpp"

namespace skylease::checker {

/// The frame of every satellite in every epoch of a run. Frames are computed on use, and cached up
/// to a limit that does not depend on the length of the run. Thread-safe.
class Ephemeris {
 public:
  using Frames = EpochVector<std::optional<SatelliteFrame>>;
  using Points = std::span<const Vec3>;

  Ephemeris(const Network& network, EpochSpan epochs);

  /// True if the run is so short that no frame is computed twice.
  bool caches_all_frames() const;
  /// Calls `visit` for segments of the satellite's track, in order, that include every one of
  /// `epochs` in which it is above the mask at any of `points`.
  void visit_nearby_frames(AccessNodeId satellite, Points points, EpochSpan epochs,
                           const std::function<void(const Frames&)>& visit) const;
  /// Returns a superset of the satellites that rise on `tile` during the run, ascending.
  const std::vector<AccessNodeId>& get_candidate_satellites(TileId tile) const;
  /// Returns all satellites in the avoidance interval that contains `epoch`.
  std::shared_ptr<const IntervalFrames> get_interval_frames(Epoch epoch) const;
  /// Calls `visit` for the satellites above the horizon of `point` in `epoch`, ascending.
  void visit_frames_above_horizon(
      const Vec3& point, Epoch epoch,
      const std::function<void(AccessNodeId, const SatelliteFrame&)>& visit) const;
  /// Returns true if any satellite gets new elements or retires in one of `epochs`.
  bool has_orbit_update(EpochSpan epochs) const {
    return !epochs.is_empty() && update_epochs_.overlaps_span(epochs);
  }

 private:
  /// Tells from one frame whether a satellite can rise during `epochs`.
  struct Probe {
    Probe(const Network& network, AccessNodeId satellite, EpochSpan epochs);
    bool may_rise_on(Points points) const;

    EpochSpan epochs;
    std::optional<SatelliteFrame> middle_frame;
  };

  struct Track {
    std::vector<Probe> probes;
    mutable std::mutex mutex;
    mutable std::map<Epoch, std::shared_ptr<const Frames>> cached_segments;
  };

  /// Returns the segments in which `satellite` can be above the mask, at most `max_count`.
  std::vector<EpochSpan> find_nearby_segments(AccessNodeId satellite, Points points,
                                              EpochSpan epochs, std::size_t max_count) const;
  std::shared_ptr<const Frames> get_frames(AccessNodeId satellite, EpochSpan segment) const;
  std::vector<AccessNodeId> find_candidate_satellites(Points points) const;

  const Network& network_;
  EpochSpan epochs_;
  std::vector<Track> tracks_;
  EpochSet update_epochs_;
  mutable std::mutex intervals_mutex_;
  mutable std::map<Epoch, std::shared_ptr<const IntervalFrames>> intervals_;
  mutable std::atomic<std::size_t> cached_segment_count_ = 0;
  mutable std::mutex candidates_mutex_;
  mutable std::map<TileId, std::vector<AccessNodeId>> candidates_;
};

}  // namespace skylease::checker

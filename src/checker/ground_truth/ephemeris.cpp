#include "checker/ground_truth/ephemeris.hpp"

#include <algorithm>
#include <array>

namespace skylease::checker {
namespace {

constexpr Epoch segment_epochs = 64;
/// Twice the escape velocity: each of the two terms of the clearance changes more slowly than that
/// velocity times the Earth's radius.
constexpr double max_approach_km_per_s = 2 * 11.2;
/// An orbit deviates from its chord over one avoidance interval by less than this.
constexpr double max_height_overshoot_km = 1;
constexpr Epoch max_probes_per_satellite = 64;
/// Holds every frame of a run of 150 s. In a longer run, further segments are computed on each use.
constexpr std::size_t max_cached_segments_per_satellite = 24;
/// 2 hours of 1,200 satellites, in 300 MiB. Further intervals are computed on each use.
constexpr std::size_t max_cached_motion_count = 1'350'000;

}  // namespace

Ephemeris::Probe::Probe(const Network& network, AccessNodeId satellite, EpochSpan epochs)
    : epochs(epochs),
      middle_frame(compute_satellite_frame(
          network, satellite, get_epoch_start(epochs.start + epochs.get_length() / 2))) {}

bool Ephemeris::Probe::may_rise_on(Points points) const {
  constexpr double margin_per_epoch =
      max_approach_km_per_s * earth_radius_km * to_seconds(epoch_duration) / 2;
  const double min_clearance = -margin_per_epoch * static_cast<double>(epochs.get_length());
  return !middle_frame || std::ranges::any_of(points, [&](const Vec3& point) {
    return get_mask_clearance(*middle_frame, point) >= min_clearance;
  });
}

Ephemeris::Ephemeris(const Network& network, EpochSpan epochs)
    : network_(network), epochs_(epochs), tracks_(network.satellites.size()) {
  const Epoch probe_epochs =
      (epochs.get_length() / segment_epochs / max_probes_per_satellite + 1) * segment_epochs;
  for (std::size_t index = 0; index < tracks_.size(); ++index) {
    const Epoch end_epoch = network.satellites[index].lifetime.end_epoch;
    update_epochs_.add_span({end_epoch, end_epoch + 1});
    for (const OrbitUpdate& update : network.satellites[index].updates)
      update_epochs_.add_span({update.first_epoch, update.first_epoch + 1});
    for (Epoch start = epochs.start; start < epochs.end; start += probe_epochs) {
      if (!network.satellites[index].lifetime.overlaps_range(start, start + probe_epochs)) continue;
      tracks_[index].probes.emplace_back(network, network.get_satellite_id(index),
                                         epochs.clip_to({start, start + probe_epochs}));
    }
  }
}

bool Ephemeris::caches_all_frames() const {
  return epochs_.get_length() <= Epoch{max_cached_segments_per_satellite} * segment_epochs;
}

std::vector<EpochSpan> Ephemeris::find_nearby_segments(AccessNodeId satellite, Points points,
                                                       EpochSpan epochs,
                                                       std::size_t max_count) const {
  std::vector<EpochSpan> segments;
  for (const Probe& probe : tracks_[network_.get_satellite_index(satellite)].probes) {
    if (probe.epochs.clip_to(epochs).is_empty() || !probe.may_rise_on(points)) continue;
    for (Epoch start = probe.epochs.start; start < probe.epochs.end; start += segment_epochs) {
      const EpochSpan segment = probe.epochs.clip_to({start, start + segment_epochs});
      if (segment.clip_to(epochs).is_empty()) continue;
      if (segment != probe.epochs && !Probe(network_, satellite, segment).may_rise_on(points))
        continue;
      segments.push_back(segment);
      if (segments.size() == max_count) return segments;
    }
  }
  return segments;
}

std::shared_ptr<const Ephemeris::Frames> Ephemeris::get_frames(AccessNodeId satellite,
                                                               EpochSpan segment) const {
  const Track& track = tracks_[network_.get_satellite_index(satellite)];
  std::unique_lock lock(track.mutex);
  const auto cached = track.cached_segments.find(segment.start);
  if (cached != track.cached_segments.end()) return cached->second;
  lock.unlock();
  const auto frames = std::make_shared<Frames>(segment);
  for (Epoch epoch = segment.start; epoch < segment.end; ++epoch) {
    (*frames)[epoch] = compute_satellite_frame(network_, satellite, get_epoch_start(epoch));
  }
  if (cached_segment_count_ < max_cached_segments_per_satellite * tracks_.size()) {
    lock.lock();
    cached_segment_count_ += track.cached_segments.try_emplace(segment.start, frames).second;
  }
  return frames;
}

void Ephemeris::visit_nearby_frames(AccessNodeId satellite, Points points, EpochSpan epochs,
                                    const std::function<void(const Frames&)>& visit) const {
  for (const EpochSpan segment : find_nearby_segments(satellite, points, epochs, SIZE_MAX)) {
    visit(*get_frames(satellite, segment));
  }
}

const std::vector<AccessNodeId>& Ephemeris::get_candidate_satellites(TileId tile) const {
  std::unique_lock lock(candidates_mutex_);
  if (const auto found = candidates_.find(tile); found != candidates_.end()) return found->second;
  lock.unlock();
  std::vector<AccessNodeId> satellites =
      find_candidate_satellites(std::array{get_tile_centre(tile)});
  lock.lock();
  return candidates_.try_emplace(tile, std::move(satellites)).first->second;
}

std::shared_ptr<const IntervalFrames> Ephemeris::get_interval_frames(Epoch epoch) const {
  const Epoch start_epoch = get_interval_start(epoch);
  std::unique_lock lock(intervals_mutex_);
  if (const auto found = intervals_.find(start_epoch); found != intervals_.end())
    return found->second;
  lock.unlock();
  const auto frames = std::make_shared<IntervalFrames>(network_, start_epoch);
  lock.lock();
  if (intervals_.size() * tracks_.size() < max_cached_motion_count)
    intervals_.try_emplace(start_epoch, frames);
  return frames;
}

void Ephemeris::visit_frames_above_horizon(
    const Vec3& point, Epoch epoch,
    const std::function<void(AccessNodeId, const SatelliteFrame&)>& visit) const {
  const auto get_height_km = [up = normalize(point)](const SatelliteFrame& frame) {
    return dot(frame.position, up) - earth_radius_km;
  };
  const bool starts_interval = epoch == get_interval_start(epoch);
  const std::shared_ptr<const IntervalFrames> interval = get_interval_frames(epoch);
  for (const auto& [satellite, start, end] : interval->get_motions()) {
    if (starts_interval) {
      if (get_height_km(*start) >= 0) visit(satellite, *start);
    } else if (std::max(get_height_km(*start), get_height_km(*end)) > -max_height_overshoot_km) {
      const auto frame = compute_orbit_frame(network_, satellite, get_epoch_start(epoch));
      if (frame && get_height_km(*frame) >= 0) visit(satellite, *frame);
    }
  }
}

std::vector<AccessNodeId> Ephemeris::find_candidate_satellites(Points points) const {
  std::vector<AccessNodeId> satellites;
  for (std::size_t index = 0; index < tracks_.size(); ++index) {
    const AccessNodeId satellite = network_.get_satellite_id(index);
    if (!find_nearby_segments(satellite, points, epochs_, 1).empty())
      satellites.push_back(satellite);
  }
  return satellites;
}

}  // namespace skylease::checker

#include "forecast/later_orbits.hpp"

#include "topology/beams.hpp"

namespace skylease::forecast {
namespace {

/// 16 MB, or about 400 tile groups under 1,200 satellites.
constexpr std::size_t max_candidate_count = 4'000'000;

std::array<float, 3> to_floats(const Vec3& point) {
  return {static_cast<float>(point.x), static_cast<float>(point.y), static_cast<float>(point.z)};
}

}  // namespace

void LaterOrbits::set_range(Epoch start_epoch, Epoch end_epoch, Epoch interval_epochs) {
  start_epoch_ = start_epoch;
  end_epoch_ = std::max(start_epoch, end_epoch);
  interval_epochs_ = interval_epochs;
  const Epoch arc_count =
      (end_epoch_ - start_epoch + 2 * interval_epochs - 1) / (2 * interval_epochs);
  sample_count_ = arc_count > 0 ? 2 * arc_count + 1 : 0;
  while (!samples_.empty() && samples_.front().epoch != start_epoch) samples_.pop_front();
  samples_.resize(std::min(samples_.size(), sample_count_));
  candidates_by_group_.clear();
  candidate_count_ = 0;
  ++revision_;
}

void LaterOrbits::add_sample() {
  const Epoch epoch = start_epoch_ + std::ssize(samples_) * interval_epochs_;
  Sample& sample = samples_.emplace_back(Sample{epoch});
  sample.footprints.resize(network_.satellites.size());
  double max_radius_km = 0;
  double min_cosine = 1;
  for (std::size_t index = 0; index < sample.footprints.size(); ++index) {
    const auto frame =
        compute_orbit_frame(network_, network_.get_satellite_id(index), get_epoch_start(epoch));
    if (!frame) continue;
    const auto [x_km, y_km, z_km] = to_floats(frame->position);
    sample.footprints[index] = {x_km, y_km, z_km,
                                static_cast<float>(-get_mask_clearance(*frame, Vec3{}))};
    max_radius_km = std::max(max_radius_km, frame->radius_km);
    min_cosine = std::min(min_cosine, frame->cos_footprint_angle);
  }
  const double group_angle = max_tile_group_radius_km / earth_radius_km;
  sample.group_margin = max_radius_km * earth_radius_km *
                        (min_cosine - std::cos(std::acos(min_cosine) + group_angle));
}

const LaterOrbits::Candidates& LaterOrbits::find_candidates(std::uint32_t group) const {
  if (const auto cached = candidates_by_group_.find(group); cached != candidates_by_group_.end())
    return cached->second;
  if (candidate_count_ > max_candidate_count) {
    candidates_by_group_.clear();
    candidate_count_ = 0;
  }
  Candidates& candidates = candidates_by_group_[group];
  const std::array<float, 3> centre = to_floats(get_tile_group_centre(group));
  for (std::size_t index = 1; index < samples_.size(); index += 2) {
    const Sample& first = samples_[index - 1];
    const Sample& middle = samples_[index];
    const Sample& last = samples_[index + 1];
    const double margin = std::max({first.group_margin, middle.group_margin, last.group_margin});
    std::vector<std::uint32_t>& indexes = candidates.emplace_back();
    for (std::uint32_t satellite = 0; satellite < middle.footprints.size(); ++satellite) {
      if (get_max_clearance({first.footprints[satellite].get_clearance(centre),
                             middle.footprints[satellite].get_clearance(centre),
                             last.footprints[satellite].get_clearance(centre)}) >= -margin &&
          first.footprints[satellite].is_valid() && middle.footprints[satellite].is_valid() &&
          last.footprints[satellite].is_valid())
        indexes.push_back(satellite);
    }
    candidate_count_ += indexes.size();
  }
  return candidates;
}

PassSchedule LaterOrbits::find_passes(const Vec3& point) const {
  const Candidates& candidates = find_candidates(get_tile_group(get_tile(point)));
  const std::array<float, 3> position = to_floats(point);
  std::vector<Pass> passes;
  for (std::size_t arc_index = 0; arc_index < candidates.size(); ++arc_index) {
    const Sample& first = samples_[2 * arc_index];
    const Sample& middle = samples_[2 * arc_index + 1];
    const Sample& last = samples_[2 * arc_index + 2];
    for (const std::uint32_t satellite : candidates[arc_index]) {
      const auto pass = find_pass(network_, satellite, {middle.epoch, interval_epochs_},
                                  {first.footprints[satellite].get_clearance(position),
                                   middle.footprints[satellite].get_clearance(position),
                                   last.footprints[satellite].get_clearance(position)});
      if (pass) passes.push_back(*pass);
    }
  }
  return {std::move(passes), start_epoch_, end_epoch_};
}

}  // namespace skylease::forecast

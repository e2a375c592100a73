#include "topology/avoidance_estimator.hpp"

#include <boost/container/small_vector.hpp>

#include "core/work.hpp"
#include "topology/closest_approach.hpp"

namespace skylease::topology {
namespace {

/// An interval is examined exactly if another satellite passes within this angle...
constexpr double in_line_angle_deg = 2.2;
/// ...with the interference of those within this one.
constexpr double encounter_angle_deg = 3;
/// Two satellites on opposite courses approach each other by less than this in one interval.
constexpr double max_approach_km = 16 * to_seconds(avoidance_interval_epochs * epoch_duration);
/// The distance tests of `find_encounters` that cost one `Work::satellite_test`.
constexpr std::size_t distance_tests_per_work_unit = 16;

Vec3 to_vector(const std::array<float, 3>& position) {
  return {position[0], position[1], position[2]};
}

}  // namespace

Epoch AvoidanceEstimator::estimate_end_epoch(TileId tile, AccessNodeId satellite, Epoch first_epoch,
                                             Epoch set_epoch) {
  if (!network_.has_interference()) return set_epoch;
  evict_before(first_epoch - 2 * avoidance_interval_epochs);
  Search& search = searches_[{tile, satellite}];
  if (first_epoch < search.first_epoch || first_epoch > search.next_epoch)
    search = {first_epoch, first_epoch};
  const Epoch end_epoch = std::min(set_epoch, first_epoch + lookahead_epochs);
  if (!search.has_event && search.next_epoch < end_epoch) {
    const Vec3 centre = get_tile_centre(tile);
    while (search.next_epoch < end_epoch &&
           !(search.has_event = is_avoided(satellite, centre, search.next_epoch))) {
      search.next_epoch += avoidance_interval_epochs;
    }
  }
  return search.has_event ? std::min(search.next_epoch, set_epoch) : (end_epoch + set_epoch) / 2;
}

void AvoidanceEstimator::evict_before(Epoch epoch) {
  if (intervals_.empty() || intervals_.begin()->first >= epoch) return;
  intervals_.erase(intervals_.begin(), intervals_.lower_bound(epoch));
  boost::unordered::erase_if(searches_,
                             [&](const auto& entry) { return entry.second.next_epoch < epoch; });
}

AvoidanceEstimator::Interval& AvoidanceEstimator::get_interval(Epoch start_epoch) {
  Interval& interval = intervals_[start_epoch];
  interval.start_positions.reserve(network_.satellites.size());
  while (interval.start_positions.size() < network_.satellites.size()) {
    const auto frame = compute_satellite_frame(
        network_, network_.get_satellite_id(interval.start_positions.size()),
        get_epoch_start(start_epoch));
    const Vec3 position = frame ? frame->position : Vec3{};
    interval.start_positions.push_back({static_cast<float>(position.x),
                                        static_cast<float>(position.y),
                                        static_cast<float>(position.z)});
  }
  return interval;
}

// Every line of sight through the satellite lies in a double cone around its vertical.
std::vector<std::uint16_t> AvoidanceEstimator::find_encounters(
    std::size_t satellite_index, const Interval& interval, const Interval& next_interval) const {
  const Vec3 start = to_vector(interval.start_positions[satellite_index]);
  const Vec3 end = to_vector(next_interval.start_positions[satellite_index]);
  if (start == Vec3{} || end == Vec3{}) return {};
  const double radius_km = get_length(start);
  const Vec3 up = start * (1 / radius_km);
  const double mask = to_radians(network_.elevation_mask_deg);
  const double sin_nadir = earth_radius_km * std::cos(mask) / radius_km;
  const double cos_nadir = std::sqrt(1 - sin_nadir * sin_nadir);
  const double cone_slope = sin_nadir / cos_nadir;
  const double max_range_km = radius_km * cos_nadir - earth_radius_km * std::sin(mask);
  const double margin_km = to_radians(encounter_angle_deg) * max_range_km / cos_nadir;

  charge_work(Work::satellite_test, interval.start_positions.size() / distance_tests_per_work_unit);
  std::vector<std::uint16_t> indexes;
  for (std::size_t index = 0; index < interval.start_positions.size(); ++index) {
    const Vec3 offset = to_vector(interval.start_positions[index]) - start;
    const double height_km = dot(offset, up);
    const double reach_km = std::abs(height_km) * cone_slope + margin_km;
    const double squared_distance = dot(offset, offset) - height_km * height_km;
    if (squared_distance > (reach_km + max_approach_km) * (reach_km + max_approach_km) ||
        height_km < earth_radius_km - radius_km || index == satellite_index) {
      continue;
    }
    const Vec3 other_end = to_vector(next_interval.start_positions[index]);
    const Vec3 end_offset = other_end - end;
    if (other_end != Vec3{} && get_min_length(offset - up * height_km,
                                              end_offset - up * dot(end_offset, up)) <= reach_km) {
      indexes.push_back(static_cast<std::uint16_t>(index));
    }
  }
  return indexes;
}

bool AvoidanceEstimator::is_avoided(AccessNodeId satellite, const Vec3& point, Epoch start_epoch) {
  Interval& interval = get_interval(start_epoch);
  const Interval& next_interval = get_interval(start_epoch + avoidance_interval_epochs);
  const std::size_t satellite_index = network_.get_satellite_index(satellite);
  const auto [entry, is_new] = interval.encounters.try_emplace(satellite);
  if (is_new) entry->second = find_encounters(satellite_index, interval, next_interval);
  charge_work(Work::satellite_test, 2 + entry->second.size());
  if (entry->second.empty()) return false;
  const auto get_direction = [&](const Interval& instant, std::size_t index) {
    return normalize(to_vector(instant.start_positions[index]) - point);
  };
  const Vec3 start = get_direction(interval, satellite_index);
  const Vec3 end = get_direction(next_interval, satellite_index);
  boost::container::small_vector<AccessNodeId, 16> satellites{satellite};
  bool is_in_line = false;
  for (const std::size_t index : entry->second) {
    const double separation_deg = to_degrees(get_min_length(
        get_direction(interval, index) - start, get_direction(next_interval, index) - end));
    is_in_line |= separation_deg < in_line_angle_deg;
    if (separation_deg < encounter_angle_deg)
      satellites.push_back(network_.get_satellite_id(index));
  }
  if (!is_in_line) return false;
  std::ranges::sort(satellites);
  const IntervalFrames frames(network_, start_epoch, {satellites.data(), satellites.size()});
  return compute_satellite_penalty_db(network_, frames.get_motions(),
                                      get_max_direction_change(frames.get_motions()), point,
                                      satellite) == avoidance_penalty_db;
}

}  // namespace skylease::topology

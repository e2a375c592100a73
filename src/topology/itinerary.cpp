#include "topology/itinerary.hpp"

#include <algorithm>

namespace skylease {
namespace {

/// `list_visits` can miss the corner of a tile that is narrower than this.
constexpr double visit_step_km = 10;
/// Covers the rounding of positions.
constexpr double position_error_km = 0.001;

Vec3 to_surface(const Vec3& position) { return normalize(position) * earth_radius_km; }

Vec3 interpolate_chord(const Vec3& start, const Vec3& end, double fraction) {
  return start + (end - start) * fraction;
}

Vec3 interpolate_arc(const Vec3& start, const Vec3& end, double fraction) {
  const double angle_rad = get_surface_distance_km(start, end) / earth_radius_km;
  if (angle_rad == 0) return start;
  return to_surface(start * std::sin((1 - fraction) * angle_rad) +
                    end * std::sin(fraction * angle_rad));
}

double get_fraction(const Waypoint& start, const Waypoint& end, Epoch epoch) {
  return std::clamp(1.0 * (epoch - start.epoch) / (end.epoch - start.epoch), 0.0, 1.0);
}

/// Returns the fraction at which the line through `start` and `end` is nearest to `target`.
double project_point(const Vec3& start, const Vec3& end, const Vec3& target) {
  const Vec3 chord = end - start;
  return dot(chord, chord) > 0 ? dot(target - start, chord) / dot(chord, chord) : 0;
}

/// `range` starts no earlier than the ranges from `first_index` on.
void merge_range(EpochRange range, std::vector<EpochRange>& ranges, std::size_t first_index = 0) {
  if (ranges.size() > first_index && range.start <= ranges.back().end) {
    ranges.back().end = std::max(ranges.back().end, range.end);
  } else {
    ranges.push_back(range);
  }
}

/// Returns the tiles that overlap the disc, with duplicates.
std::vector<TileId> list_disc_tiles(const Vec3& centre, double radius_km) {
  std::vector<TileId> tiles;
  if (radius_km > visit_step_km) tiles = find_tiles_within(centre, radius_km);
  tiles.push_back(get_tile(centre));
  if (radius_km == 0) return tiles;
  const Vec3 east = to_surface(
      cross(centre, std::abs(centre.z) < earth_radius_km / 2 ? Vec3{0, 0, 1} : Vec3{1, 0, 0}));
  const Vec3 north = to_surface(cross(centre, east));
  const int point_count = 8 + static_cast<int>(2 * std::numbers::pi * radius_km / visit_step_km);
  const double offset = std::tan(radius_km / earth_radius_km);
  for (int index = 0; index < point_count; ++index) {
    const double angle_rad = 2 * std::numbers::pi * index / point_count;
    tiles.push_back(
        get_tile(centre + (east * std::cos(angle_rad) + north * std::sin(angle_rad)) * offset));
  }
  return tiles;
}

}  // namespace

Itinerary::Itinerary(std::span<const Waypoint> waypoints, double radius_km, Epoch delay_epochs)
    : waypoints_{waypoints.front()}, radius_km_(radius_km), delay_epochs_(delay_epochs) {
  for (const Waypoint& end : waypoints.subspan(1)) {
    const Waypoint start = waypoints_.back();
    const Epoch duration = end.epoch - start.epoch;
    const Epoch leg_count = std::min(
        duration,
        1 + static_cast<Epoch>(get_surface_distance_km(start.position, end.position) / max_leg_km));
    for (Epoch index = 1; index < leg_count; ++index) {
      const Epoch epoch = start.epoch + duration * index / leg_count;
      waypoints_.push_back(
          {epoch, interpolate_arc(start.position, end.position, get_fraction(start, end, epoch))});
    }
    waypoints_.push_back(end);
  }
}

Vec3 Itinerary::get_position(Epoch epoch) const {
  const auto end = std::ranges::upper_bound(waypoints_.begin() + 1, waypoints_.end() - 1, epoch, {},
                                            &Waypoint::epoch);
  return to_surface(
      interpolate_chord(end[-1].position, end->position, get_fraction(end[-1], *end, epoch)));
}

Vec3 Itinerary::find_nearest_position(const Vec3& target, Epoch epoch) const {
  Vec3 nearest = get_position(epoch);
  for (auto end = std::ranges::upper_bound(waypoints_.begin() + 1, waypoints_.end(),
                                           epoch - delay_epochs_, {}, &Waypoint::epoch);
       end != waypoints_.end() && end[-1].epoch < epoch + delay_epochs_; ++end) {
    const Waypoint& start = end[-1];
    const double fraction = std::clamp(project_point(start.position, end->position, target),
                                       get_fraction(start, *end, epoch - delay_epochs_),
                                       get_fraction(start, *end, epoch + delay_epochs_));
    const Vec3 position = to_surface(interpolate_chord(start.position, end->position, fraction));
    if (dot(position, target) > dot(nearest, target)) nearest = position;
  }
  const double distance_km = get_length(target - nearest);
  return distance_km <= radius_km_
             ? target
             : to_surface(interpolate_chord(nearest, target, radius_km_ / distance_km));
}

bool Itinerary::contains(const Vec3& position, Epoch epoch, double margin_km) const {
  return get_epochs().contains(epoch) && get_length(find_nearest_position(position, epoch) -
                                                    position) <= margin_km + position_error_km;
}

void Itinerary::append_ranges_near(const Vec3& target, double distance_km,
                                   std::vector<EpochRange>& ranges) const {
  const std::size_t first_index = ranges.size();
  const double limit_km = distance_km + radius_km_;
  const double skipped_km = limit_km + 2 * max_leg_km;
  for (auto end = waypoints_.begin() + 1; end != waypoints_.end(); ++end) {
    const Waypoint& start = end[-1];
    if (const Vec3 gap = start.position - target; dot(gap, gap) > skipped_km * skipped_km) continue;
    const double middle = project_point(start.position, end->position, target);
    const Vec3 offset = interpolate_chord(start.position, end->position, middle) - target;
    const double squared_half_km = limit_km * limit_km - dot(offset, offset);
    if (squared_half_km < 0) continue;
    const double leg_km = get_length(end->position - start.position);
    const double half = leg_km > 0 ? std::sqrt(squared_half_km) / leg_km : 1;
    if (middle + half < 0 || middle - half > 1) continue;
    const auto duration = static_cast<double>(end->epoch - start.epoch);
    merge_range(
        {start.epoch - delay_epochs_ + static_cast<Epoch>(duration * std::max(0.0, middle - half)),
         start.epoch + delay_epochs_ +
             static_cast<Epoch>(std::ceil(duration * std::min(1.0, middle + half)))},
        ranges, first_index);
  }
}

std::map<TileId, std::vector<EpochRange>> Itinerary::list_visits(Epoch first_epoch) const {
  std::map<TileId, std::vector<EpochRange>> visits;
  const double step_km = std::max(visit_step_km, radius_km_ / 4);
  for (auto end = waypoints_.begin() + 1; end != waypoints_.end(); ++end) {
    const Waypoint& start = end[-1];
    const Epoch duration = end->epoch - start.epoch;
    const auto step_count =
        1 + static_cast<Epoch>(get_length(end->position - start.position) / step_km);
    const auto get_step_epoch = [&](Epoch step) {
      return start.epoch + duration * std::clamp<Epoch>(step, 0, step_count) / step_count;
    };
    for (Epoch step = 0; step <= step_count; ++step) {
      const EpochRange range{std::max(first_epoch, get_step_epoch(step - 1) - delay_epochs_),
                             get_step_epoch(step + 1) + delay_epochs_};
      if (range.end <= range.start) continue;
      for (const TileId tile : list_disc_tiles(get_position(get_step_epoch(step)), radius_km_))
        merge_range(range, visits[tile]);
    }
  }
  return visits;
}

}  // namespace skylease

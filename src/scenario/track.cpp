#include "scenario/track.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace skylease::input {
namespace {

/// A jump is this many times as fast as the track's typical leg or, without times, as long.
constexpr double jump_factor = 20;
constexpr double min_jump_speed_kmh = 500;
constexpr double min_jump_length_km = 200;
/// Spreadsheets round times to minutes.
constexpr double time_resolution_s = 60;

double get_distance_km(const TrackPoint& from, const TrackPoint& to) {
  return get_surface_distance_km(to_direction(from.position), to_direction(to.position));
}

/// Returns a lower bound, or nothing unless both points have a time.
std::optional<double> get_speed_kmh(const TrackPoint& from, const TrackPoint& to) {
  if (!from.time_s || !to.time_s) return std::nullopt;
  return get_distance_km(from, to) * 3600 /
         (std::abs(*to.time_s - *from.time_s) + time_resolution_s);
}

/// A receiver without a fix reports 0, 0.
bool is_at_origin(const TrackPoint& point) { return point.position == LatLon{}; }

/// One outlier makes two legs extreme, so in a short track the median is extreme too.
double find_lower_quartile(std::vector<double> values) {
  if (values.empty()) return 0;
  const auto quartile = values.begin() + (std::ssize(values) - 1) / 4;
  std::ranges::nth_element(values, quartile);
  return *quartile;
}

class JumpDetector {
 public:
  explicit JumpDetector(std::span<const TrackPoint> track) {
    std::vector<double> lengths_km;
    std::vector<double> speeds_kmh;
    for (std::size_t index = 1; index < track.size(); ++index) {
      const TrackPoint& from = track[index - 1];
      const TrackPoint& to = track[index];
      if (from.position == to.position) continue;
      lengths_km.push_back(get_distance_km(from, to));
      // A speed over two legs is not affected by an outlier between them.
      const TrackPoint& next = track[std::min(index + 1, track.size() - 1)];
      if (const auto speed_kmh = get_speed_kmh(from, next)) speeds_kmh.push_back(*speed_kmh);
    }
    max_length_km_ = std::max(min_jump_length_km, jump_factor * find_lower_quartile(lengths_km));
    max_speed_kmh_ = std::max(min_jump_speed_kmh, jump_factor * find_lower_quartile(speeds_kmh));
  }

  bool is_jump(const TrackPoint& from, const TrackPoint& to) const {
    const std::optional<double> speed_kmh = get_speed_kmh(from, to);
    if (!speed_kmh) return get_distance_km(from, to) > max_length_km_;
    if (is_at_origin(from) || is_at_origin(to))
      return get_distance_km(from, to) > min_jump_length_km;
    return *speed_kmh > max_speed_kmh_;
  }

  /// An outlier is a position that the track jumps to and back from. At an end of the track, where
  /// `previous` or `next` is null, only 0, 0 is one. All of `points` have the same position.
  bool is_outlier(const TrackPoint* previous, std::span<const TrackPoint> points,
                  const TrackPoint* next) const {
    if (previous != nullptr && !is_jump(*previous, points.front())) return false;
    if (next != nullptr && !is_jump(points.back(), *next)) return false;
    if (is_at_origin(points.front())) return previous != nullptr || next != nullptr;
    if (previous == nullptr || next == nullptr) return false;
    if (get_speed_kmh(*previous, *next)) return !is_jump(*previous, *next);
    // A drawn line returns from a spur to exactly the point that it left.
    return previous->position != next->position && jump_factor * get_distance_km(*previous, *next) <
                                                       get_distance_km(*previous, points.front());
  }

 private:
  double max_length_km_ = 0;
  double max_speed_kmh_ = 0;
};

SkippedRecord make_skipped(const TrackPoint& point, const TrackPoint& neighbour,
                           const char* reason) {
  std::string detail =
      fmt::format("{}, {} is {:.0f} km from the adjacent point", point.position.lat_deg,
                  point.position.lon_deg, get_distance_km(neighbour, point));
  if (point.time_s && neighbour.time_s)
    detail += fmt::format(", {:g} s apart", std::abs(*point.time_s - *neighbour.time_s));
  return point.record->make_skipped(reason, detail);
}

std::vector<TrackPoint> remove_outliers(std::span<const TrackPoint> track,
                                        const JumpDetector& detector,
                                        std::vector<SkippedRecord>& skipped) {
  std::vector<TrackPoint> kept;
  for (auto first = track.begin(); first != track.end();) {
    const auto end = std::find_if(first, track.end(), [&](const TrackPoint& point) {
      return point.position != first->position;
    });
    const TrackPoint* previous = kept.empty() ? nullptr : &kept.back();
    const TrackPoint* next = end == track.end() ? nullptr : &*end;
    if (detector.is_outlier(previous, {first, end}, next)) {
      for (const TrackPoint& point : std::span(first, end)) {
        skipped.push_back(
            make_skipped(point, kept.empty() ? *end : kept.back(), "is an outlier of its route"));
      }
    } else {
      kept.insert(kept.end(), first, end);
    }
    first = end;
  }
  return kept;
}

}  // namespace

std::vector<Route> split_track(std::span<const TrackPoint> track,
                               std::vector<SkippedRecord>& skipped) {
  const JumpDetector detector(track);
  std::vector<Route> routes(1);
  const TrackPoint* previous = nullptr;
  for (const TrackPoint& point : remove_outliers(track, detector, skipped)) {
    // Without times, a long leg can be an ocean crossing.
    if (previous != nullptr && get_speed_kmh(*previous, point) &&
        detector.is_jump(*previous, point)) {
      skipped.push_back(make_skipped(point, *previous, "ends an impossible leg of its route"));
      routes.emplace_back();
    }
    routes.back().push_back(point.position);
    previous = &point;
  }
  return routes;
}

}  // namespace skylease::input

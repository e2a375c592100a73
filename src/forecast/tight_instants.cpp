#include "forecast/tight_instants.hpp"

#include "forecast/local_sky.hpp"

namespace skylease::forecast {
namespace {

constexpr std::size_t max_tight_period_count = 24;
/// Penalties cost time in the square of the satellites in view. These limits on pairs of satellites
/// reduce the searches of a tile under more than about 100.
constexpr std::size_t max_searched_pair_count = 1'000'000;
constexpr std::size_t max_tight_pair_count = 400'000;
/// One in-line event leaves two of this many satellites.
constexpr int safe_satellite_count = 4;

std::size_t count_pairs(const Period& period) {
  return static_cast<std::size_t>(period.satellite_count) * period.satellite_count;
}

/// Returns a number of epochs after the interval of `motions` that have no in-line event.
Epoch count_separated_epochs(std::span<const SatelliteMotion> motions, const Vec3& centre) {
  constexpr double in_line_angle = to_radians(3);
  double max_cosine = -1;
  double max_angle_per_interval = 0;
  std::vector<Vec3> directions;
  for (const auto& [satellite, start, end] : motions) {
    const Vec3 direction = normalize(end->position - centre);
    for (const Vec3& other : directions) max_cosine = std::max(max_cosine, dot(direction, other));
    if (max_cosine > std::cos(in_line_angle)) return 0;
    directions.push_back(direction);
    max_angle_per_interval =
        std::max(max_angle_per_interval,
                 get_length(end->position - start->position) / (end->radius_km - earth_radius_km));
  }
  if (directions.empty()) return 0;
  return static_cast<Epoch>(avoidance_interval_epochs * (std::acos(max_cosine) - in_line_angle) /
                            (2 * max_angle_per_interval));
}

/// Adds the parts of `periods` in which avoidance can leave the fewest satellites. Returns the
/// number of frames computed. With `counts_paths`, the counts that result are lower bounds.
std::size_t add_avoidance_periods(const Network& network, const Vec3& centre,
                                  const SearchLimits& limits, PassSchedule& schedule,
                                  bool counts_paths) {
  std::vector<Period>& periods = counts_paths ? schedule.path_periods : schedule.periods;
  if (periods.empty()) return 0;
  const int min_count = periods.front().satellite_count;
  const bool avoids_arc = network.gso_avoidance_deg > 0;
  // A tile that at times sees one satellite is unprotected, and has one beam's capacity, anyway.
  if (!avoids_arc && (!network.has_interference() || min_count == 1)) return 0;
  std::size_t frame_count = 0;
  std::size_t pair_count = 0;
  std::size_t interval_count = 0;
  bool is_unprotected = false;
  std::vector<Period> added;
  for (const Period& period : periods) {
    if (!avoids_arc && period.satellite_count >= min_count + in_line_satellite_count) break;
    if (pair_count > max_searched_pair_count || (is_unprotected && limits.stops_if_unprotected) ||
        (interval_count >= limits.max_interval_count &&
         period.satellite_count >= safe_satellite_count))
      break;
    const auto satellites =
        schedule.passes.find_nearby_satellites(period.start_epoch, period.end_epoch);
    for (Epoch start = period.start_epoch; start < period.end_epoch; ++interval_count) {
      const Epoch end =
          std::min(period.end_epoch, get_interval_start(start) + avoidance_interval_epochs);
      const IntervalFrames frames(network, start, satellites);
      frame_count += 2 * frames.get_motions().size();
      int count = period.satellite_count;
      pair_count += count_pairs(period);
      for (const auto& [satellite, penalty_db] : frames.compute_penalties(centre).entries)
        count -= penalty_db == avoidance_penalty_db &&
                 schedule.get_usable_passes().is_in_view(satellite, start);
      if (counts_paths) count = std::max(count, 1);
      if (count == 0 && !schedule.gap_epoch) schedule.gap_epoch = start;
      is_unprotected |= count < 2;
      if (count > 0 && count < period.satellite_count) added.push_back({start, end, count});
      start = end + (avoids_arc ? 0 : count_separated_epochs(frames.get_motions(), centre));
    }
  }
  std::ranges::stable_sort(added, {}, &Period::satellite_count);
  const auto middle = periods.insert(periods.end(), added.begin(), added.end());
  std::ranges::inplace_merge(periods, middle, {}, &Period::satellite_count);
  return frame_count;
}

/// Removes the first `periods` as long as they sum to at most `epoch_count`.
std::span<const Period> skip_periods(std::span<const Period> periods, double epoch_count) {
  for (; periods.size() > 1; periods = periods.subspan(1)) {
    epoch_count -= periods.front().end_epoch - periods.front().start_epoch;
    if (epoch_count < 0) break;
  }
  return periods;
}

/// Appends the instants at both ends of the first `periods`.
void add_instants(const Network& network, const Vec3& centre, const PassTable& passes,
                  std::span<const Period> periods, TightInstants& instants) {
  std::size_t pair_count = 0;
  for (const Period& period : periods.first(std::min(periods.size(), max_tight_period_count))) {
    if (pair_count > max_tight_pair_count) break;
    pair_count += count_pairs(period);
    // A satellite can be in view for twice the margin beyond the ends of its `Pass`.
    const Epoch inset_epochs =
        std::min(2 * pass_margin_epochs, (period.end_epoch - 1 - period.start_epoch) / 2);
    for (const Epoch instant :
         {period.start_epoch + inset_epochs, period.end_epoch - 1 - inset_epochs}) {
      std::vector<TileLink> links;
      const LocalSky sky(network, instant, passes.find_nearby_satellites(instant, instant));
      sky.append_links(centre, sky.compute_penalties(centre), links);
      if (!links.empty()) instants.covered.push_back({instant, std::move(links), sky.get_routes()});
    }
  }
}

std::size_t count_paths(const TightInstants::Instant& instant) {
  return instant.get_links().count_paths();
}

}  // namespace

std::size_t TightInstants::get_min_path_count() const {
  std::size_t count = gap_epoch ? 0 : std::numeric_limits<std::size_t>::max();
  for (const Instant& instant : covered) count = std::min(count, count_paths(instant));
  return count;
}

Epoch TightInstants::find_sparsest_epoch() const {
  return gap_epoch ? *gap_epoch : std::ranges::min_element(covered, {}, count_paths)->epoch;
}

TightInstants find_tight_instants(const Network& network, const Vec3& centre, PassSchedule schedule,
                                  const SearchLimits& limits) {
  TightInstants instants;
  for (const bool counts_paths : {false, true})
    instants.frame_count += add_avoidance_periods(network, centre, limits, schedule, counts_paths);
  instants.gap_epoch = schedule.gap_epoch;
  std::vector<Period> gateway_periods(schedule.gateway_periods.size());
  std::ranges::transform(schedule.gateway_periods, gateway_periods.begin(),
                         &std::pair<double, Period>::second);
  for (const auto* periods : {&schedule.periods, &schedule.path_periods, &gateway_periods}) {
    add_instants(network, centre, schedule.passes,
                 skip_periods(*periods, limits.ignored_time_share * schedule.epoch_count),
                 instants);
  }
  return instants;
}

}  // namespace skylease::forecast

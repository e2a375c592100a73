#include "forecast/window.hpp"

#include <limits>

#include "core/work.hpp"

namespace skylease::forecast {
namespace {

/// Several beam diameters, so that the neighbours of a tile's neighbours are included.
constexpr double local_sample_radius_km = 2500;
constexpr std::size_t max_frames_per_call = 10'000;
constexpr std::size_t max_tight_period_count = 24;
/// Penalties cost time in the square of the satellites in view. These limits on pairs of satellites
/// reduce the searches of a tile under more than about 100.
constexpr std::size_t max_searched_pair_count = 1'000'000;
constexpr std::size_t max_tight_pair_count = 400'000;
/// Covers the error of a rise or set time that is interpolated between samples.
constexpr Epoch pass_margin_epochs = 8;
/// A satellite is within about 4 degrees of the mask for this long before and after a pass.
constexpr Epoch interferer_margin_epochs = 300;
/// Two pairs of satellites can be in line at once, because shells are symmetric.
constexpr int in_line_satellite_count = 4;

Epoch get_sample_interval(const Network& network) {
  // Interpolation needs about 20 samples per orbit of the lowest satellite.
  constexpr double max_period_ratio = 1.5;
  double shortest_s = 86'400;
  double longest_s = network.satellites.empty() ? shortest_s : 0;
  for (const Satellite& satellite : network.satellites) {
    const double period_s = get_period_s(satellite.orbit);
    shortest_s = std::min(shortest_s, period_s);
    longest_s = std::max(longest_s, period_s);
  }
  // The first sample can be one interval in the past.
  return get_epoch(from_seconds(std::min(longest_s, max_period_ratio * shortest_s) /
                                (regular_sample_count - 2))) +
         1;
}

/// Returns the first epoch after `epoch` in which a satellite enters service or a new orbit.
Epoch find_next_change(const Network& network, Epoch epoch) {
  Epoch next_epoch = Lifetime::unbounded;
  const auto add_change = [&](Epoch change_epoch) {
    if (change_epoch > epoch) next_epoch = std::min(next_epoch, change_epoch);
  };
  for (const Satellite& satellite : network.satellites) {
    add_change(satellite.lifetime.first_epoch);
    for (const OrbitUpdate& update : satellite.updates) add_change(update.first_epoch);
  }
  return next_epoch;
}

/// Excludes most satellites without computing their frames. Between three equidistant values, a
/// parabola exceeds the largest by at most an eighth of its curvature.
bool may_cover(AccessNodeId satellite, const std::array<const Sample*, 3>& arc,
               const Vec3& centre) {
  const auto get_clearance = [&](std::size_t index) {
    return arc[index]->constellation->get_cap_clearance(satellite, centre);
  };
  const double first = get_clearance(0);
  const double middle = get_clearance(1);
  const double last = get_clearance(2);
  return std::max({first, middle, last}) + std::max(0.0, 2 * middle - first - last) / 8 >= 0;
}

/// Returns the part of an arc in which the parabola through the three clearances is positive.
std::optional<Pass> find_pass(AccessNodeId satellite, const std::array<const Sample*, 3>& arc,
                              const Vec3& centre) {
  if (!may_cover(satellite, arc, centre)) return std::nullopt;
  std::array<double, 3> clearances{};
  for (std::size_t index = 0; index < arc.size(); ++index) {
    const auto& frame = arc[index]->constellation->get_frame(satellite);
    if (!frame) {
      return std::nullopt;
    }
    clearances[index] = get_mask_clearance(*frame, centre);
  }
  const auto [first, middle, last] = clearances;
  Pass pass{satellite, arc[0]->epoch, arc[2]->epoch};
  if (std::ranges::min(clearances) >= 0) {
    return pass;
  }
  const double linear = (last - first) / 2;
  const double curvature = 2 * middle - first - last;
  const double discriminant = linear * linear + 2 * curvature * middle;
  if (curvature <= 0 || discriminant <= 0) {
    return std::nullopt;
  }
  const auto get_root_epoch = [&](double sign) {
    const double intervals =
        std::clamp((linear + sign * std::sqrt(discriminant)) / curvature, -2.0, 2.0);
    return arc[1]->epoch + static_cast<Epoch>(intervals * (arc[1]->epoch - arc[0]->epoch));
  };
  if (first < 0) {
    pass.rise_epoch = std::max(pass.rise_epoch, get_root_epoch(-1) + pass_margin_epochs);
  }
  if (last < 0) {
    pass.set_epoch = std::min(pass.set_epoch, get_root_epoch(1) - pass_margin_epochs);
  }
  return pass.rise_epoch < pass.set_epoch ? std::optional(pass) : std::nullopt;
}

std::vector<Period> split_into_periods(const std::vector<Pass>& passes, Epoch start_epoch,
                                       Epoch end_epoch) {
  std::vector<std::pair<Epoch, int>> events = {{end_epoch, 0}};
  for (const Pass& pass : passes) {
    events.emplace_back(pass.rise_epoch, 1);
    events.emplace_back(pass.set_epoch, -1);
  }
  std::ranges::sort(events);
  std::vector<Period> periods;
  int satellite_count = 0;
  int previous_change = 0;
  for (const auto& [epoch, change] : events) {
    if (epoch > start_epoch) {
      periods.push_back({start_epoch, epoch, satellite_count, previous_change < 0 && change > 0});
      start_epoch = epoch;
    }
    satellite_count += change;
    previous_change = change;
  }
  return periods;
}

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

}  // namespace

std::vector<AccessNodeId> find_nearby_satellites(std::span<const Pass> passes, Epoch first_epoch,
                                                 Epoch last_epoch) {
  std::vector<AccessNodeId> satellites;
  for (const auto& [satellite, rise_epoch, set_epoch] : passes) {
    if (last_epoch >= rise_epoch - interferer_margin_epochs &&
        first_epoch < set_epoch + interferer_margin_epochs &&
        (satellites.empty() || satellites.back() != satellite)) {
      satellites.push_back(satellite);
    }
  }
  return satellites;
}

void Sample::append_links(TileId tile, const Vec3& centre, std::vector<TileLink>& links) {
  if (constellation) {
    for (const CachedFrame* candidate : constellation->find_candidates(tile)) {
      const auto& frame = candidate->frame;
      if (!frame || !is_above_mask(*frame, centre)) continue;
      charge_work(Work::forecast_link);
      if (gso_avoidance_deg > 0 && is_near_arc(*frame, *frame, centre, gso_avoidance_deg)) continue;
      const auto [beam, snr_bin] = footprint_table->find_entry(*frame, centre);
      links.push_back({candidate->slot * beams_per_satellite + beam, snr_bin});
    }
  } else if (anchor && local_sky && get_length(*anchor - centre) <= local_sample_radius_km) {
    local_sky->append_links(centre, links);
  }
}

Sample make_local_sample(const Network& network, Epoch epoch, const Vec3& anchor) {
  const double radius_angle = 2 * std::asin(local_sample_radius_km / (2 * earth_radius_km));
  std::vector<AccessNodeId> satellites;
  for (std::size_t index = 0; index < network.satellites.size(); ++index) {
    const auto frame =
        compute_satellite_frame(network, network.get_satellite_id(index), get_epoch_start(epoch));
    if (frame && dot(frame->position, anchor) >=
                     std::cos(std::acos(frame->cos_footprint_angle) + radius_angle) *
                         frame->radius_km * earth_radius_km) {
      satellites.push_back(network.get_satellite_id(index));
    }
  }
  return {.epoch = epoch,
          .satellite_count = satellites.size(),
          .anchor = anchor,
          .local_sky = LocalSky(network, epoch, satellites)};
}

ForecastWindow::ForecastWindow(const Network& network)
    : network_(network), interval_epochs_(get_sample_interval(network)) {}

ForecastWindow::Change ForecastWindow::advance_to(Epoch epoch) {
  if (is_outdated()) {
    revision_ = network_.revision;
    interval_epochs_ = get_sample_interval(network_);
    samples_.clear();
  }
  if (!samples_.empty() &&
      epoch >= std::min(samples_.front().epoch + 2 * interval_epochs_, next_change_epoch_))
    samples_.clear();
  if (samples_.empty()) next_change_epoch_ = find_next_change(network_, epoch);
  for (std::size_t frame_count = 0; samples_.size() < regular_sample_count;) {
    add_regular_sample(samples_.empty() ? epoch : samples_.back().epoch + interval_epochs_);
    if (samples_.size() == regular_sample_count) return Change::restarted;
    frame_count += network_.satellites.size();
    if (frame_count >= max_frames_per_call) return Change::restarting;
  }
  if (epoch < samples_.front().epoch + interval_epochs_) {
    return Change::none;
  }
  while (samples_.back().anchor) samples_.pop_back();
  samples_.pop_front();
  add_regular_sample(samples_.back().epoch + interval_epochs_);
  return Change::rolled;
}

void ForecastWindow::add_regular_sample(Epoch epoch) {
  samples_.push_back({epoch, get_satellite_count(),
                      ConstellationSnapshot(network_, get_epoch_start(epoch)), &footprint_table_,
                      network_.gso_avoidance_deg});
}

PassSchedule ForecastWindow::find_passes(const Vec3& centre, Epoch epoch) const {
  PassSchedule schedule;
  for (std::size_t middle = 1; middle < regular_sample_count; middle += 2) {
    charge_work(Work::satellite_test, network_.satellites.size());
    const std::array arc = {&samples_[middle - 1], &samples_[middle], &samples_[middle + 1]};
    for (std::size_t satellite = 0; satellite < network_.satellites.size(); ++satellite) {
      std::optional<Pass> pass = find_pass(network_.get_satellite_id(satellite), arc, centre);
      if (!pass) continue;
      const Lifetime& lifetime = network_.satellites[satellite].lifetime;
      pass->rise_epoch = std::max(pass->rise_epoch, lifetime.first_epoch);
      pass->set_epoch = std::min(pass->set_epoch, lifetime.end_epoch);
      if (pass->rise_epoch < pass->set_epoch) schedule.passes.push_back(*pass);
    }
  }
  std::ranges::stable_sort(schedule.passes, {}, &Pass::satellite);
  schedule.periods =
      split_into_periods(schedule.passes, std::max(epoch, samples_.front().epoch), get_end_epoch());
  schedule.has_gap = std::erase_if(schedule.periods, [](const Period& period) {
                       return period.satellite_count == 0;
                     }) > 0;
  std::ranges::stable_sort(schedule.periods, {}, &Period::satellite_count);
  return schedule;
}

std::size_t ForecastWindow::add_avoidance_periods(const Vec3& centre,
                                                  PassSchedule& schedule) const {
  if (schedule.periods.empty()) return 0;
  const int min_count = schedule.periods.front().satellite_count;
  const bool avoids_arc = network_.gso_avoidance_deg > 0;
  // A tile that at times sees one satellite is unprotected, and has one beam's capacity, anyway.
  if (!avoids_arc && (!network_.has_interference() || min_count == 1)) return 0;
  std::size_t frame_count = 0;
  std::size_t pair_count = 0;
  std::vector<Period> added;
  for (const Period& period : schedule.periods) {
    if (!avoids_arc && period.satellite_count >= min_count + in_line_satellite_count) break;
    if (pair_count > max_searched_pair_count) break;
    const auto satellites =
        find_nearby_satellites(schedule.passes, period.start_epoch, period.end_epoch);
    for (Epoch start = period.start_epoch; start < period.end_epoch;) {
      const Epoch end =
          std::min(period.end_epoch, get_interval_start(start) + avoidance_interval_epochs);
      const IntervalFrames frames(network_, start, satellites);
      frame_count += 2 * frames.get_motions().size();
      int count = period.satellite_count;
      pair_count += count_pairs(period);
      for (const auto& [satellite, penalty_db] : frames.compute_penalties(centre).entries) {
        if (penalty_db != avoidance_penalty_db) continue;
        count -= std::ranges::any_of(
            std::ranges::equal_range(schedule.passes, satellite, {}, &Pass::satellite),
            [&](const Pass& pass) { return pass.rise_epoch <= start && start < pass.set_epoch; });
      }
      schedule.has_gap |= count == 0;
      if (count > 0 && count < period.satellite_count) added.push_back({start, end, count});
      start = end + (avoids_arc ? 0 : count_separated_epochs(frames.get_motions(), centre));
    }
  }
  schedule.periods.insert(schedule.periods.end(), added.begin(), added.end());
  std::ranges::stable_sort(schedule.periods, {}, &Period::satellite_count);
  return frame_count;
}

TightInstants ForecastWindow::find_tight_instants(const Vec3& centre, Epoch epoch) const {
  PassSchedule schedule = find_passes(centre, epoch);
  const std::size_t frame_count = add_avoidance_periods(centre, schedule);
  auto& [passes, periods, has_gap] = schedule;
  TightInstants instants{.has_gap = has_gap, .frame_count = frame_count};
  periods.resize(std::min(periods.size(), max_tight_period_count));
  std::size_t pair_count = 0;
  for (const Period& period : periods) {
    if (pair_count > max_tight_pair_count) break;
    pair_count += count_pairs(period);
    // A satellite can be in view for twice the margin beyond the ends of its `Pass`.
    const Epoch inset_epochs =
        std::min(2 * pass_margin_epochs, (period.end_epoch - 1 - period.start_epoch) / 2);
    for (const Epoch instant :
         {period.start_epoch + inset_epochs, period.end_epoch - 1 - inset_epochs}) {
      std::vector<TileLink> links;
      LocalSky(network_, instant, find_nearby_satellites(passes, instant, instant))
          .append_links(centre, links);
      if (!links.empty()) {
        instants.links.push_back(std::move(links));
        instants.epochs.push_back(instant);
      }
    }
  }
  return instants;
}

void add_surviving_links(TileLinks links, SnrHistogram& histogram) {
  for (const TileLink& link : links) ++histogram[link.snr_bin];
  if (links.size() > 1) --histogram[std::ranges::max(links, {}, &TileLink::snr_bin).snr_bin];
}

SnrHistogram ForecastWindow::count_surviving_links(TileId tile, const Vec3& centre) {
  SnrHistogram histogram{};
  std::vector<TileLink> links;
  for (Sample& sample : samples_) {
    if (sample.anchor) break;
    links.clear();
    sample.append_links(tile, centre, links);
    add_surviving_links(links, histogram);
  }
  return histogram;
}

}  // namespace skylease::forecast

#include "forecast/window.hpp"

#include <limits>

#include "core/work.hpp"

namespace skylease::forecast {
namespace {

/// Several beam diameters, so that the neighbours of a tile's neighbours are included.
constexpr double local_sample_radius_km = 2500;
constexpr std::size_t max_frames_per_call = 10'000;
/// The later orbits, and the searches in them, last for this many rolls. Even, to keep their arcs.
constexpr Epoch rolls_per_horizon_step = 16;
constexpr std::size_t max_later_interval_count = 128;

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

/// Returns nothing if `satellite` cannot cover `centre`, mostly without computing its frames.
std::optional<ArcClearances> find_clearances(AccessNodeId satellite,
                                             const std::array<const Sample*, 3>& arc,
                                             const Vec3& centre) {
  ArcClearances clearances{};
  for (std::size_t index = 0; index < arc.size(); ++index)
    clearances[index] = arc[index]->constellation->get_cap_clearance(satellite, centre);
  if (get_max_clearance(clearances) < 0) return std::nullopt;
  for (std::size_t index = 0; index < arc.size(); ++index) {
    const auto& frame = arc[index]->constellation->get_frame(satellite);
    if (!frame) return std::nullopt;
    clearances[index] = get_mask_clearance(*frame, centre);
  }
  return clearances;
}

}  // namespace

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

ForecastWindow::ForecastWindow(const Network& network, const ForecastHorizon& horizon)
    : network_(network), horizon_(horizon), interval_epochs_(get_sample_interval(network)) {}

ForecastWindow::Change ForecastWindow::advance_to(Epoch epoch) {
  if (is_outdated()) {
    revision_ = network_.revision;
    interval_epochs_ = get_sample_interval(network_);
    samples_.clear();
  }
  if (!samples_.empty() &&
      epoch >= std::min(samples_.front().epoch + 2 * interval_epochs_, next_change_epoch_))
    samples_.clear();
  if (samples_.empty()) {
    next_change_epoch_ = find_next_change(network_, epoch);
    later_orbits_.clear();
  }
  const auto is_complete = [&] {
    return samples_.size() >= regular_sample_count && later_orbits_.is_complete();
  };
  for (std::size_t frame_count = 0; !is_complete();) {
    if (samples_.size() < regular_sample_count) {
      add_regular_sample(samples_.empty() ? epoch : samples_.back().epoch + interval_epochs_);
      if (samples_.size() == regular_sample_count) move_later_orbits();
    } else {
      later_orbits_.add_sample();
    }
    if (is_complete()) return Change::restarted;
    frame_count += network_.satellites.size();
    if (frame_count >= max_frames_per_call) return Change::restarting;
  }
  if (epoch < samples_.front().epoch + interval_epochs_) {
    return Change::none;
  }
  while (samples_.back().anchor) samples_.pop_back();
  samples_.pop_front();
  add_regular_sample(samples_.back().epoch + interval_epochs_);
  if (!later_orbits_.is_empty() && get_end_epoch() >= later_orbits_.get_start_epoch() +
                                                          rolls_per_horizon_step * interval_epochs_)
    move_later_orbits();
  while (!later_orbits_.is_complete()) later_orbits_.add_sample();
  return Change::rolled;
}

void ForecastWindow::move_later_orbits() {
  const Epoch next_move_epoch = samples_.front().epoch + rolls_per_horizon_step * interval_epochs_;
  later_orbits_.set_range(get_end_epoch(), horizon_.get_end_epoch(next_move_epoch),
                          interval_epochs_);
}

void ForecastWindow::add_regular_sample(Epoch epoch) {
  samples_.push_back({epoch, get_satellite_count(),
                      ConstellationSnapshot(network_, get_epoch_start(epoch)), &footprint_table_,
                      network_.gso_avoidance_deg});
}

PassSchedule ForecastWindow::find_passes(const Vec3& centre, Epoch epoch) const {
  std::vector<Pass> passes;
  for (std::size_t middle = 1; middle < regular_sample_count; middle += 2) {
    charge_work(Work::satellite_test, network_.satellites.size());
    const std::array arc = {&samples_[middle - 1], &samples_[middle], &samples_[middle + 1]};
    for (std::size_t satellite = 0; satellite < network_.satellites.size(); ++satellite) {
      const auto clearances = find_clearances(network_.get_satellite_id(satellite), arc, centre);
      if (!clearances) continue;
      if (const auto pass =
              find_pass(network_, satellite, {arc[1]->epoch, interval_epochs_}, *clearances))
        passes.push_back(*pass);
    }
  }
  return {std::move(passes), std::max(epoch, samples_.front().epoch), get_end_epoch()};
}

TightInstants ForecastWindow::find_tight_instants(const Vec3& centre, Epoch epoch) const {
  return forecast::find_tight_instants(network_, centre, find_passes(centre, epoch),
                                       {.ignored_time_share = horizon_.ignored_time_share});
}

TightInstants ForecastWindow::find_later_tight_instants(const Vec3& centre) const {
  return forecast::find_tight_instants(network_, centre, later_orbits_.find_passes(centre),
                                       {.max_interval_count = max_later_interval_count,
                                        .stops_if_unprotected = true,
                                        .ignored_time_share = horizon_.ignored_time_share});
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

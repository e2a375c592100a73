#include "forecast/window.hpp"

#include <limits>

#include "topology/backhaul.hpp"

namespace skylease::forecast {
namespace {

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

/// Returns the first epoch after `epoch` in which a satellite starts, retires or changes orbit.
Epoch find_next_change(const Network& network, Epoch epoch) {
  Epoch next_epoch = Lifetime::unbounded;
  const auto add_change = [&](Epoch change_epoch) {
    if (change_epoch > epoch) next_epoch = std::min(next_epoch, change_epoch);
  };
  for (const Satellite& satellite : network.satellites) {
    add_change(satellite.lifetime.first_epoch);
    add_change(satellite.lifetime.end_epoch);
    for (const OrbitUpdate& update : satellite.updates) add_change(update.first_epoch);
  }
  return next_epoch;
}

}  // namespace

ForecastWindow::ForecastWindow(const Network& network, const ForecastHorizon& horizon,
                               Constraint constraint)
    : network_(network),
      horizon_(horizon),
      constraint_(constraint),
      workers_(constraint == Constraint::minimums),
      interval_epochs_(get_sample_interval(network)) {}

ForecastWindow::Change ForecastWindow::advance_to(Epoch epoch) {
  if (is_outdated() || first_orbit_.is_empty() ||
      epoch >= std::min(get_start_epoch() + 2 * interval_epochs_, next_change_epoch_)) {
    revision_ = network_.revision;
    interval_epochs_ = get_sample_interval(network_);
    next_change_epoch_ = find_next_change(network_, epoch);
    samples_.clear();
    areas_.clear();
    first_orbit_.clear();
    later_orbits_.clear();
    move_first_orbit(epoch);
    move_later_orbits();
  }
  constexpr std::size_t unlimited = std::numeric_limits<std::size_t>::max();
  if (samples_.empty()) {
    if (!add_positions(workers_.is_parallel() || network_.satellites.empty()
                           ? unlimited
                           : 1 + max_frames_per_call / network_.satellites.size()))
      return Change::restarting;
    add_missing_samples();
    return Change::restarted;
  }
  if (epoch < get_start_epoch() + interval_epochs_) return Change::none;
  areas_.clear();
  samples_.pop_front();
  move_first_orbit(samples_.front().epoch);
  if (!later_orbits_.is_empty() && get_end_epoch() >= later_orbits_.get_start_epoch() +
                                                          rolls_per_horizon_step * interval_epochs_)
    move_later_orbits();
  add_positions(unlimited);
  add_missing_samples();
  return Change::rolled;
}

bool ForecastWindow::avoids_only_in_line_events() const {
  return network_.gso_avoidance_deg == 0 && !has_bent_pipes(network_);
}

void ForecastWindow::move_first_orbit(Epoch start_epoch) {
  first_orbit_.set_range(start_epoch,
                         start_epoch + Epoch{regular_sample_count - 1} * interval_epochs_,
                         interval_epochs_);
}

void ForecastWindow::move_later_orbits() {
  const Epoch next_move_epoch = get_start_epoch() + rolls_per_horizon_step * interval_epochs_;
  later_orbits_.set_range(get_end_epoch(), horizon_.get_end_epoch(next_move_epoch),
                          interval_epochs_);
}

bool ForecastWindow::add_positions(std::size_t max_sample_count) {
  max_sample_count -= first_orbit_.add_samples(max_sample_count, workers_);
  later_orbits_.add_samples(max_sample_count, workers_);
  return first_orbit_.is_complete() && later_orbits_.is_complete();
}

void ForecastWindow::add_missing_samples() {
  const std::size_t first_index = samples_.size();
  while (samples_.size() < regular_sample_count) {
    samples_.emplace_back(network_, get_start_epoch() + std::ssize(samples_) * interval_epochs_,
                          constraint_, footprint_table_);
  }
  add_groups(std::vector(groups_.begin(), groups_.end()), first_index);
}

void ForecastWindow::add_tiles(std::span<const TileId> tiles) {
  std::vector<std::uint32_t> groups;
  for (const TileId tile : tiles) {
    if (groups_.insert(get_tile_group(tile)).second) groups.push_back(get_tile_group(tile));
  }
  if (!groups.empty()) add_groups(groups, 0);
}

void ForecastWindow::add_groups(std::span<const std::uint32_t> groups,
                                std::size_t first_sample_index) {
  workers_.run_tasks(samples_.size() - first_sample_index,
                     groups.size() * get_satellite_count() / 16, [&](std::size_t offset) {
                       for (const std::uint32_t group : groups)
                         samples_[first_sample_index + offset].add_group(group, first_orbit_);
                     });
  for (std::size_t index = first_sample_index; index < samples_.size(); ++index)
    samples_[index].add_bands(footprint_table_);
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

SnrHistogram ForecastWindow::count_links(TileId tile, const Vec3& centre) {
  add_tiles({&tile, 1});
  std::vector<TileLink> links;
  for (const RegularSample& sample : samples_) sample.append_links(tile, centre, links);
  SnrHistogram histogram{};
  for (const TileLink& link : links) ++histogram[link.snr_bin];
  return histogram;
}

}  // namespace skylease::forecast

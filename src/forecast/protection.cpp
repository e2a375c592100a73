#include "forecast/protection.hpp"

#include "core/random.hpp"
#include "forecast/gateway_pool.hpp"

namespace skylease::forecast {
namespace {

constexpr Epoch period_epochs = 15min / epoch_duration;
constexpr std::size_t subset_satellite_count = 1500;
/// With a smaller ratio of the constellation to its subset, in-line events could leave fewer than
/// two satellites where the subset has `min_subset_view_count`.
constexpr std::size_t min_subset_ratio = 3;
constexpr std::size_t min_subset_view_count = 3;

/// Returns a pseudo-random subset, because a regular one has regular gaps.
std::optional<Network> make_subset(const Network& network) {
  const std::size_t ratio = network.satellites.size() / subset_satellite_count;
  if (ratio < min_subset_ratio) return std::nullopt;
  Network subset{.start = network.start,
                 .elevation_mask_deg = network.elevation_mask_deg,
                 .gso_avoidance_deg = network.gso_avoidance_deg,
                 .frequency_plan = FrequencyPlan::orthogonal,
                 .payloads = network.payloads,
                 .terminal_types = network.terminal_types,
                 .gateways = network.gateways,
                 .regions = network.regions,
                 .region_runs = network.region_runs};
  for (std::size_t index = 0; index < network.satellites.size(); ++index) {
    if (mix_bits(index) % ratio == 0) subset.satellites.push_back(network.satellites[index]);
  }
  return subset;
}

}  // namespace

bool is_protected(const Network& network, const ForecastHorizon& horizon, const LatLon& position,
                  Epoch epoch) {
  return ProtectionCache(network, horizon).is_protected(position, epoch);
}

ProtectionCache::ProtectionCache(const Network& network, const ForecastHorizon& horizon)
    : network_(network),
      horizon_(horizon),
      cells_(network, horizon),
      subset_(make_subset(network)) {
  for (const Satellite& satellite : network.satellites) {
    change_epochs_.insert(satellite.lifetime.first_epoch);
    for (const OrbitUpdate& update : satellite.updates) change_epochs_.insert(update.first_epoch);
  }
}

bool ProtectionCache::is_protected(const LatLon& position, Epoch epoch, AdmissionLoad load) {
  if (!has_spare_gateway(network_, epoch)) return false;
  std::unique_lock lock(mutex_);
  if (std::exchange(cells_epoch_, epoch) != epoch) cells_.set_epoch(epoch);
  const TileId tile = load.tile = get_tile(to_position(position));
  const int cell_count = cells_.count_usable_cells(load, position);
  if (cell_count >= 2) return true;
  const Epoch start_epoch = get_period_start(epoch);
  if (std::exchange(counts_epoch_, start_epoch) != start_epoch) satellite_counts_.clear();
  if (const auto known = satellite_counts_.find(tile); known != satellite_counts_.end())
    return known->second + cell_count >= 2;
  lock.unlock();
  const std::size_t satellite_count = compute_satellite_count(tile, start_epoch);
  lock.lock();
  if (counts_epoch_ == start_epoch) satellite_counts_.emplace(tile, satellite_count);
  return satellite_count + cell_count >= 2;
}

std::size_t ProtectionCache::compute_satellite_count(TileId tile, Epoch start_epoch) {
  std::unique_lock turnstile(turnstile_mutex_);
  const std::lock_guard lock(forecast_mutex_);
  turnstile.unlock();
  if (period_.start_epoch != start_epoch) period_ = {start_epoch};
  if (subset_ && count_satellites(period_.subset_forecast, *subset_, tile) >= min_subset_view_count)
    return 2;
  return count_satellites(period_.forecast, network_, tile);
}

std::size_t ProtectionCache::count_satellites(std::optional<CapacityForecast>& forecast,
                                              const Network& network, TileId tile) const {
  if (!forecast) forecast.emplace(network, tunables_, horizon_);
  return forecast->find_min_path_count(tile, period_.start_epoch);
}

Epoch ProtectionCache::get_period_start(Epoch epoch) const {
  Epoch start_epoch = epoch - (epoch % period_epochs + period_epochs) % period_epochs;
  if (const auto later = change_epochs_.upper_bound(epoch); later != change_epochs_.begin())
    start_epoch = std::max(start_epoch, *std::prev(later));
  return start_epoch;
}

}  // namespace skylease::forecast

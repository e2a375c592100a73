#include "forecast/protection.hpp"

namespace skylease::forecast {
namespace {

constexpr Epoch period_epochs = 15min / epoch_duration;

}  // namespace

bool is_protected(const Network& network, const ForecastHorizon& horizon, const LatLon& position,
                  Epoch epoch) {
  return ProtectionCache(network, horizon).is_protected(position, epoch);
}

ProtectionCache::ProtectionCache(const Network& network, const ForecastHorizon& horizon)
    : network_(network), horizon_(horizon), cells_(network, horizon) {
  for (const Satellite& satellite : network.satellites) {
    change_epochs_.insert(satellite.lifetime.first_epoch);
    for (const OrbitUpdate& update : satellite.updates) change_epochs_.insert(update.first_epoch);
  }
}

bool ProtectionCache::is_protected(const LatLon& position, Epoch epoch) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(cells_epoch_, epoch) != epoch) cells_.set_epoch(epoch);
  const TileId tile = get_tile(to_position(position));
  const int cell_count = cells_.count_covering_cells(tile, position);
  if (cell_count >= 2) return true;
  Period& period = get_period(epoch);
  period.forecast.evaluate_request({.tile = tile, .terms = {.min_rate_bps = 1}},
                                   period.start_epoch);
  return period.forecast.is_protected(tile, cell_count);
}

ProtectionCache::Period& ProtectionCache::get_period(Epoch epoch) {
  Epoch start_epoch = epoch - (epoch % period_epochs + period_epochs) % period_epochs;
  if (const auto later = change_epochs_.upper_bound(epoch); later != change_epochs_.begin())
    start_epoch = std::max(start_epoch, *std::prev(later));
  if (!period_ || period_->start_epoch != start_epoch) {
    period_.reset();
    period_.emplace(start_epoch, CapacityForecast(network_, tunables_, RegionId{}, horizon_));
  }
  return *period_;
}

}  // namespace skylease::forecast

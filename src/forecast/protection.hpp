// Whether a minimum is protected against the failure of any one access node. No node stores this:
// it is computed whenever a terminal is read.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>
#include <optional>
#include <set>

#include "forecast/capacity_forecast.hpp"
#include "forecast/cells.hpp"

namespace skylease::forecast {

/// Returns true if two access nodes cover `position` at every instant of `horizon` from `epoch`, by
/// the rule of admission control. It is a pure function, which takes up to seconds.
bool is_protected(const Network& network, const ForecastHorizon& horizon, const LatLon& position,
                  Epoch epoch);

/// Memoizes `is_protected`. Thread-safe. `network` must outlive it, and must not change.
class ProtectionCache {
 public:
  ProtectionCache(const Network& network, const ForecastHorizon& horizon);

  /// Counts only the cells that can carry `load`, of which it reads the terms and the losses.
  bool is_protected(const LatLon& position, Epoch epoch, AdmissionLoad load = {});

 private:
  /// Satellites are forecast from the start of the period of an epoch, when first needed.
  struct Period {
    Epoch start_epoch = 0;
    std::optional<CapacityForecast> subset_forecast;
    std::optional<CapacityForecast> forecast;
  };

  Epoch get_period_start(Epoch epoch) const;
  /// Returns the fewest satellites in view of `tile`, or a lower bound of at least two.
  std::size_t compute_satellite_count(TileId tile, Epoch start_epoch);
  std::size_t count_satellites(std::optional<CapacityForecast>& forecast, const Network& network,
                               TileId tile) const;

  const Network& network_;
  ForecastHorizon horizon_;
  Tunables tunables_;
  std::set<Epoch> change_epochs_;  ///< In these, a satellite enters service or a new orbit.
  /// Guards the cells and the counts. A known tile therefore never waits for a forecast.
  std::mutex mutex_;
  CellLocator cells_;
  std::optional<Epoch> cells_epoch_;
  Epoch counts_epoch_ = 0;  ///< The start of the period of `satellite_counts_`.
  boost::unordered_flat_map<TileId, std::size_t> satellite_counts_;
  /// Held while waiting for `forecast_mutex_`, so that its owner cannot take it again first.
  std::mutex turnstile_mutex_;
  std::mutex forecast_mutex_;  ///< Guards `period_`.
  /// Of a large constellation. It shows far sooner that most tiles are protected.
  std::optional<Network> subset_;
  Period period_;
};

}  // namespace skylease::forecast

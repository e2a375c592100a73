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

  bool is_protected(const LatLon& position, Epoch epoch);

 private:
  /// The satellites' coverage is forecast from the start of the period of an epoch.
  struct Period {
    Epoch start_epoch = 0;
    CapacityForecast forecast;
  };

  Period& get_period(Epoch epoch);

  const Network& network_;
  ForecastHorizon horizon_;
  Tunables tunables_;
  std::set<Epoch> change_epochs_;  ///< In these, a satellite enters service or a new orbit.
  std::mutex mutex_;
  CellLocator cells_;
  std::optional<Epoch> cells_epoch_;
  std::optional<Period> period_;
};

}  // namespace skylease::forecast

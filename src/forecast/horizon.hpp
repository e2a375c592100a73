#pragma once

#include <algorithm>

#include "core/time.hpp"

namespace skylease {

inline constexpr Duration default_horizon_length = 24h;

/// How far ahead a minimum must fit: for `length`, or until `end` if that is sooner, and always for
/// one orbit. The default is one orbit.
struct ForecastHorizon {
  /// Ignores the lower limit of one orbit.
  Epoch get_end_epoch(Epoch epoch) const {
    return std::min(get_epoch(end), epoch + length / epoch_duration);
  }

  Time end{};
  Duration length = default_horizon_length;
  /// Minimums need not fit in the tightest instants of an area that sum to this share of the time.
  double ignored_time_share = 0;
};

}  // namespace skylease

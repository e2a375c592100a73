// The state of an itinerary's quote between its slices. See journal/quote-slices.md.
#pragma once

#include "forecast/capacity_forecast.hpp"

namespace skylease {

/// Belongs to one `CapacityForecast`, which writes all members after `period`.
struct QuoteProgress {
  /// Loads are in reference units.
  struct Visit {
    TileId tile{};
    std::vector<EpochRange> ranges;
    std::optional<AdmissionVerdict> verdict{};  ///< Absent until the tile is tested.
    double spare_load = 0;                      ///< What the tile can take besides the booking.
    double growth = 0;  ///< The part of `BookedLoads::sum_growth` that `spare_load` accounts for.
    double tile_load = 0;  ///< The same for the open-ended minimums of the tile.
  };

  bool needs_maximums = false;  ///< Otherwise the maximums of the result are 0.
  EpochRange period;            ///< The visits outside it are not tested.

  std::optional<std::uint64_t> restart_count{};  ///< Of the window in which `visits` were tested.
  std::vector<Visit> visits{};
  Quote quote{};
  /// Counts the first `visits` whose maximums are in `quote`. Absent until all have a verdict.
  std::optional<std::size_t> refined_count{};
};

}  // namespace skylease

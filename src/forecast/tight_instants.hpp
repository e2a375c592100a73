// The instants at which a tile sees the fewest satellites, or reaches the least through them.
#pragma once

#include <limits>

#include "forecast/ledger.hpp"
#include "forecast/pass_schedule.hpp"

namespace skylease::forecast {

/// Two pairs of satellites can be in line at once, because shells are symmetric.
inline constexpr int in_line_satellite_count = 4;

struct TightInstants {
  /// A covered instant.
  struct Instant {
    TileLinks get_links() const { return {links, routes}; }

    Epoch epoch = 0;
    std::vector<TileLink> links;
    Routes routes;
  };

  /// Returns the least `TileLinks::count_paths` of the instants, or 0 if there is a gap.
  std::size_t get_min_path_count() const;
  /// Returns an instant with that count. Requires a gap or an instant.
  Epoch find_sparsest_epoch() const;

  std::optional<Epoch> gap_epoch;  ///< An instant without a satellite in view.
  std::vector<Instant> covered;
  std::size_t frame_count = 0;  ///< Computed in the search for avoided satellites.
};

struct SearchLimits {
  /// Avoided satellites are searched in this many intervals, in periods with the fewest satellites
  /// first. The limit does not apply where one in-line event would end the tile's protection.
  std::size_t max_interval_count = std::numeric_limits<std::size_t>::max();
  /// Ends that search at the first instant with fewer than two satellites.
  bool stops_if_unprotected = false;
  /// See `ForecastHorizon`.
  double ignored_time_share = 0;
};

/// `schedule` has the passes over `centre`.
TightInstants find_tight_instants(const Network& network, const Vec3& centre, PassSchedule schedule,
                                  const SearchLimits& limits);

}  // namespace skylease::forecast

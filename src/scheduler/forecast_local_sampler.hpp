// Keeps local samples at the tightest instants of every area whose minimums approach its capacity.
#pragma once

#include "scheduler/forecast_contention.hpp"

namespace skylease::forecast {

class LocalSampler {
 public:
  LocalSampler(const Network& network, ForecastWindow& window,
               const std::deque<TileAccount>& accounts)
      : network_(network), window_(window), accounts_(accounts) {}

  /// Returns true if the surveyed tile is contended and lacks current local samples.
  bool needs_samples(const TileAccount& account) const;
  /// Works on the samples around `position`, or on an unfinished area, for about `max_work` links.
  /// Returns the work done. It can invalidate all references to the window's samples.
  std::size_t continue_sampling(const Vec3& position, Epoch epoch, std::size_t max_work);
  /// Call when the quota of minimums at `position` has grown by `added_load` reference units.
  void record_growth(const Vec3& position, double added_load);
  /// Call when the window has dropped its local samples.
  void clear();

 private:
  struct Area {
    Vec3 centre;
    /// Once this is used up, other instants may be the tightest. In reference units.
    double remaining_growth = 0;
  };

  void start_scan(const Vec3& position, Epoch epoch);

  const Network& network_;
  ForecastWindow& window_;
  const std::deque<TileAccount>& accounts_;
  std::vector<Area> areas_;  ///< Without the area of `scan_`.
  std::optional<ContentionScan> scan_;
};

}  // namespace skylease::forecast

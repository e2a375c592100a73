// Keeps local samples at the tightest instants of every area whose minimums approach its capacity.
#pragma once

#include "forecast/borders.hpp"
#include "forecast/contention.hpp"

namespace skylease::forecast {

class LocalSampler {
 public:
  LocalSampler(const Network& network, const BeamReach& reach, ForecastWindow& window,
               AccountTable& accounts)
      : network_(network), reach_(reach), window_(window), accounts_(accounts) {}

  /// Returns true if the surveyed tile needs local samples and has no current ones.
  bool needs_samples(const TileAccount& account) const;
  /// Works on the samples around `account`, or on an unfinished area, for about `max_work` links.
  /// It can invalidate references to the window's areas.
  void continue_sampling(const TileAccount& account, Epoch epoch, std::size_t max_work);
  bool is_scanning() const { return scan_.has_value(); }
  /// Call when the quota of minimums of `account` has grown by `added_load` reference units.
  void record_growth(const TileAccount& account, double added_load);
  /// Call when the minimums of the surveyed `account` exceed its limit with current samples.
  void record_refusal(const TileAccount& account);
  /// Lowers the limit of the surveyed `account` to that of its last refusal after a scan, unless
  /// competing load has been released since. A scan for another tile can have replaced the samples
  /// that showed that limit, and repeated requests would otherwise scan in turn for ever.
  void apply_scanned_limit(TileAccount& account) const;
  /// Call when the window has dropped its local samples.
  void clear();

 private:
  /// Loads are in reference units.
  struct Area {
    /// Also counts the load that `account` has requested but not reserved.
    bool is_outdated_for(const TileAccount& account) const;

    Vec3 centre;
    SnrBin highest_min_bin = 0;  ///< See `ContentionScan`.
    double scanned_load = 0;
    /// While the competing tiles stay below these loads, about the same instants are the area's
    /// tightest.
    boost::unordered_flat_map<TileId, double> tolerated_loads;
    double excess_load = 0;  ///< Above `tolerated_loads`.
    double min_spare_capacity = std::numeric_limits<double>::max();
  };

  struct Refusal {
    double limit = 0;
    std::uint64_t trim_count = 0;
  };

  /// Returns how often the tiles near `account` have given up quota, or nothing while the ledgers
  /// still hold some of it.
  std::optional<std::uint64_t> count_trims(const TileAccount& account) const;
  void add_area(const ContentionScan& scan);
  void start_scan(const TileAccount& account, Epoch epoch);

  const Network& network_;
  const BeamReach& reach_;
  ForecastWindow& window_;
  AccountTable& accounts_;
  std::vector<Area> areas_;  ///< Without the area of `scan_`.
  std::optional<ContentionScan> scan_;
  std::optional<TileId> scanned_tile_;  ///< Whose request worked on the last scan.
  boost::unordered_flat_map<TileId, Refusal> refusals_;
};

}  // namespace skylease::forecast

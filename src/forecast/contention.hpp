// Neighbouring tiles can have separate beams at every regular sample, and yet share all of them at
// some instant in between. Such instants need ledgers of their own.
#pragma once

#include "forecast/account_table.hpp"
#include "forecast/borders.hpp"

namespace skylease::forecast {

/// The samples of a scan have the tiles within this distance of its centre.
inline double get_local_area_radius_km(const BeamReach& reach) {
  return std::max(scanned_area_radius_km + reach.get_reach_km(), competitor_radius_km);
}

/// A resumable search of the horizon for the instants at which an area's minimums fit worst. It
/// screens the later orbits with few clusters, evaluates the tightest of those instants and a grid
/// over the first orbit with all clusters, and then refines the result.
class ContentionScan {
 public:
  ContentionScan(const Network& network, ForecastWindow& window, AccountTable& accounts,
                 const Vec3& centre, Epoch epoch);

  const Vec3& get_centre() const { return centre_; }
  /// Returns the highest `min_bin` of the restricted minimums that the scan includes, or 0.
  SnrBin get_highest_min_bin() const { return highest_min_bin_; }
  bool is_finished() const { return pending_epochs_.empty(); }
  /// Evaluates instants for about `max_work` links, and returns the work done. Requires an
  /// unfinished scan.
  std::size_t scan_instants(std::size_t max_work);
  /// Returns the samples of a finished scan, with empty ledgers.
  LocalArea make_area(const BeamReach& reach) const;

 private:
  /// A tile that stands for itself and for the loaded tiles that are nearest to it.
  struct Cluster {
    const TileAccount* account = nullptr;
    double load = 0;
    bool counts_in_line_events = false;
    /// It has only restricted minimums, which are scanned once more without the others.
    bool is_restricted = false;
    /// For each scanned instant, the cluster's share of its beams' capacity over its load.
    std::vector<std::pair<float, Epoch>> capacity_ratios;
  };

  enum class Round : std::uint8_t { screening, grid, refinement };

  /// Returns up to `max_count` clusters of all minimums, and as many of the restricted ones.
  std::vector<Cluster> make_clusters(std::size_t max_count) const;
  std::vector<Cluster> make_clusters(std::size_t max_count, bool is_restricted) const;
  ScreeningCache::Key make_screening_key() const;
  void start_screening();
  void start_grid(std::vector<Epoch> screened_epochs);
  /// Writes one ratio per cluster for each of `epochs`, which are in one avoidance interval. It is
  /// negative without coverage.
  void scan_interval(std::span<const Epoch> epochs, std::span<float> capacity_ratios) const;
  void share_beams(const LinkLists& lists, const LocalSky& sky,
                   std::span<float> capacity_ratios) const;
  /// Removes the tightest instants that the horizon ignores.
  void remove_ignored_instants();
  std::vector<Epoch> select_tightest_epochs(std::size_t max_count);
  void finish_round();

  const Network& network_;
  ForecastWindow& window_;
  AccountTable& accounts_;
  Vec3 centre_;
  Epoch start_epoch_;
  Epoch grid_end_epoch_;
  Epoch end_epoch_;
  SnrBin highest_min_bin_ = 0;
  std::size_t median_satellite_count_ = 0;
  std::size_t max_sample_count_ = 0;
  std::vector<Cluster> clusters_;
  PassTable passes_;  ///< Over any cluster.
  std::vector<Epoch> pending_epochs_;
  ScreeningCache::Key screening_key_;
  Round round_ = Round::screening;
  std::vector<Epoch> selected_epochs_;
};

}  // namespace skylease::forecast

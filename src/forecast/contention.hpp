// Neighbouring tiles can have separate beams at every regular sample, and yet share all of them at
// some instant in between. Such instants need ledgers of their own.
#pragma once

#include "forecast/account.hpp"

namespace skylease::forecast {

/// A scan finds the tightest instants of all tiles within this distance of its centre.
inline constexpr double scanned_area_radius_km = 600;
/// Includes the tiles that share most beams with the edge of that area.
inline constexpr double competitor_radius_km = 2 * scanned_area_radius_km;

inline bool is_in_area(const Vec3& centre, const Vec3& position) {
  return get_length(position - centre) <= scanned_area_radius_km;
}

inline bool competes_with_area(const Vec3& centre, const Vec3& position) {
  return get_length(position - centre) <= competitor_radius_km;
}

/// A resumable search of the horizon for the instants at which an area's minimums fit worst. It
/// screens the later orbits with few clusters, evaluates the tightest of those instants and a grid
/// over the first orbit with all clusters, and then refines the result.
class ContentionScan {
 public:
  ContentionScan(const Network& network, ForecastWindow& window,
                 const std::deque<TileAccount>& accounts, const Vec3& centre, Epoch epoch);

  const Vec3& get_centre() const { return centre_; }
  bool is_finished() const { return pending_epochs_.empty(); }
  /// Evaluates one instant and returns the work done, in links. Requires an unfinished scan.
  std::size_t scan_next_instant();
  /// Removes and returns one result of a finished scan.
  std::optional<Epoch> take_instant();

 private:
  /// A tile that stands for itself and for the loaded tiles that are nearest to it.
  struct Cluster {
    const TileAccount* account = nullptr;
    double load = 0;
    /// For each scanned instant, the cluster's share of its beams' capacity over its load.
    std::vector<std::pair<float, Epoch>> capacity_ratios;
    std::vector<TileLink> links;  ///< At the instant being scanned.
    float weight = 0;
  };

  enum class Round : std::uint8_t { screening, grid, refinement };

  std::vector<Cluster> make_clusters(std::size_t max_count) const;
  ScreeningCache::Key make_screening_key() const;
  void start_screening();
  void start_grid(std::vector<Epoch> screened_epochs);
  void share_beams(std::size_t satellite_count);
  /// Removes the tightest instants that the horizon ignores.
  void remove_ignored_instants();
  std::vector<Epoch> select_tightest_epochs(std::size_t max_count);
  void finish_round();

  const Network& network_;
  ForecastWindow& window_;
  const std::deque<TileAccount>& accounts_;
  Vec3 centre_;
  Epoch start_epoch_;
  Epoch grid_end_epoch_;
  Epoch end_epoch_;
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

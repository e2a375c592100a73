// A tile's demand and the capacity that is reserved for it at every sample.
#pragma once

#include <limits>
#include <map>

#include "forecast/demand.hpp"
#include "forecast/window.hpp"

namespace skylease::forecast {

/// Loads are in reference units.
struct Quota {
  /// Sets `limit` from the tile's `capacity` on empty beams and the ledgers' `free_capacity`, which
  /// is negative if the beams are overdrawn.
  void update_limit(double capacity, double free_capacity);
  /// Returns the most that any ledger holds for the tile.
  double get_held_load() const { return reserved + trimmed; }

  double reserved = 0;
  /// Given up since the last complete rebuild, so some ledgers still hold it.
  double trimmed = 0;
  std::uint32_t trim_count = 0;  ///< How often the tile has given up quota.
  /// The part of `reserved` that did not fit. It is not available to later requests.
  double overdraft = 0;
  /// The greatest load that fitted at `survey_epoch`.
  double limit = 0;
  Epoch survey_epoch = std::numeric_limits<Epoch>::min();
  Efficiency efficiency{};
  /// `limit` accounts for all competing load and the local samples. Only then can a request use the
  /// quota without a survey.
  bool is_verified = false;
  /// A tile in reach has overdrawn its quota. Without that, overdrawn beams only show that a
  /// rebuild has packed the same quotas less well.
  bool shares_overdraft = false;
  /// The last survey refused nothing, or much load has been released since.
  bool may_have_room = false;
};

/// The worst geometry of a tile over the horizon.
struct Outlook {
  std::size_t min_satellite_count = 0;
  Epoch sparsest_epoch = 0;  ///< It has that count, if the tile's tight instants were searched.
  TightestInstant tightest;  ///< The instant of `surviving_capacity`.
  /// The tightest capacity after the loss of one satellite, in reference units.
  double surviving_capacity = 0;
  /// The tightest capacity after the loss of one satellite, over the tightest without a loss.
  double surviving_fraction = 0;
  /// Much of that capacity is reserved or requested, by this tile and others.
  bool is_contended = false;
  /// The lowest clear-sky SNR of the best, second and third link that remain after that loss.
  std::array<float, max_links_per_user> link_snrs_db{};
};

/// The region's own minimums in one tile.
struct MinimumCounts {
  std::uint32_t total = 0;
  std::uint32_t with_cell = 0;
};

struct TileAccount {
  const Quota& get_quota(Constraint constraint) const { return quotas[to_index(constraint)]; }
  /// Returns the reference units that `load` needs under `constraint`.
  double get_required(Constraint constraint, const SatelliteLoad& load) const;
  double get_required(Constraint constraint) const {
    return get_required(constraint, demand.get_satellite_load());
  }
  bool has_outlook() const {
    return get_quota(Constraint::minimums).survey_epoch != Quota{}.survey_epoch;
  }
  /// Returns the load to report to other regions, without the foreign load. Under each constraint,
  /// its clear-sky rates take the same share of the beams in `links` as the tile's own users.
  TileLoad get_own_load(const SnrHistogram& links) const;
  /// Returns the most by which `demand` may exceed a quota, or 0.
  double get_shortfall() const;
  /// Returns the held load beyond the demand and its largest chunk.
  double get_released_load(Constraint constraint) const;
  /// Gives up unused quota. The ledgers regain it when they are rebuilt.
  void trim_quotas(Epoch epoch);

  TileId tile{};
  bool is_covered = false;  ///< By a satellite, at some instant of the window.
  bool had_own_load = false;
  Vec3 centre;
  Outlook outlook;  ///< Valid once the tile has been surveyed with a minimum.
  PerConstraint<Quota> quotas;
  TileDemand demand;
  MinimumCounts minimum_counts;
  /// Until then, minimums that need a survey get no decision.
  Epoch scan_deferral_end_epoch = std::numeric_limits<Epoch>::min();
  /// The forecast's count of unreserved loads when the tile's quota was last compared with them.
  std::uint64_t backlog_revision = 0;
  TightInstants tight_instants;
  /// The surviving links at the one of these instants that limited the minimums in the last survey.
  std::optional<SnrHistogram> limiting_links;
  Epoch tight_instants_epoch = std::numeric_limits<Epoch>::min();
  TightInstants later_instants;
  std::uint32_t later_revision = 0;  ///< Of the `LaterOrbits` in which those were searched.
};

/// The slow path of admission. It keeps the links of the tile that it surveyed last.
class TileSurveyor {
 public:
  /// `is_derating` stands in for local samples: it charges minimums so much more that a tile's
  /// tightest sample is as full as its tightest instant.
  TileSurveyor(ForecastWindow& window, bool is_derating)
      : window_(window), is_derating_(is_derating) {}

  /// Updates the outlook, and the limit of each constraint under which the tile has demand.
  /// Returns the work done, in links.
  std::size_t survey_tile(TileAccount& account, Epoch epoch);
  /// The same, but it finds `outlook.tightest` exactly, however small the tile's minimums are.
  void survey_tightest_instant(TileAccount& account, Epoch epoch);
  /// Raises the quotas of the surveyed tile to its demand, whether or not that fits. A verified
  /// quota also gets a chunk of the remaining capacity for later requests.
  void grow_quotas(TileAccount& account);
  /// Call when the window's samples have changed.
  void clear_link_cache() { link_cache_.clear(); }

 private:
  using SampleLinks = std::vector<std::vector<TileLink>>;

  /// Of the first tile of a sector that was surveyed under a dense sky.
  struct SectorInstants {
    TightInstants first;
    TightInstants later;
  };

  void find_links(const TileAccount& account, std::size_t sample_count);
  std::size_t survey_minimums(TileAccount& account, Epoch epoch, bool needs_own_search);
  std::size_t survey_floors(TileAccount& account, Epoch epoch);
  std::size_t refresh_tight_instants(TileAccount& account, Epoch epoch);
  std::size_t refresh_later_instants(TileAccount& account);
  void discard_outdated_instants();
  /// Returns null unless the sky of `account` is dense in the first orbit and in the later ones.
  const SectorInstants* find_sector_instants(const TileAccount& account, Epoch epoch,
                                             std::size_t& work);
  /// Returns the tight instants of the later orbits at the centre of the group of `tile`.
  const TightInstants& find_group_instants(TileId tile, std::size_t& work);
  std::size_t get_search_work(const TightInstants& instants) const;
  double find_free_capacity(Constraint constraint, const Quota& quota) const;

  ForecastWindow& window_;
  bool is_derating_;
  std::span<const std::vector<TileLink>> sample_links_;  ///< In one of the next two members.
  SampleLinks uncached_links_;
  /// Contended tiles are surveyed often, and at many local samples or satellites.
  std::map<TileId, SampleLinks> link_cache_;
  std::map<std::uint32_t, TightInstants> instants_by_group_;
  std::map<std::uint32_t, SectorInstants> instants_by_sector_;
  std::uint32_t shared_revision_ = 0;  ///< Of the `LaterOrbits` in which those were searched.
};

}  // namespace skylease::forecast

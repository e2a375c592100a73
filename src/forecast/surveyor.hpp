// The slow path of admission: what a tile's beams carry, and how much of that is free.
#pragma once

#include "forecast/account.hpp"

namespace skylease::forecast {

/// The tightest instants are searched for a tile that is heavy, or that has at most this many paths
/// at a sample or at the centre of its group.
inline constexpr std::size_t sparse_path_count = 4;

/// This many tiles of one group are surveyed by one thread, which reads their frames once.
inline constexpr std::size_t max_joint_survey_count = 8;

/// A tile's links at every sample that applies to it. It is valid until the window's samples
/// change.
struct Survey {
  struct Instant {
    Sample* sample = nullptr;
    TileLinks links;
  };

  TileAccount* account = nullptr;
  LinkLists regular_links;
  std::vector<std::pair<LocalArea*, LinkLists*>> areas;
  std::vector<Instant> instants;         ///< The regular samples come first.
  std::vector<double> empty_capacities;  ///< Of minimums, at the instants that have links.
  /// The least capacity on empty beams at these instants; infinite if none is covered.
  double sampled_capacity = 0;
  TileLinks tightest_links;  ///< At `Outlook::tightest`.
  /// The results of searches that the outlook includes.
  boost::container::small_vector<const TightInstants*, 2> searched_instants;
  double free_capacity = 0;  ///< In the ledgers, at the time of the survey.
  /// The most capacity that the ledgers have taken from the tile at any instant, at that time.
  double peak_used_capacity = 0;
  /// The tile's further requests that the caller has.
  std::size_t waiting_count = 0;
  /// A derated efficiency holds only up to this load, from which a survey searches more exactly.
  double max_derated_load = std::numeric_limits<double>::infinity();
  std::size_t growth_index = 0;  ///< The caller's count of reservations at that time.
  std::size_t work = 0;          ///< In links. Only its sum over one call is deterministic.
};

class TileSurveyor {
 public:
  /// `is_derating` stands in for local samples: it charges minimums so much more that a tile's
  /// tightest sample is as full as its tightest instant.
  TileSurveyor(ForecastWindow& window, bool is_derating)
      : window_(window), is_derating_(is_derating) {}

  /// Finds the links of `accounts`, which are distinct, and updates their outlooks and
  /// efficiencies. That writes no ledger, so the window's workers do it in parallel. With
  /// `needs_own_search` it finds `outlook.tightest` exactly, however small the minimums are.
  std::vector<Survey> survey_tiles(std::span<TileAccount* const> accounts, Epoch epoch,
                                   bool needs_own_search = false);
  /// Finds only the links and efficiencies of `accounts`, which take the outlook of `model`.
  std::vector<Survey> survey_links(std::span<TileAccount* const> accounts,
                                   const TileAccount& model);
  /// True if a survey would find more than `sparse_path_count` paths whatever the in-line events,
  /// which takes far less time to find out.
  bool has_many_paths(TileId tile);
  void update_limit(const Survey& survey, double free_capacity, Epoch epoch) const;

 private:
  /// At the centre of a sector under a dense sky.
  struct SectorInstants {
    TightInstants first;
    TightInstants later;
  };

  /// At the centre of a tile group under a dense sky, in the first orbit.
  struct GroupCentre {
    LinkLists sampled_links;
    TightInstants instants;
  };

  void discard_outdated_instants();
  /// Prepares the window for `accounts`, and returns their empty surveys.
  std::vector<Survey> start_surveys(std::span<TileAccount* const> accounts);
  /// `surveys` are in one tile group.
  void find_joint_links(std::span<Survey* const> surveys) const;
  void list_instants(Survey& survey) const;
  void update_coverage(Survey& survey, Epoch epoch) const;
  void survey_minimums(Survey& survey, Epoch epoch, bool needs_own_search) const;
  std::size_t refresh_tight_instants(TileAccount& account, Epoch epoch) const;
  std::size_t refresh_later_instants(TileAccount& account) const;
  /// Returns null unless the sky of `account` is dense in the first orbit and in the later ones.
  const SectorInstants* find_sector_instants(const TileAccount& account, Epoch epoch,
                                             std::size_t& work) const;
  /// Returns the tight instants of the later orbits at the centre of the group of `tile`.
  const TightInstants& find_group_instants(TileId tile, std::size_t& work) const;
  /// Returns the tightest capacity over the tightest sampled one at the centre of the group of
  /// `tile`, in the first orbit.
  double find_group_derating(TileId tile, const Efficiency& efficiency, Epoch epoch,
                             std::size_t& work) const;
  std::size_t get_search_work(const TightInstants& instants) const;

  ForecastWindow& window_;
  bool is_derating_;
  std::map<std::uint32_t, Memo<TightInstants>> instants_by_group_;
  std::map<std::uint32_t, Memo<SectorInstants>> instants_by_sector_;
  boost::unordered_flat_map<std::uint32_t, int> min_pass_counts_by_group_;
  std::uint32_t shared_revision_ = 0;  ///< Of the later orbits in which those were searched.
  std::map<std::uint32_t, Memo<GroupCentre>> centres_by_group_;
  Epoch centres_start_epoch_ = 0;  ///< Of the window in which those were searched.
};

/// Reads the ledgers.
double find_free_capacity(const Survey& survey);
/// Returns what keeps the minimums of the surveyed tile from exceeding its limit.
Bottleneck find_bottleneck(const Survey& survey);
std::size_t sum_work(std::span<const Survey> surveys);

/// Raises the quota of the surveyed tile to its demand, whether or not that fits. A verified quota
/// also gets a chunk of the remaining capacity for later requests. Returns the growth.
double grow_quota(const Survey& survey);

}  // namespace skylease::forecast

// Reserves the capacity of satellites for the demands of tiles.
#pragma once

#include "forecast/backlog.hpp"
#include "forecast/booked_share.hpp"
#include "forecast/local_sampler.hpp"
#include "forecast/rebuild_cycle.hpp"
#include "forecast/shortfall_search.hpp"
#include "forecast/surveyor.hpp"

namespace skylease::forecast {

enum class Fit : std::uint8_t { fits, exceeds_limit, needs_survey, needs_scan };

class Reservations {
 public:
  /// For `minimums` it stands for the whole network: it uses threads, and has work budgets per
  /// area.
  Reservations(const Network& network, const Tunables& tunables, const ForecastHorizon& horizon,
               Constraint constraint);

  AccountTable& get_accounts() { return accounts_; }
  ForecastWindow& get_window() { return window_; }
  BeamReach& get_beam_reach() { return beam_reach_; }
  BookedLoads& get_booked_loads() { return booked_loads_; }
  bool has_dense_sky() const { return has_dense_sky_; }
  Epoch get_epoch() const { return epoch_; }
  bool is_window_complete() const { return is_window_complete_; }
  /// The factor by which background work exceeds that of one region.
  std::size_t get_work_scale() const;

  /// The methods below, but `handle_demand_change`, require a complete window.
  ForecastWindow::Change advance_window(Epoch epoch);
  void handle_demand_change(const TileAccount& account);
  /// Makes the next request in each full tile survey it again.
  void handle_mass_release();
  /// Does one epoch's work on the backlog and on rebuilds.
  void run_background_work();
  /// While this is true, released capacity may be missing from the ledgers.
  bool is_rebuild_urgent() const { return rebuilds_.is_urgent(); }
  void continue_urgent_rebuild();

  /// It ends the validity of earlier surveys.
  std::vector<Survey> survey_tiles(std::span<TileAccount* const> accounts,
                                   bool needs_own_search = false);
  /// Tests the demand of the surveyed account, which need not be in the table, and reserves nothing
  /// for it. The account's limit then excludes `share`, which the bookings of `scope` take.
  Fit test_survey(const Survey& survey, const BookingScope& scope, BookedShare& share);
  /// Surveys `account` and updates its limit in the same way, but starts no scan or rebuild.
  void refresh_limit(TileAccount& account, const BookingScope& scope, bool needs_own_search);
  /// Makes the next request in the tile of `account` survey it, and returns its unused quota soon.
  void expire_quota(TileAccount& account);
  /// If the demand of `account` fits, its quota then covers the demand. `survey` is null, or of
  /// `account` with about this demand. With `needs_current_limit`, the limit of a tile that fits is
  /// then about current.
  Fit try_reserve(TileAccount& account, const Survey* survey, bool needs_current_limit = false);
  /// Returns a lower estimate of the further floors that fit, in reference units.
  double estimate_spare_load(const TileAccount& account);
  /// Works on the local samples that `account` lacks, or on an unfinished scan, for a bounded time.
  /// It ends the validity of surveys.
  void continue_scan(const TileAccount& account);
  bool is_scanning() const { return local_sampler_.is_scanning(); }

  /// The work is unbounded.
  void reserve_backlog();
  bool has_many_paths(TileId tile) { return surveyor_.has_many_paths(tile); }
  /// Updates the outlook and the limits. See `TileSurveyor::survey_tiles`.
  void refresh_account(TileAccount& account, bool needs_own_search);
  ShortfallSearch make_shortfall_search(const GatewayPool& gateway_pool, bool tolerates_error);
  /// The same for the area around `centre`, with `accounts` that are in no ledger.
  ShortfallSearch make_area_search(AccountTable& accounts, const Vec3& centre,
                                   const GatewayPool& gateway_pool, bool tolerates_error);

 private:
  struct Growth {
    Vec3 centre;
    double load = 0;
  };

  /// Also counts the quotas that other tiles have reserved since `survey`.
  void update_limit(const Survey& survey);
  std::optional<Fit> test_quota(TileAccount& account, bool needs_current_limit);
  /// False if loads that came without a request can have taken the capacity of the tile's quota.
  bool is_quota_current(TileAccount& account, double required, bool needs_current_limit);
  void handle_refusal(const TileAccount& account);
  bool needs_scan(const TileAccount& account) const;
  /// Reserves for a bounded part of the nearby backlog that could change the surveyed tile's
  /// answer. Returns true if there was any.
  bool reserve_for_competitors(const TileAccount& account, double required);
  /// Returns the work done, in links.
  std::size_t reserve_unconditionally(std::span<const std::uint32_t> account_indexes);
  void grow_surveyed_quota(const Survey& survey);
  std::size_t get_max_survey_count() const;

  const Network& network_;
  bool is_whole_network_;
  BeamReach beam_reach_;
  ForecastWindow window_;
  bool has_dense_sky_;
  TileSurveyor surveyor_;
  AccountTable accounts_;
  std::vector<Growth> growths_;  ///< Since the oldest valid survey.
  BookedLoads booked_loads_{beam_reach_, window_.get_constraint()};
  BookedShareFinder booked_shares_;
  Backlog backlog_;
  std::uint64_t backlog_revision_ = 0;  ///< Counts the minimums that have exceeded their quota.
  LocalSampler local_sampler_{network_, beam_reach_, window_, accounts_};
  RebuildCycle rebuilds_{window_, accounts_};
  /// By sector, until when it counts as overloaded.
  std::map<std::uint32_t, Epoch> overload_end_epochs_;
  Epoch epoch_ = std::numeric_limits<Epoch>::min();
  bool is_window_complete_ = false;
};

}  // namespace skylease::forecast

// How much of a tile's capacity the bookings take. journal/bookings.md explains the method.
#pragma once

#include "forecast/account_table.hpp"
#include "forecast/booked_loads.hpp"
#include "forecast/surveyor.hpp"

namespace skylease::forecast {

/// Without a search of a tile's tightest instants, only this fraction of its capacity is certain.
inline constexpr double unsearched_capacity_fraction = 0.5;

struct BookedShare {
  double load = 0;             ///< In reference units of the tile.
  std::optional<Epoch> epoch;  ///< When they take it. Absent for an upper estimate.
};

/// Selects the bookings that a request competes with.
struct BookingScope {
  std::span<const EpochRange> ranges;  ///< Empty for an open-ended request.
  /// If not null, the share is needed also where an upper estimate decides the request. It is
  /// stored here, for further surveys of the same tile.
  std::optional<BookedShare>* exact_share = nullptr;
};

/// Returns how much of its limit a tile without local samples lacks if its neighbours take as much
/// from it at its tightest instant as at any sample.
double compute_sampling_error(const Survey& survey);

/// Accounts that are in no ledger. They keep the results of geometric searches.
class ScratchAccounts {
 public:
  /// Returns an account without demand or quota. It is valid until `discard_excess`.
  TileAccount& reset_account(TileId tile);
  /// Returns a copy of the account of `tile`, so that no route adds accounts to `table`. It calls
  /// `discard_excess` first.
  TileAccount& copy_account(AccountTable& table, TileId tile);
  void discard_excess();
  void clear() { accounts_.clear(); }

 private:
  std::map<TileId, TileAccount> accounts_;
};

/// Places the bookings of their busiest instants on copies of the ledgers.
class BookedShareFinder {
 public:
  BookedShareFinder(const Network& network, const Tunables& tunables, BookedLoads& loads,
                    TileSurveyor& surveyor)
      : loads_(loads), surveyor_(surveyor), unit_costs_(network, tunables) {}

  /// The quota of the surveyed tile has the limit that holds without bookings.
  BookedShare find_share(const Survey& survey, const BookingScope& scope, Epoch epoch);

 private:
  BookedShare compute_share(const Survey& survey, const BookingScope& scope, Epoch epoch);
  /// Returns one account for each cluster of the bookings in reach, the nearest first.
  std::vector<TileAccount*> make_clusters(const TileAccount& target, Epoch booked_epoch);
  double compute_taken_load(const Survey& survey, Epoch booked_epoch);

  BookedLoads& loads_;
  TileSurveyor& surveyor_;
  UnitCosts unit_costs_;
  ScratchAccounts accounts_;
  BeamLedger ledger_{Constraint::minimums};
};

}  // namespace skylease::forecast

// Finds the places and times at which the bookings do not fit. See journal/bookings.md.
#pragma once

#include <queue>

#include "forecast/reservations.hpp"

namespace skylease::forecast {

/// Returns the tiles along `itinerary` from `first_epoch` on, each with a nominal epoch of its
/// first visit, in order of time. It is far faster than `Itinerary::list_visits`, and can omit a
/// tile that the terminal enters by less than a tile's radius. The neighbour of that tile shares
/// its beams.
std::vector<std::pair<Epoch, TileId>> sample_visits(const Itinerary& itinerary, Epoch first_epoch);

/// One resumable pass over the tiles that bookings visit. It reserves nothing. The test of an
/// admission selects the tiles that are nearly full. For their busiest epochs, a `ShortfallSearch`
/// then runs on a snapshot of the area in which the bookings are open-ended minimums.
class BookedShortfallSearch final : public ResumableSearch {
 public:
  BookedShortfallSearch(Reservations& reservations, const GatewayPool& gateway_pool,
                        UnitCosts& unit_costs, bool tolerates_error)
      : reservations_(reservations),
        gateway_pool_(gateway_pool),
        unit_costs_(unit_costs),
        tolerates_error_(tolerates_error) {}

  std::optional<std::size_t> run_step(Epoch epoch) override;
  std::vector<Shortfall> list_shortfalls() const override;

 private:
  struct VisitedTile {
    AdmissionLoad load;          ///< Of the highest minimum that visits it.
    double booked_rate_bps = 0;  ///< The sum of all that do.
  };

  struct Candidate {
    bool operator<(const Candidate& other) const { return load_share < other.load_share; }

    TileId tile{};
    Epoch epoch = 0;
    double load_share = 0;  ///< Of the tile's capacity.
  };

  struct Snapshot {
    Vec3 centre;
    Epoch epoch = 0;
    /// Identifies the bookings in the area, in ascending order. They can have been removed since.
    std::vector<const BookedLoad*> bookings;
    bool has_shortfall = false;
  };

  std::size_t add_visits(const BookedLoad& booking, Epoch epoch);
  void check_gateways(Epoch epoch);
  std::optional<std::size_t> dispatch_step(Epoch epoch);
  std::size_t screen_next_tile(Epoch epoch);
  /// Requires that `account` is a copy. Returns whether over `fraction` of its capacity is spare.
  /// With `exact_share` it uses no estimate, and stores the share of the bookings there.
  bool has_spare_fraction(TileAccount& account, const AdmissionLoad& load, double fraction,
                          std::optional<BookedShare>* exact_share = nullptr);
  void add_candidates(const TileAccount& account, const std::optional<BookedShare>& share,
                      Epoch epoch);
  /// Does nothing if an earlier snapshot of the area stands for `candidate`.
  std::size_t start_snapshot(const Candidate& candidate);
  void fill_snapshot_accounts(const Vec3& centre, std::span<const BookedLoads::LocatedLoad> loads);
  void finish_snapshot();
  /// `load` has no cell that carries it.
  void update_account(TileAccount& account, const AdmissionLoad& load, int sign);

  Reservations& reservations_;
  BookedLoads& loads_ = reservations_.get_booked_loads();
  const GatewayPool& gateway_pool_;
  UnitCosts& unit_costs_;
  bool tolerates_error_;
  std::size_t next_booking_index_ = 0;
  bool has_all_visits_ = false;
  std::map<TileId, VisitedTile> unscreened_tiles_;
  std::optional<std::uint32_t> sampled_block_;   ///< The last one whose heaviest tile was screened.
  std::map<Epoch, double> backhaul_steps_kbps_;  ///< Beyond the replaced loads.
  ScratchAccounts screened_accounts_;
  std::priority_queue<Candidate> candidates_;
  std::vector<Snapshot> snapshots_;
  std::optional<AccountTable> snapshot_accounts_;
  std::optional<ShortfallSearch> snapshot_search_;  ///< Of the last of `snapshots_`.
  std::vector<Shortfall> shortfalls_;
};

}  // namespace skylease::forecast

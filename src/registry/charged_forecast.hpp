#pragma once

#include <boost/container/small_vector.hpp>
#include <map>
#include <set>

#include "forecast/cells.hpp"
#include "registry/booked_users.hpp"
#include "registry/charge_table.hpp"

namespace skylease::registry {

/// A leader's charges, the uncommitted ones too, and the forecast that has their loads. A user in
/// transfer has a charge in two regions, of which the forecast has the later one.
class ChargedForecast {
 public:
  /// By region, in order.
  using Changes = std::map<RegionId, std::vector<LedgerEntry>>;

  ChargedForecast(const Network& network, const Tunables& tunables, const ForecastHorizon& horizon,
                  RouteSource routes = {})
      : forecast_(network, tunables, horizon),
        cells_(network, horizon),
        fade_margin_db_(tunables.fade_margin_db),
        itineraries_(network, tunables, horizon, forecast_,
                     std::bind_front(&ChargedForecast::copy_loads, this)),
        bookings_(itineraries_, std::move(routes), horizon.end) {}
  ChargedForecast(const ChargedForecast&) = delete;
  ChargedForecast& operator=(const ChargedForecast&) = delete;

  /// Adds the charges of the replicated table.
  void inherit_charges(std::span<const std::pair<RegionId, LedgerEntry>> charges);
  /// Applies what `region` states. A departure counts only if the user is charged already, or if
  /// `accepts_any_departure`.
  void apply_report(RegionId region, const LedgerEntry& entry, bool accepts_any_departure);
  /// Between these two, `region` reports all of its charges. The second ends the others.
  void begin_ledger(RegionId region) { ++regions_[region].reading_count; }
  void complete_ledger(RegionId region);

  /// Appends some of the departures to `destination`.
  void list_departures(RegionId destination, std::vector<LedgerEntry>& departures) const;
  /// Ends the charge `departure`, whose destination has reported what became of the user.
  void end_departure(const LedgerEntry& departure);

  /// Returns the verdict on each request that the forecast has time for, and charges the holds.
  std::vector<std::optional<AdmissionVerdict>> admit_requests(
      std::span<const std::pair<RegionId, LedgerEntry>> requests, Epoch epoch);
  void advance_epoch(Epoch epoch);

  /// Sets the epoch that decides which charges a booking covers. Call it before the other methods.
  void advance_bookings(Epoch epoch);
  /// Returns the rank epoch of the booking that grants the hold `request`, or 0.
  std::uint32_t find_booked_epoch(const LedgerEntry& request) const;
  // See `BookedUsers` for these.
  void set_bookings(const wire::Customer& row);
  void set_row(const wire::Customer& row);
  /// A user that is charged books at its measured loss.
  std::optional<Quote> try_book(UserId user, wire::Booking& booking, ItineraryTest& test);
  AdmissionLoad make_load(const LedgerEntry& entry);

  Changes take_changes() { return std::exchange(changes_, {}); }
  CapacityForecast& get_forecast() { return forecast_; }
  ItineraryForecast& get_itinerary_forecast() { return itineraries_; }
  /// Returns the sum of the minimums that the forecast has.
  std::uint64_t get_charged_rate_bps() const { return charged_rate_bps_; }
  std::uint64_t get_booked_rate_bps() const { return bookings_.get_booked_rate_bps(); }
  bool has_uncommitted_replacement() const { return bookings_.has_uncommitted_replacement(); }

 private:
  struct Charge {
    LedgerEntry entry;
    std::optional<AdmissionLoad> load;  ///< What the forecast has, unless `is_booked`.
    bool is_booked = false;             ///< A booking in the forecast covers `load`.
    std::uint32_t reading_count = 0;    ///< Of the region, at the last report.
  };

  struct RegionCharges {
    boost::unordered_flat_map<UserId, Charge> charges;
    std::uint32_t reading_count = 0;
  };

  Charge* find_charge(RegionId region, UserId user);
  void count_load(Charge& charge, const std::optional<AdmissionLoad>& load, bool is_booked);
  void copy_loads(CapacityForecast& target) const;
  void replace_load(Charge& charge, const std::optional<AdmissionLoad>& load,
                    bool is_booked = false);
  /// Returns the charges of `user` in all regions.
  boost::container::small_vector<Charge*, 2> list_charges(UserId user);
  /// Returns a refusal, or else charges the hold `request` of a user that books `route`.
  std::optional<AdmissionVerdict> admit_route(RegionId region, const LedgerEntry& request,
                                              const BookedLoad& route);
  void hold_booked_request(RegionId region, const LedgerEntry& request);
  std::optional<BookedUsers::Cover> find_request_cover(const LedgerEntry& request) const;
  void update_load(Charge& charge);
  void update_loads(UserId user);
  void update_replaced_load(UserId user);
  /// Returns the regions whose charges of `user` name a destination.
  boost::container::small_vector<RegionId, 2> list_sources(UserId user) const;
  /// Stores `entry`, or ends the charge. `added_load` is one that the forecast has just admitted.
  void store_charge(RegionId region, const LedgerEntry& entry,
                    const std::optional<AdmissionLoad>& added_load = std::nullopt);
  void change_charge(RegionId region, const LedgerEntry& entry,
                     const std::optional<AdmissionLoad>& added_load = std::nullopt);
  void end_charge(RegionId region, LedgerEntry entry);
  /// Tests `request` in place of the user's `charge`, which can be null, and of its bookings there.
  std::optional<AdmissionVerdict> admit_replacement(RegionId region, const LedgerEntry& request,
                                                    Charge* charge, Epoch epoch);

  CapacityForecast forecast_;
  forecast::CellLocator cells_;
  double fade_margin_db_;
  ItineraryForecast itineraries_;
  BookedUsers bookings_;
  Epoch epoch_ = 0;
  std::map<RegionId, RegionCharges> regions_;
  std::set<std::pair<UserId, RegionId>> sources_;
  /// The destination, user and source of each charge in the state `transferred`.
  std::set<std::tuple<RegionId, UserId, RegionId>> departures_;
  Changes changes_;
  std::uint64_t charged_rate_bps_ = 0;
};

}  // namespace skylease::registry

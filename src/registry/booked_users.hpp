#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <memory>
#include <set>

#include "customer/bookings.hpp"
#include "customer/wire_terms.hpp"
#include "protocol/ledger_entry.hpp"
#include "registry/itinerary_forecast.hpp"

namespace skylease::registry {

/// The routes of the populations with `book_route`, or null if there are none.
using RouteSource = std::shared_ptr<const RouteTable>;

/// The bookings in a leader's forecast, the uncommitted ones too, by user. That of a generated user
/// is stored nowhere: it follows from its charge and its route.
class BookedUsers {
 public:
  /// A booking that the terminal is within.
  struct Cover {
    AdmissionReason reason = AdmissionReason::none;
    std::uint32_t rank_epoch = 0;  ///< 0 for a route.
  };

  BookedUsers(ItineraryForecast& forecast, RouteSource routes, Time run_end)
      : forecast_(forecast), routes_(std::move(routes)), end_epoch_(get_epoch(run_end)) {}

  bool has_bookings(UserId user) const { return users_.contains(user); }
  /// Sets the open-ended load that the forecast has of `user`, which has bookings. A booking that
  /// stays in the tile of `load` then counts only with its excess.
  void set_replaced_load(UserId user, const std::optional<AdmissionLoad>& load);
  bool is_empty() const { return users_.empty() && !routes_; }
  /// Returns the sum of the minimums of all bookings that have not ended.
  std::uint64_t get_booked_rate_bps() const { return booked_rate_bps_; }
  /// Whether the forecast can have more than either outcome of a replacement needs.
  bool has_uncommitted_replacement() const { return !replacing_users_.empty(); }
  /// Replaces the bookings of a customer by those of `row`.
  void set_bookings(const wire::Customer& row, Epoch epoch);
  /// Replaces what decides whether a customer is within a booking, and keeps its bookings.
  void set_row(const wire::Customer& row);
  /// Tests `booking` in place of the user's one with its identifier, and keeps it if it fits.
  /// Until `set_bookings`, one load that covers both then counts, or else both do.
  std::optional<Quote> try_book(UserId user, const wire::Booking& booking, ItineraryTest& test,
                                Epoch epoch);

  /// Whether `user` is a generated one that books its route with each minimum.
  bool has_route(UserId user, Epoch epoch) const {
    return routes_ && epoch < std::min(end_epoch_, routes_->get_end_epoch(user));
  }
  /// Returns the booking that the charge `entry` of such a user needs.
  BookedLoad make_route(const LedgerEntry& entry, Epoch epoch) const;
  /// Tests `route` in place of the user's present one, and reserves nothing.
  std::optional<Quote> try_quote_route(UserId user, const BookedLoad& route, Epoch epoch);
  /// Makes the route of a generated user follow its charge `entry`. With null, it ends the route.
  void update_route(UserId user, const LedgerEntry* entry, Epoch epoch);

  /// Returns the booking that reserves what `entry` needs in `epoch` without rain.
  std::optional<Cover> find_cover(const LedgerEntry& entry, Epoch epoch) const;
  /// Removes the bookings that have ended. Returns the users whose cover can have changed without a
  /// change of their charge.
  std::vector<UserId> advance_epoch(Epoch epoch);

 private:
  struct Booking {
    std::uint64_t id = 0;  ///< 0 for a route.
    BookedLoad booked;
    bool is_unprotected = false;
    bool is_in_replacement = false;  ///< The old or new version of an uncommitted replacement.
    std::uint32_t reserved_bps = 0;  ///< The part of its rate that an open-ended load reserves.
    std::optional<BookedLoad> charged{};  ///< The remainder, if any. The forecast has it.
    BookingHandle handle{};               ///< Of `charged`.
  };

  struct User {
    std::list<Booking> bookings;  ///< The forecast points into them.
    Epoch review_epoch = 0;
    wire::Customer row;  ///< Its committed position, itinerary and bookings.
  };

  void add_to_forecast(Booking& booking);
  void remove_from_forecast(Booking& booking);
  void add_booking(UserId user, Booking booking);
  void remove_bookings(UserId user, const auto& is_removed);
  /// Also forgets a user without bookings.
  void schedule_review(UserId user, Epoch epoch);
  std::optional<Quote> try_quote_replacement(UserId user, std::uint64_t id,
                                             const BookedLoad& booked, ItineraryTest& test,
                                             Epoch epoch);

  ItineraryForecast& forecast_;
  RouteSource routes_;
  Epoch end_epoch_;
  std::uint64_t booked_rate_bps_ = 0;
  boost::unordered_flat_map<UserId, User> users_;
  std::set<std::pair<Epoch, UserId>> reviews_;
  std::set<UserId> replacing_users_;  ///< Until `set_bookings` states the outcome.
};

/// Returns the terms and losses of a `Booking` or a `QuoteRequest`.
LedgerEntry make_entry(const auto& message) {
  return {.terms = customer::to_service_terms(message.terms()),
          .loss_db = message.loss_db(),
          .uplink_loss = UplinkLoss::from_db(message.uplink_loss_db())};
}

/// Returns the load of a booking with the terms and losses of `entry`.
inline AdmissionLoad make_booked_load(const LedgerEntry& entry) {
  return {.terms = entry.terms,
          .loss_db = entry.loss_db,
          .is_moving = true,
          .uplink_loss = entry.uplink_loss};
}

BookedLoad decode_booked_load(const wire::Booking& booking);
/// Whether `booked` reserves the terms of `entry` at its loss without rain.
bool covers_load(const BookedLoad& booked, const LedgerEntry& entry);
/// Whether `booked` can include a part of the tile of `entry` in `epoch`.
bool covers_position(const BookedLoad& booked, const LedgerEntry& entry, Epoch epoch);

}  // namespace skylease::registry

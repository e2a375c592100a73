#include "registry/booked_users.hpp"

#include "customer/follower.hpp"
#include "customer/positions.hpp"
#include "protocol/term_changes.hpp"

namespace skylease::registry {
namespace {

/// A terminal that stops is charged at its position this long after its booking has left it behind.
constexpr Epoch review_interval_epochs = 5s / epoch_duration;
/// A position this near to a tile has about its beams.
constexpr double max_stay_radius_km = max_tile_radius_km / 2;
/// Covers the rounding of positions.
constexpr double max_route_error_km = 0.001;

bool covers_admission_load(const AdmissionLoad& booked, const AdmissionLoad& load) {
  ServiceTerms terms = load.terms;
  terms.require_protection = false;  // It takes no capacity.
  return customer::covers_terms(booked.terms, terms) && load.loss_db <= booked.loss_db &&
         load.uplink_loss.steps <= booked.uplink_loss.steps;
}

bool stays_in_tile(const Itinerary& itinerary, TileId tile) {
  return itinerary.get_radius_km() <= max_stay_radius_km &&
         std::ranges::all_of(itinerary.get_waypoints(), [&](const Waypoint& waypoint) {
           return get_tile(waypoint.position) == tile;
         });
}

/// Returns the downlink rate of `booked` that its terminal's open-ended load reserves already.
std::uint32_t find_reserved_rate_bps(const BookedLoad& booked, const AdmissionLoad* load) {
  // A cell carries such a load, and a booking is on satellites.
  if (!load || (load->cell && !load->is_moving) || !stays_in_tile(booked.itinerary, load->tile))
    return 0;
  ServiceTerms terms = booked.load.terms;
  terms.require_protection = false;
  if (customer::covers_terms(load->terms, terms)) return terms.min_rate_bps;
  // Only the units of divisible floors without an uplink minimum add up.
  const bool is_additive = terms.get_min_uplink_bps() == 0 && terms.max_links > 1 &&
                           (!has_dedicated_copy(terms) || has_dedicated_copy(load->terms));
  return is_additive ? std::min(terms.min_rate_bps, load->terms.min_rate_bps) : 0;
}

/// Returns a load that reserves what either of two versions of a booking needs, if they overlap in
/// time and have the same route there, and the terms of one cover those of the other.
std::optional<BookedLoad> find_envelope(const BookedLoad& first, const BookedLoad& second) {
  const bool is_first_larger = covers_admission_load(first.load, second.load);
  if (!is_first_larger && !covers_admission_load(second.load, first.load)) return std::nullopt;
  const auto first_waypoints = first.itinerary.get_waypoints();
  const auto second_waypoints = second.itinerary.get_waypoints();
  const Epoch overlap_start =
      std::max(first_waypoints.front().epoch, second_waypoints.front().epoch);
  const Epoch overlap_end = std::min(first_waypoints.back().epoch, second_waypoints.back().epoch);
  if (overlap_start > overlap_end) return std::nullopt;
  std::vector<Waypoint> waypoints;
  std::ranges::set_union(first_waypoints, second_waypoints, std::back_inserter(waypoints), {},
                         &Waypoint::epoch, &Waypoint::epoch);
  for (const auto& [epoch, position] : waypoints) {
    if (overlap_start <= epoch && epoch <= overlap_end &&
        get_length(first.itinerary.get_position(epoch) - second.itinerary.get_position(epoch)) >
            max_route_error_km)
      return std::nullopt;
  }
  const Epoch delay_epochs =
      std::max(first.itinerary.get_epochs().end - first_waypoints.back().epoch,
               second.itinerary.get_epochs().end - second_waypoints.back().epoch);
  const double radius_km =
      std::max(first.itinerary.get_radius_km(), second.itinerary.get_radius_km());
  return BookedLoad{is_first_larger ? first.load : second.load,
                    Itinerary(waypoints, radius_km, delay_epochs)};
}

}  // namespace

BookedLoad decode_booked_load(const wire::Booking& booking) {
  return {make_booked_load(make_entry(booking)), customer::decode_itinerary(booking.itinerary())};
}

bool covers_load(const BookedLoad& booked, const LedgerEntry& entry) {
  return covers_admission_load(booked.load, make_booked_load(entry));
}

bool covers_position(const BookedLoad& booked, const LedgerEntry& entry, Epoch epoch) {
  // A region states a position only when the tile changes.
  return booked.itinerary.contains(get_tile_centre(entry.tile), epoch, max_tile_radius_km);
}

void BookedUsers::set_replaced_load(UserId user, const std::optional<AdmissionLoad>& load) {
  const auto shared_load = load ? std::make_shared<const AdmissionLoad>(*load) : nullptr;
  for (Booking& booking : users_.at(user).bookings) {
    const std::uint32_t reserved_bps = find_reserved_rate_bps(booking.booked, shared_load.get());
    if (reserved_bps != booking.reserved_bps) {
      remove_from_forecast(booking);
      booking.reserved_bps = reserved_bps;
      add_to_forecast(booking);
    }
    if (booking.charged) booking.charged->replaced_load = reserved_bps == 0 ? shared_load : nullptr;
  }
}

void BookedUsers::add_to_forecast(Booking& booking) {
  if (booking.reserved_bps == booking.booked.load.terms.min_rate_bps) return;
  BookedLoad& charged = booking.charged.emplace(booking.booked);
  charged.load.terms.min_rate_bps -= booking.reserved_bps;
  booking.handle = forecast_.add_booking(charged);
}

void BookedUsers::remove_from_forecast(Booking& booking) {
  if (booking.charged) forecast_.remove_booking(booking.handle);
  booking.charged.reset();
}

void BookedUsers::add_booking(UserId user, Booking booking) {
  Booking& stored = users_[user].bookings.emplace_back(std::move(booking));
  add_to_forecast(stored);
  booked_rate_bps_ += stored.booked.load.terms.min_rate_bps;
}

void BookedUsers::remove_bookings(UserId user, const auto& is_removed) {
  const auto entry = users_.find(user);
  if (entry == users_.end()) return;
  entry->second.bookings.remove_if([&](Booking& booking) {
    if (!is_removed(booking)) return false;
    remove_from_forecast(booking);
    booked_rate_bps_ -= booking.booked.load.terms.min_rate_bps;
    return true;
  });
}

void BookedUsers::schedule_review(UserId user, Epoch epoch) {
  const auto entry = users_.find(user);
  if (entry == users_.end()) return;
  auto& [bookings, review_epoch, row] = entry->second;
  reviews_.erase({review_epoch, user});
  if (bookings.empty()) return users_.erase(entry);
  review_epoch = Lifetime::unbounded;
  for (const Booking& booking : bookings) {
    const auto [start, end] = booking.booked.itinerary.get_epochs();
    review_epoch = std::min({review_epoch, end,
                             epoch < start     ? start
                             : booking.id != 0 ? epoch + review_interval_epochs
                                               : end});
  }
  reviews_.emplace(review_epoch, user);
}

void BookedUsers::set_row(const wire::Customer& row) {
  const auto entry = users_.find(to_id<UserId>(row.user()));
  if (entry != users_.end()) entry->second.row = row;
}

void BookedUsers::set_bookings(const wire::Customer& row, Epoch epoch) {
  const auto user = to_id<UserId>(row.user());
  const wire::BookingList& list = row.booking_list();
  replacing_users_.erase(user);
  // A committed creation equals what `try_book` has stored, but a replacement can have expired.
  remove_bookings(user, [&](const Booking& booking) {
    return booking.is_in_replacement || customer::find_booking(list, booking.id) == nullptr;
  });
  for (const wire::Booking& booking : list.bookings()) {
    if (epoch < customer::get_epochs(booking.itinerary()).end &&
        std::ranges::count(users_[user].bookings, booking.id(), &Booking::id) == 0) {
      add_booking(user, {booking.id(), decode_booked_load(booking), booking.is_unprotected()});
    }
  }
  set_row(row);
  schedule_review(user, epoch);
}

std::optional<Quote> BookedUsers::try_quote_replacement(UserId user, std::uint64_t id,
                                                        const BookedLoad& booked,
                                                        ItineraryTest& test, Epoch epoch) {
  Booking* replaced = nullptr;
  if (const auto entry = users_.find(user); entry != users_.end()) {
    for (Booking& booking : entry->second.bookings) {
      if (booking.id == id) replaced = &booking;
    }
  }
  if (replaced) remove_from_forecast(*replaced);
  const auto quote = forecast_.continue_test(booked, test, epoch);
  if (replaced) add_to_forecast(*replaced);
  return quote;
}

std::optional<Quote> BookedUsers::try_book(UserId user, const wire::Booking& booking,
                                           ItineraryTest& test, Epoch epoch) {
  BookedLoad booked = decode_booked_load(booking);
  const std::optional<Quote> quote = try_quote_replacement(user, booking.id(), booked, test, epoch);
  if (!quote || !quote->verdict.admitted) return quote;
  User& entry = users_[user];
  Booking added{booking.id(), std::move(booked),
                quote->verdict.reason == AdmissionReason::unprotected,
                customer::find_booking(entry.row.booking_list(), booking.id()) != nullptr};
  const auto replaced = std::ranges::find(entry.bookings, booking.id(), &Booking::id);
  if (replaced != entry.bookings.end()) {
    replacing_users_.insert(user);
    replaced->is_in_replacement = true;
    if (std::optional<BookedLoad> envelope = find_envelope(replaced->booked, added.booked)) {
      added = {booking.id(), std::move(*envelope), replaced->is_unprotected,
               /*is_in_replacement=*/true};
      remove_bookings(user, [&](const Booking& other) { return other.id == booking.id(); });
    }
  }
  add_booking(user, std::move(added));
  schedule_review(user, epoch);
  return quote;
}

BookedLoad BookedUsers::make_route(const LedgerEntry& entry, Epoch epoch) const {
  const EpochRange epochs{epoch, std::min(end_epoch_, routes_->get_end_epoch(entry.user))};
  return {make_booked_load(entry), routes_->make_itinerary(entry.user, epochs)};
}

std::optional<Quote> BookedUsers::try_quote_route(UserId user, const BookedLoad& route,
                                                  Epoch epoch) {
  ItineraryTest test;
  return try_quote_replacement(user, 0, route, test, epoch);
}

void BookedUsers::update_route(UserId user, const LedgerEntry* entry, Epoch epoch) {
  if (!has_route(user, epoch)) return;
  if (const auto found = users_.find(user); found != users_.end()) {
    const Booking& booking = found->second.bookings.front();
    // A departure can have older terms than the charge of its destination.
    if (entry && (!entry->is_served() || booking.booked.load == make_booked_load(*entry))) return;
  }
  remove_bookings(user, [](const Booking&) { return true; });
  if (entry) add_booking(user, {0, make_route(*entry, epoch)});
  schedule_review(user, epoch);
}

std::optional<BookedUsers::Cover> BookedUsers::find_cover(const LedgerEntry& entry,
                                                          Epoch epoch) const {
  const auto found = users_.find(entry.user);
  if (found == users_.end()) return std::nullopt;
  const auto& [bookings, review_epoch, row] = found->second;
  std::optional<Cover> cover;
  for (const Booking& booking : bookings) {
    if ((!cover || !booking.is_unprotected) && covers_load(booking.booked, entry) &&
        (booking.id == 0 || covers_position(booking.booked, entry, epoch))) {
      cover = {booking.is_unprotected ? AdmissionReason::unprotected : AdmissionReason::none};
    }
  }
  if (!cover || bookings.front().id == 0) return cover;
  // The host's test. Only a terminal that passes it ranks last when the booking ends.
  cover->rank_epoch = customer::find_booked_epoch(
      row.booking_list(), entry.terms,
      to_position(customer::to_lat_lon(customer::get_row_position(row, epoch))), epoch);
  return cover->rank_epoch > 0 ? cover : std::nullopt;
}

std::vector<UserId> BookedUsers::advance_epoch(Epoch epoch) {
  std::vector<UserId> users;
  while (!reviews_.empty() && reviews_.begin()->first <= epoch) {
    const UserId user = users.emplace_back(reviews_.begin()->second);
    remove_bookings(user, [&](const Booking& booking) {
      return booking.booked.itinerary.get_epochs().end <= epoch;
    });
    schedule_review(user, epoch);
  }
  return users;
}

}  // namespace skylease::registry

#include "registry/booked_users.hpp"

namespace skylease::registry {
namespace {

/// A terminal that stops is charged at its position this long after its booking has left it behind.
constexpr Epoch review_interval_epochs = 5s / epoch_duration;

}  // namespace

BookedLoad decode_booked_load(const wire::Booking& booking) {
  return {make_booked_load(make_entry(booking)), customer::decode_itinerary(booking.itinerary())};
}

bool covers_load(const BookedLoad& booked, const LedgerEntry& entry) {
  const AdmissionLoad& load = booked.load;
  return customer::covers_terms(load.terms, entry.terms) && entry.loss_db <= load.loss_db &&
         entry.uplink_loss.steps <= load.uplink_loss.steps;
}

bool covers_position(const BookedLoad& booked, const LedgerEntry& entry, Epoch epoch) {
  // A region states a position only when the tile changes.
  return booked.itinerary.contains(get_tile_centre(entry.tile), epoch, max_tile_radius_km);
}

void BookedUsers::set_replaced_load(UserId user, const std::optional<AdmissionLoad>& load) {
  const auto shared_load = load ? std::make_shared<const AdmissionLoad>(*load) : nullptr;
  for (Booking& booking : users_.at(user).bookings) booking.booked.replaced_load = shared_load;
}

void BookedUsers::add_booking(UserId user, Booking booking) {
  Booking& stored = users_[user].bookings.emplace_back(std::move(booking));
  stored.handle = forecast_.add_booking(stored.booked);
  booked_rate_bps_ += stored.booked.load.terms.min_rate_bps;
}

void BookedUsers::remove_bookings(UserId user, const auto& is_removed) {
  const auto entry = users_.find(user);
  if (entry == users_.end()) return;
  entry->second.bookings.remove_if([&](const Booking& booking) {
    if (!is_removed(booking)) return false;
    forecast_.remove_booking(booking.handle);
    booked_rate_bps_ -= booking.booked.load.terms.min_rate_bps;
    return true;
  });
}

void BookedUsers::schedule_review(UserId user, Epoch epoch) {
  const auto entry = users_.find(user);
  if (entry == users_.end()) return;
  auto& [bookings, review_epoch] = entry->second;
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

void BookedUsers::set_bookings(UserId user, const wire::BookingList& list, Epoch epoch) {
  // A committed change equals what `try_book` has stored.
  remove_bookings(user, [&](const Booking& booking) {
    return customer::find_booking(list, booking.id) == nullptr;
  });
  for (const wire::Booking& booking : list.bookings()) {
    if (epoch < customer::get_epochs(booking.itinerary()).end &&
        std::ranges::count(users_[user].bookings, booking.id(), &Booking::id) == 0) {
      add_booking(user, {booking.id(), decode_booked_load(booking), booking.is_unprotected()});
    }
  }
  schedule_review(user, epoch);
}

std::optional<Quote> BookedUsers::try_quote_replacement(UserId user, std::uint64_t id,
                                                        const BookedLoad& booked, Epoch epoch) {
  Booking* replaced = nullptr;
  if (const auto entry = users_.find(user); entry != users_.end()) {
    for (Booking& booking : entry->second.bookings) {
      if (booking.id == id) replaced = &booking;
    }
  }
  if (replaced) forecast_.remove_booking(replaced->handle);
  const auto quote = forecast_.try_quote_itinerary(booked, epoch, /*needs_maximums=*/false);
  if (replaced) replaced->handle = forecast_.add_booking(replaced->booked);
  return quote;
}

std::optional<Quote> BookedUsers::try_book(UserId user, const wire::Booking& booking, Epoch epoch) {
  BookedLoad booked = decode_booked_load(booking);
  const std::optional<Quote> quote = try_quote_replacement(user, booking.id(), booked, epoch);
  if (!quote || !quote->verdict.admitted) return quote;
  remove_bookings(user, [&](const Booking& other) { return other.id == booking.id(); });
  add_booking(user, {booking.id(), std::move(booked),
                     quote->verdict.reason == AdmissionReason::unprotected});
  schedule_review(user, epoch);
  return quote;
}

BookedLoad BookedUsers::make_route(const LedgerEntry& entry, Epoch epoch) const {
  const EpochRange epochs{epoch, std::min(end_epoch_, routes_->get_end_epoch(entry.user))};
  return {make_booked_load(entry), routes_->make_itinerary(entry.user, epochs)};
}

std::optional<Quote> BookedUsers::try_quote_route(UserId user, const BookedLoad& route,
                                                  Epoch epoch) {
  return try_quote_replacement(user, 0, route, epoch);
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

std::optional<AdmissionReason> BookedUsers::find_cover(const LedgerEntry& entry,
                                                       Epoch epoch) const {
  const auto found = users_.find(entry.user);
  if (found == users_.end() || entry.rain_loss_db > fade_margin_db_) return std::nullopt;
  for (const Booking& booking : found->second.bookings) {
    if (covers_load(booking.booked, entry) &&
        (booking.id == 0 || covers_position(booking.booked, entry, epoch))) {
      return booking.is_unprotected ? AdmissionReason::unprotected : AdmissionReason::none;
    }
  }
  return std::nullopt;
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

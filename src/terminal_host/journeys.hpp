// What a customer's itinerary and bookings make of its row on a host. See docs/bookings.md.
#pragma once

#include <optional>

#include "customer/follower.hpp"

namespace skylease::terminal_host {

using customer::Follower;

inline bool has_journey(const wire::Customer& row) {
  return row.has_itinerary() || row.has_booking_list();
}

/// Sets the `booked_epoch` of `row` for `epoch`. If it has left the booking of `previous_epoch`, it
/// ranks as an arrival.
void update_booked_rank(wire::Customer& row, std::uint32_t previous_epoch, Epoch epoch);
/// Returns when a booking of `row` last ended, or `epoch` if one is running. An instance that did
/// not serve the terminal cannot know whether that has left it.
Epoch find_last_booking_end(const wire::Customer& row, Epoch epoch);
/// Returns the next epoch after `epoch` in which a stationary terminal can enter or leave a
/// booking.
std::optional<Epoch> find_next_booking_change(const wire::Customer& row, Epoch epoch);

}  // namespace skylease::terminal_host

// What a customer's itinerary and bookings make of its row on a host. See docs/bookings.md.
#pragma once

#include <optional>

#include "customer/entry_epochs.hpp"

namespace skylease::terminal_host {

using customer::Follower;
using customer::has_journey;

/// Sets the `booked_epoch` of `row` for `epoch`. If it has left the booking of `previous_epoch`, it
/// ranks as an arrival.
void update_booked_rank(wire::Customer& row, std::uint32_t previous_epoch, Epoch epoch);
/// Returns the next epoch after `epoch` in which a stationary terminal can enter or leave a
/// booking.
std::optional<Epoch> find_next_booking_change(const wire::Customer& row, Epoch epoch);

}  // namespace skylease::terminal_host

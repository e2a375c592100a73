// When a terminal last arrived, along its itinerary or by leaving a booking. The registry adds the
// past to `entry_epoch` at each change of a row, and the time since then follows from the row.
// See journal/bugs/takeover-restores-an-old-rank.md.
#pragma once

#include "customer/follower.hpp"

namespace skylease::customer {

/// Returns the rank epoch of the booking that the terminal of `row` is within, or 0.
std::uint32_t find_booked_epoch(const wire::Customer& row, Epoch epoch);
/// Whether a terminal ranks as an arrival when its booked epoch changes between these values.
constexpr bool leaves_booking(std::uint32_t previous_epoch, std::uint32_t booked_epoch) {
  return previous_epoch > 0 && (booked_epoch == 0 || booked_epoch > previous_epoch);
}

/// These return the last such epoch up to `epoch` that `row` does not include yet, or 0.
Epoch find_last_booking_exit(const wire::Customer& row, Epoch epoch);
Epoch find_last_itinerary_entry(const Network& network, const wire::Customer& row, Epoch epoch);

/// Calls `change_row()`, which can move the terminal into or out of a booking from `epoch` on.
void apply_booked_change(wire::Customer& row, Epoch epoch, const auto& change_row) {
  const std::uint32_t previous_epoch = find_booked_epoch(row, epoch);
  const Epoch exit_epoch = find_last_booking_exit(row, epoch);
  change_row();
  if (!row.has_booking_list()) return;
  const bool leaves = leaves_booking(previous_epoch, find_booked_epoch(row, epoch));
  row.set_entry_epoch(std::max(row.entry_epoch(), leaves ? epoch : exit_epoch));
  row.set_booking_change_epoch(std::max(row.booking_change_epoch(), epoch));
}

/// Moves the terminal to where its itinerary, if any, has it in `epoch`. `entry_epoch` is the
/// result of `find_last_itinerary_entry`.
void advance_itinerary(wire::Customer& row, Epoch epoch, Epoch entry_epoch);

}  // namespace skylease::customer

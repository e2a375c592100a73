#include "terminal_host/journeys.hpp"

namespace skylease::terminal_host {

void update_booked_rank(wire::Customer& row, std::uint32_t previous_epoch, Epoch epoch) {
  row.set_booked_epoch(customer::find_booked_epoch(row, epoch));
  if (!customer::leaves_booking(previous_epoch, row.booked_epoch())) return;
  row.set_entry_epoch(std::max(row.entry_epoch(), epoch));
  row.set_previous_entry_epoch(row.entry_epoch());
}

std::optional<Epoch> find_next_booking_change(const wire::Customer& row, Epoch epoch) {
  std::optional<Epoch> next_epoch;
  for (const wire::Booking& booking : row.booking_list().bookings()) {
    const auto [start, end] = customer::get_epochs(booking.itinerary());
    if (epoch >= end) continue;
    const Epoch change_epoch =
        epoch < start ? start
                      : std::min(end, epoch + customer::compute_step_epochs(booking.itinerary()));
    next_epoch = std::min(next_epoch.value_or(change_epoch), change_epoch);
  }
  return next_epoch;
}

}  // namespace skylease::terminal_host

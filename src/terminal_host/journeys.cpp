#include "terminal_host/journeys.hpp"

#include "customer/positions.hpp"
#include "customer/transitions.hpp"
#include "customer/wire_terms.hpp"

namespace skylease::terminal_host {

void update_booked_rank(wire::Customer& row, std::uint32_t previous_epoch, Epoch epoch) {
  const wire::TerminalTerms& terms =
      customer::is_admitted(row) ? row.decision().terms() : row.desired_terms();
  row.set_booked_epoch(
      customer::find_booked_epoch(row.booking_list(), customer::to_service_terms(terms),
                                  to_position(customer::to_lat_lon(row.position())), epoch));
  if (previous_epoch == 0 || (row.booked_epoch() > 0 && row.booked_epoch() <= previous_epoch))
    return;
  row.set_entry_epoch(std::max(row.entry_epoch(), epoch));
  row.set_previous_entry_epoch(row.entry_epoch());
}

Epoch find_last_booking_end(const wire::Customer& row, Epoch epoch) {
  Epoch end_epoch = std::min(epoch, row.booking_list().last_end_epoch());
  for (const wire::Booking& booking : row.booking_list().bookings()) {
    const EpochRange epochs = customer::get_epochs(booking.itinerary());
    if (epochs.start <= epoch) end_epoch = std::max(end_epoch, std::min(epochs.end, epoch));
  }
  return end_epoch;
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

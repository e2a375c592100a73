#include "terminal_host/journeys.hpp"

#include <ranges>

#include "core/random.hpp"
#include "core/timing.hpp"
#include "customer/positions.hpp"
#include "customer/transitions.hpp"
#include "customer/wire_terms.hpp"

namespace skylease::terminal_host {
namespace {

constexpr double step_km = 0.5;
/// A step into another tile is announced while no earlier step is pending.
constexpr Epoch min_step_epochs = 3s / epoch_duration;
static_assert(min_step_epochs > next_tile_epochs + 1);
constexpr Epoch max_step_epochs = 60s / epoch_duration;

/// Returns the time in which the nominal position moves `step_km` on its fastest leg.
Epoch compute_step_epochs(const Itinerary& itinerary) {
  double step_epochs = max_step_epochs;
  const std::span waypoints = itinerary.get_waypoints();
  for (auto end = waypoints.begin() + 1; end != waypoints.end(); ++end) {
    step_epochs = std::min(step_epochs, step_km * (end->epoch - end[-1].epoch) /
                                            get_length(end->position - end[-1].position));
  }
  return std::max(min_step_epochs, static_cast<Epoch>(step_epochs));
}

}  // namespace

Follower::Follower(const wire::Customer& row)
    : itinerary_(customer::decode_itinerary(row.itinerary())),
      step_epochs_(compute_step_epochs(itinerary_)),
      phase_epochs_(static_cast<Epoch>(mix_bits(row.user()) % step_epochs_)) {}

Epoch Follower::get_step_start(Epoch epoch) const {
  return epoch - (std::max<Epoch>(epoch, 0) + phase_epochs_) % step_epochs_;
}

wire::TerminalPosition Follower::get_position(Epoch epoch) const {
  return customer::to_wire_position(to_lat_lon(itinerary_.get_position(get_step_start(epoch))));
}

std::optional<Epoch> Follower::find_next_step(Epoch epoch) const {
  const std::span waypoints = itinerary_.get_waypoints();
  if (get_step_start(epoch) >= waypoints.back().epoch) return std::nullopt;
  return get_step_start(std::max(epoch, waypoints.front().epoch)) + step_epochs_;
}

Epoch Follower::find_last_entry(const Network& network, Epoch epoch) const {
  const Vec3 destination = itinerary_.get_position(get_step_start(epoch));
  const auto is_outside = [&](Epoch other) {
    return customer::crosses_tile_or_cell_edge(
        network, itinerary_.get_position(get_step_start(other)), destination, epoch);
  };
  Epoch inside_epoch = epoch;
  for (const Waypoint& waypoint : std::views::reverse(itinerary_.get_waypoints())) {
    if (waypoint.epoch >= epoch) continue;
    if (is_outside(waypoint.epoch)) {
      const auto epochs = std::views::iota(waypoint.epoch, inside_epoch + 1);
      return *std::ranges::partition_point(epochs, is_outside);
    }
    inside_epoch = waypoint.epoch;
  }
  return 0;
}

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
                      : std::min(end, epoch + compute_step_epochs(
                                                  customer::decode_itinerary(booking.itinerary())));
    next_epoch = std::min(next_epoch.value_or(change_epoch), change_epoch);
  }
  return next_epoch;
}

}  // namespace skylease::terminal_host

#include "customer/entry_epochs.hpp"

#include <ranges>

#include "customer/positions.hpp"
#include "customer/transitions.hpp"
#include "customer/wire_terms.hpp"

namespace skylease::customer {
namespace {

ServiceTerms get_ranked_terms(const wire::Customer& row) {
  return to_service_terms(is_admitted(row) ? row.decision().terms() : row.desired_terms());
}

/// Returns the epochs of `range`, descending, between which the terminal of `row` and the nominal
/// position of `booked` move steadily, and those in which `booked` passes a stationary terminal.
std::vector<Epoch> list_sample_epochs(const wire::Customer& row, const Itinerary& booked,
                                      EpochRange range) {
  std::vector<Epoch> epochs{range.start, range.end - 1};
  for (const Waypoint& waypoint : booked.get_waypoints()) epochs.push_back(waypoint.epoch);
  for (const Waypoint& waypoint : decode_waypoints(row.itinerary()))
    epochs.push_back(waypoint.epoch);
  std::vector<EpochRange> passes;
  booked.append_ranges_near(to_position(to_lat_lon(get_row_position(row, range.end))),
                            max_tile_radius_km, passes);
  for (const auto& [start, end] : passes) epochs.push_back((start + end) / 2);
  std::erase_if(epochs, [&](Epoch epoch) { return !range.contains(epoch); });
  std::ranges::sort(epochs, std::greater());
  return epochs;
}

/// Returns the last epoch up to `epoch` in which the terminal of `row` left `booking`, or 0.
Epoch find_last_exit(const wire::Customer& row, const wire::Booking& booking, Epoch epoch) {
  const auto [start, end] = get_epochs(booking.itinerary());
  const EpochRange range{std::max({start, Epoch{booking.rank_epoch()}, row.booking_change_epoch()}),
                         std::min(end, epoch + 1)};
  if (range.end <= range.start) return 0;
  const Itinerary booked = decode_itinerary(booking.itinerary());
  const auto follower = row.has_itinerary() ? std::optional<Follower>(row) : std::nullopt;
  const auto is_within = [&](Epoch other) {
    return booked.contains(
        to_position(to_lat_lon(follower ? follower->get_position(other) : row.position())), other);
  };
  Epoch outside_epoch = range.end;
  for (const Epoch sample_epoch : list_sample_epochs(row, booked, range)) {
    if (!is_within(sample_epoch)) {
      outside_epoch = sample_epoch;
      continue;
    }
    const auto epochs = std::views::iota(sample_epoch, outside_epoch);
    const Epoch exit_epoch =
        sample_epoch + (std::ranges::partition_point(epochs, is_within) - epochs.begin());
    // The terms can exceed the booking, and another booking can continue it.
    if (exit_epoch <= epoch &&
        leaves_booking(find_booked_epoch(row, exit_epoch - 1), find_booked_epoch(row, exit_epoch)))
      return exit_epoch;
    outside_epoch = sample_epoch;
  }
  return 0;
}

}  // namespace

std::uint32_t find_booked_epoch(const wire::Customer& row, Epoch epoch) {
  if (row.booking_list().bookings().empty()) return 0;
  return find_booked_epoch(row.booking_list(), get_ranked_terms(row),
                           to_position(to_lat_lon(get_row_position(row, epoch))), epoch);
}

Epoch find_last_booking_exit(const wire::Customer& row, Epoch epoch) {
  // An earlier release has not stated whether the terminal was within its removed bookings.
  Epoch exit_epoch =
      row.booking_change_epoch() == 0 ? std::min(epoch, row.booking_list().last_end_epoch()) : 0;
  for (const wire::Booking& booking : row.booking_list().bookings())
    exit_epoch = std::max(exit_epoch, find_last_exit(row, booking, epoch));
  return exit_epoch;
}

Epoch find_last_itinerary_entry(const Network& network, const wire::Customer& row, Epoch epoch) {
  const Epoch entry_epoch = row.has_itinerary() ? Follower(row).find_last_entry(network, epoch) : 0;
  return entry_epoch > row.itinerary_epoch() ? entry_epoch : 0;
}

void advance_itinerary(wire::Customer& row, Epoch epoch, Epoch entry_epoch) {
  if (!row.has_itinerary()) return;
  const wire::TerminalPosition position = get_row_position(row, epoch);
  if (is_admitted(row) && (entry_epoch > 0 || to_lat_lon(position) != to_lat_lon(row.position())))
    row.set_has_moved(true);
  *row.mutable_position() = position;
  row.set_tile(to_index(get_position_tile(position)));
  row.set_entry_epoch(std::max(row.entry_epoch(), entry_epoch));
}

}  // namespace skylease::customer

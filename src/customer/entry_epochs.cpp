#include "customer/entry_epochs.hpp"

#include <ranges>

#include "core/floor.hpp"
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

/// Returns the last epoch after `first_epoch` and up to `epoch` in which the terminal of `row` left
/// `booking`, or 0.
Epoch find_last_exit(const wire::Customer& row, const wire::Booking& booking, Epoch first_epoch,
                     Epoch epoch) {
  const auto [start, end] = get_epochs(booking.itinerary());
  const EpochRange range{std::max({start, Epoch{booking.rank_epoch()}, first_epoch}),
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

wire::JourneySummary get_summary(const wire::Customer& row) {
  if (has_current_summary(row)) return row.journey_summary();
  // An earlier release has not stated whether the terminal was within its removed bookings.
  wire::JourneySummary summary;
  summary.set_entry_epoch(std::max(row.entry_epoch(), row.booking_list().last_end_epoch()));
  return summary;
}

}  // namespace

std::uint32_t find_booked_epoch(const wire::Customer& row, Epoch epoch) {
  if (row.booking_list().bookings().empty()) return 0;
  return find_booked_epoch(row.booking_list(), get_ranked_terms(row),
                           to_position(to_lat_lon(get_row_position(row, epoch))), epoch);
}

Epoch find_last_entry_epoch(const wire::Customer& row, Epoch epoch) {
  const wire::JourneySummary summary = get_summary(row);
  Epoch entry_epoch = summary.entry_epoch();
  for (const wire::Booking& booking : row.booking_list().bookings())
    entry_epoch =
        std::max(entry_epoch, find_last_exit(row, booking, summary.change_epoch(), epoch));
  return entry_epoch;
}

Epoch find_last_itinerary_entry(const Network& network, const wire::Customer& row, Epoch epoch) {
  const Epoch entry_epoch = row.has_itinerary() ? Follower(row).find_last_entry(network, epoch) : 0;
  return entry_epoch > get_summary(row).move_epoch() ? entry_epoch : 0;
}

void update_journey_summary(const wire::Customer& previous, wire::Customer& row, Epoch epoch,
                            const std::optional<Move>& move) {
  wire::JourneySummary summary = get_summary(previous);
  epoch = std::max(epoch, summary.change_epoch());
  Epoch entry_epoch = find_last_entry_epoch(previous, epoch);
  if (leaves_booking(find_booked_epoch(previous, epoch), find_booked_epoch(row, epoch)))
    entry_epoch = epoch;
  if (entry_epoch != summary.entry_epoch() || !is_bound(row) || row.has_itinerary() ||
      previous.has_itinerary() || find_booked_epoch(row, epoch) > 0 ||
      get_length(to_position(to_lat_lon(row.position())) -
                 to_position(to_lat_lon(summary.entry_position()))) > entry_hysteresis_km) {
    summary.clear_entry_position();
  }
  if (move) {
    const bool is_entry =
        is_bound(previous) && !summary.has_entry_position() &&
        (move->crosses_edge || get_position_tile(get_row_position(previous, epoch)) !=
                                   get_position_tile(get_row_position(row, epoch)));
    entry_epoch = std::max(entry_epoch, is_entry ? epoch : move->itinerary_entry_epoch);
    if (is_entry) *summary.mutable_entry_position() = row.position();
    if (row.has_itinerary()) summary.set_move_epoch(epoch);
  }
  summary.set_revision(row.revision());
  if (has_journey(row)) summary.set_change_epoch(epoch);
  summary.set_entry_epoch(entry_epoch);
  *row.mutable_journey_summary() = summary;
}

}  // namespace skylease::customer

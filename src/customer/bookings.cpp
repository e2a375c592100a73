#include "customer/bookings.hpp"

#include <numeric>

#include "customer/positions.hpp"
#include "customer/wire_terms.hpp"
#include "protocol/term_changes.hpp"

namespace skylease::customer {
namespace {

constexpr double microdegrees_per_degree = 1e6;
constexpr double metres_per_km = 1000;

/// Returns the waypoints of the legs that overlap the epochs from `first_epoch` to `last_epoch`, or
/// of the nearest leg.
std::vector<Waypoint> decode_legs(const wire::Itinerary& itinerary, Epoch first_epoch,
                                  Epoch last_epoch) {
  std::vector<Waypoint> waypoints;
  const int count = itinerary.epoch_steps_size();
  Epoch epoch = 0;
  double lat_microdeg = 0;
  double lon_microdeg = 0;
  for (int index = 0; index < count && (waypoints.size() < 2 || epoch <= last_epoch); ++index) {
    epoch += itinerary.epoch_steps(index);
    lat_microdeg += itinerary.lat_steps_microdeg(index);
    lon_microdeg += itinerary.lon_steps_microdeg(index);
    if (index + 2 < count && epoch + itinerary.epoch_steps(index + 1) <= first_epoch) continue;
    waypoints.push_back({epoch, to_position({lat_microdeg / microdegrees_per_degree,
                                             lon_microdeg / microdegrees_per_degree})});
  }
  return waypoints;
}

/// Returns the part of `itinerary` that decides where the terminal can be in `epoch`.
Itinerary decode_current_part(const wire::Itinerary& itinerary, Epoch epoch) {
  const Epoch delay_epochs = itinerary.delay_epochs();
  return {decode_legs(itinerary, epoch - delay_epochs, epoch + delay_epochs),
          itinerary.radius_m() / metres_per_km, delay_epochs};
}

}  // namespace

wire::Itinerary encode_itinerary(std::span<const Waypoint> waypoints, double radius_km,
                                 Epoch delay_epochs) {
  wire::Itinerary itinerary;
  std::array<std::int64_t, 3> previous{};
  for (const Waypoint& waypoint : waypoints) {
    const auto [lat_deg, lon_deg] = to_lat_lon(waypoint.position);
    const std::array<std::int64_t, 3> values = {waypoint.epoch,
                                                std::llround(lat_deg * microdegrees_per_degree),
                                                std::llround(lon_deg * microdegrees_per_degree)};
    itinerary.add_epoch_steps(values[0] - previous[0]);
    itinerary.add_lat_steps_microdeg(static_cast<std::int32_t>(values[1] - previous[1]));
    itinerary.add_lon_steps_microdeg(static_cast<std::int32_t>(values[2] - previous[2]));
    previous = values;
  }
  itinerary.set_radius_m(std::lround(radius_km * metres_per_km));
  itinerary.set_delay_epochs(delay_epochs);
  return itinerary;
}

bool is_valid(const wire::Itinerary& itinerary) {
  const int count = itinerary.epoch_steps_size();
  if (count < 2 || count > max_waypoint_count || itinerary.lat_steps_microdeg_size() != count ||
      itinerary.lon_steps_microdeg_size() != count ||
      itinerary.radius_m() > max_itinerary_radius_km * metres_per_km ||
      itinerary.delay_epochs() > max_itinerary_delay / epoch_duration ||
      std::ranges::any_of(itinerary.epoch_steps(),
                          [](std::int64_t step) { return step < 0 || step > UINT32_MAX; })) {
    return false;
  }
  const std::vector<Waypoint> waypoints = decode_waypoints(itinerary);
  return std::ranges::adjacent_find(waypoints, [](const Waypoint& start, const Waypoint& end) {
           // The API has tested the distance before the positions were rounded.
           return start.epoch == end.epoch ||
                  get_surface_distance_km(start.position, end.position) >
                      max_waypoint_distance_km + 1;
         }) == waypoints.end();
}

std::vector<Waypoint> decode_waypoints(const wire::Itinerary& itinerary) {
  return decode_legs(itinerary, -Lifetime::unbounded, Lifetime::unbounded);
}

Itinerary decode_itinerary(const wire::Itinerary& itinerary) {
  return {decode_waypoints(itinerary), itinerary.radius_m() / metres_per_km,
          itinerary.delay_epochs()};
}

EpochRange get_epochs(const wire::Itinerary& itinerary) {
  const auto& steps = itinerary.epoch_steps();
  const Epoch delay_epochs = itinerary.delay_epochs();
  return {steps[0] - delay_epochs, std::accumulate(steps.begin(), steps.end(), delay_epochs)};
}

wire::TerminalPosition get_nominal_position(const wire::Itinerary& itinerary, Epoch epoch) {
  const Itinerary leg(decode_legs(itinerary, epoch, epoch), 0, 0);
  return to_wire_position(to_lat_lon(leg.get_position(epoch)));
}

bool covers_terms(const ServiceTerms& booked_terms, const ServiceTerms& terms) {
  return !is_increase(booked_terms, terms);
}

std::uint32_t find_booked_epoch(const wire::BookingList& list, ServiceTerms terms,
                                const Vec3& position, Epoch epoch) {
  terms.require_protection = false;  // It takes no capacity.
  std::uint32_t rank_epoch = 0;
  for (const wire::Booking& booking : list.bookings()) {
    if ((rank_epoch == 0 || booking.rank_epoch() < rank_epoch) &&
        get_epochs(booking.itinerary()).contains(epoch) &&
        covers_terms(to_service_terms(booking.terms()), terms) &&
        decode_current_part(booking.itinerary(), epoch).contains(position, epoch)) {
      rank_epoch = booking.rank_epoch();
    }
  }
  return rank_epoch;
}

const wire::Booking* find_booking(const wire::BookingList& list, std::uint64_t id) {
  const auto booking = std::ranges::find(list.bookings(), id, &wire::Booking::id);
  return booking == list.bookings().end() ? nullptr : &*booking;
}

void apply_booking_change(const wire::BookingChange& change, Epoch epoch, wire::BookingList& list) {
  auto& bookings = *list.mutable_bookings();
  for (auto booking = bookings.begin(); booking != bookings.end();) {
    const EpochRange epochs = get_epochs(booking->itinerary());
    if (booking->id() != get_booking_id(change) && epoch < epochs.end) {
      ++booking;
      continue;
    }
    if (epochs.start <= epoch)
      list.set_last_end_epoch(std::max(list.last_end_epoch(), std::min(epochs.end, epoch)));
    booking = bookings.erase(booking);
  }
  if (change.has_booking()) *bookings.Add() = change.booking();
}

}  // namespace skylease::customer

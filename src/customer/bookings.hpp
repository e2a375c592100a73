// The bookings and the itinerary of a customer's row. See docs/bookings.md.
#pragma once

#include "core/service.hpp"
#include "customer/booking_calls.pb.h"
#include "topology/itinerary.hpp"

namespace skylease::customer {

/// With this many, a booking fits in one Raft entry.
inline constexpr int max_waypoint_count = 64;
/// Those that have ended do not count.
inline constexpr int max_bookings_per_terminal = 8;
inline constexpr double max_itinerary_radius_km = 500;
inline constexpr Duration max_itinerary_delay = 48h;
/// Consecutive waypoints are closer than this, so their great circle is unique.
inline constexpr double max_waypoint_distance_km = 15'000;

/// Rounds the positions to microdegrees.
wire::Itinerary encode_itinerary(std::span<const Waypoint> waypoints, double radius_km,
                                 Epoch delay_epochs);
/// Whether `itinerary` is within the limits above. The functions below require that.
bool is_valid(const wire::Itinerary& itinerary);
std::vector<Waypoint> decode_waypoints(const wire::Itinerary& itinerary);
Itinerary decode_itinerary(const wire::Itinerary& itinerary);
/// Equals `Itinerary::get_epochs`.
EpochRange get_epochs(const wire::Itinerary& itinerary);
wire::TerminalPosition get_nominal_position(const wire::Itinerary& itinerary, Epoch epoch);

/// Whether a booking of `booked_terms` reserves all that `terms` need.
bool covers_terms(const ServiceTerms& booked_terms, const ServiceTerms& terms);
/// Returns the earliest rank epoch of the bookings that cover `terms` at `position` in `epoch`, or
/// 0 if there is none.
std::uint32_t find_booked_epoch(const wire::BookingList& list, ServiceTerms terms,
                                const Vec3& position, Epoch epoch);

/// Returns the identifier of the booking that `change` creates, replaces or cancels.
inline std::uint64_t get_booking_id(const wire::BookingChange& change) {
  return change.id() != 0 ? change.id() : change.idempotency_key();
}
/// Returns null if there is none.
const wire::Booking* find_booking(const wire::BookingList& list, std::uint64_t id);
/// Also removes the other bookings that have ended by `epoch`.
void apply_booking_change(const wire::BookingChange& change, Epoch epoch, wire::BookingList& list);

}  // namespace skylease::customer

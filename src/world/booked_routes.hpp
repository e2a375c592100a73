// The routes of the populations with `book_route`. See docs/bookings.md.
#pragma once

#include "topology/itinerary.hpp"
#include "world/world.hpp"

namespace skylease {

/// A population books at most this distance, and `max_booking_lead`, from its last arrival.
inline constexpr double max_booked_route_km = 10'000;

/// Returns when the bookings of `spec` end, or the lowest epoch if it has no `book_route`.
Epoch get_booked_route_end(const PopulationSpec& spec);
bool has_booked_routes(const World& world);
/// Returns null unless `has_booked_routes`. The result does not refer to `world`.
std::shared_ptr<const RouteTable> make_route_table(const World& world);

}  // namespace skylease

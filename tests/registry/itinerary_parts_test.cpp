// Hosts decode only the legs of an itinerary that matter in one epoch.
#include <gtest/gtest.h>

#include "customer/bookings.hpp"
#include "customer/positions.hpp"
#include "customer/wire_terms.hpp"
#include "support/test_network.hpp"

namespace skylease::customer {
namespace {

TEST(ItineraryParts, GiveThePositionsAndBookingsOfTheWholeItinerary) {
  Random random(1);
  for (int round = 0; round < 200; ++round) {
    std::vector<Waypoint> waypoints;
    for (Epoch epoch = 100; waypoints.size() < 2U + round % 6; epoch += 1 + random.draw_index(50))
      waypoints.push_back({epoch, to_position({random.draw_uniform(0, 9), 0.1 * round})});
    wire::BookingList list;
    wire::Booking& booking = *list.add_bookings();
    booking.set_rank_epoch(1);
    *booking.mutable_terms() = to_wire_terms({1000});
    *booking.mutable_itinerary() = encode_itinerary(waypoints, 50, round % 4 * 20);
    const Itinerary whole = decode_itinerary(booking.itinerary());
    const Vec3 position = whole.get_position(120);
    for (Epoch epoch = 0; epoch < 450; ++epoch) {
      ASSERT_EQ(to_lat_lon(get_nominal_position(booking.itinerary(), epoch)),
                skylease::to_lat_lon(whole.get_position(epoch)));
      ASSERT_EQ(find_booked_epoch(list, {1000}, position, epoch) > 0,
                whole.contains(position, epoch));
    }
  }
}

}  // namespace
}  // namespace skylease::customer

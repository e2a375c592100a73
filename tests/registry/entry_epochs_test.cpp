// What a host that has never served a terminal derives from its row.
#include "customer/entry_epochs.hpp"

#include <gtest/gtest.h>

#include "customer/positions.hpp"
#include "customer/wire_terms.hpp"
#include "support/test_network.hpp"

namespace skylease::customer {
namespace {

const LatLon port = skylease::to_lat_lon(get_tile_centre(get_tile(to_position({0.9, 100.2}))));
const LatLon anchorage{port.lat_deg, port.lon_deg + 0.05};  // In the same tile.
constexpr LatLon open_sea{0.9, 101.6};

wire::Itinerary make_itinerary(std::initializer_list<std::pair<Epoch, LatLon>> points) {
  std::vector<Waypoint> waypoints;
  for (const auto& [epoch, position] : points) waypoints.push_back({epoch, to_position(position)});
  return encode_itinerary(waypoints, 2, 0);
}

class EntryEpochsTest : public testing::Test {
 protected:
  EntryEpochsTest() {
    row.set_phase(wire::Customer::ADMITTED);
    *row.mutable_decision()->mutable_terms() = to_wire_terms({1000});
    *row.mutable_position() = to_wire_position(port);
  }

  void change_row(Epoch epoch, const auto& edit_row, const std::optional<Move>& move = {}) {
    const wire::Customer previous = row;
    edit_row();
    row.set_revision(row.revision() + 1);
    update_journey_summary(previous, row, epoch, move);
  }

  void book_itinerary(Epoch epoch, const wire::Itinerary& itinerary) {
    change_row(epoch, [&] {
      wire::Booking& booking = *row.mutable_booking_list()->add_bookings();
      *booking.mutable_terms() = row.decision().terms();
      *booking.mutable_itinerary() = itinerary;
      booking.set_rank_epoch(epoch);
    });
  }

  void move_terminal(Epoch epoch, const LatLon& position) {
    change_row(
        epoch, [&] { *row.mutable_position() = to_wire_position(position); }, Move{});
  }

  void cancel_bookings(Epoch epoch) {
    change_row(epoch, [&] { row.mutable_booking_list()->clear_bookings(); });
  }

  Epoch find_entry_epoch(Epoch epoch) const {
    return std::max(find_last_entry_epoch(row, epoch),
                    find_last_itinerary_entry(network, row, epoch));
  }

  const Network network = make_test_network({.shell = {.satellite_count = 1, .plane_count = 1}});
  const wire::Itinerary stay = make_itinerary({{100, port}, {200, port}});
  wire::Customer row;
};

TEST_F(EntryEpochsTest, OverstayerRanksFromTheEndOfItsBooking) {
  book_itinerary(10, stay);
  EXPECT_EQ(find_entry_epoch(199), 0);
  EXPECT_EQ(find_entry_epoch(200), 200);
  move_terminal(300, anchorage);
  cancel_bookings(400);
  EXPECT_EQ(find_entry_epoch(500), 200);
}

TEST_F(EntryEpochsTest, TerminalThatWasNeverWithinItsBookingKeepsItsRank) {
  move_terminal(5, anchorage);
  book_itinerary(10, stay);
  EXPECT_EQ(find_entry_epoch(150), 0);
  move_terminal(300, port);
  EXPECT_EQ(find_entry_epoch(500), 0);
}

TEST_F(EntryEpochsTest, MoveAndCancellationLeaveABooking) {
  book_itinerary(10, stay);
  move_terminal(120, anchorage);
  EXPECT_EQ(find_entry_epoch(130), 120);
  move_terminal(140, port);
  cancel_bookings(160);
  EXPECT_EQ(find_entry_epoch(500), 160);
}

TEST_F(EntryEpochsTest, VoyageLeavesAStationaryTerminalBehind) {
  book_itinerary(10, make_itinerary({{1000, {port.lat_deg, port.lon_deg - 1}},
                                     {3000, {port.lat_deg, port.lon_deg + 1}}}));
  // It passes at 2000, with 0.111 km per epoch.
  EXPECT_NEAR(find_entry_epoch(5000), 2018, 2);
}

TEST_F(EntryEpochsTest, RoundTripRanksFromItsReturnUnlessItPrecedesTheItinerary) {
  *row.mutable_itinerary() = make_itinerary({{100, port}, {1000, open_sea}, {2000, port}});
  change_row(
      50, [] {}, Move{});
  const Epoch return_epoch = find_entry_epoch(3000);
  EXPECT_GT(return_epoch, 1500);
  EXPECT_LT(return_epoch, 2050);
  change_row(
      2500, [] {}, Move{});
  EXPECT_EQ(find_entry_epoch(3000), 0);
}

TEST_F(EntryEpochsTest, SummaryIsIgnoredAfterAChangeByAnEarlierRelease) {
  book_itinerary(10, stay);
  row.set_revision(row.revision() + 1);
  row.set_entry_epoch(50);
  EXPECT_EQ(find_entry_epoch(60), 50);
}

}  // namespace
}  // namespace skylease::customer

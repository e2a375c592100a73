#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "support/booking_sales.hpp"
#include "support/test_network.hpp"

namespace skylease {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

constexpr LatLon port{5, 30};
constexpr Duration orbit_duration = 6300s;
constexpr std::uint32_t rate_bps = 10'000'000;

class BookingTest : public testing::Test {
 protected:
  static Itinerary make_voyage(const LatLon& origin, const LatLon& destination) {
    return {std::array{make_waypoint(0s, origin), make_waypoint(1800s, destination),
                       make_waypoint(orbit_duration, destination)},
            5, 0};
  }

  const Network network = make_test_network({.cell_count = 0});
  BookingSales sales{network, orbit_duration, rate_bps};
};

TEST_F(BookingTest, QuotesAgreeWithTheAdmissionsThatFollowAndReserveNothing) {
  const int capacity = BookingSales(network, orbit_duration, rate_bps).admit_residents(port, 500);
  AdmissionLoad large_load = sales.make_load({port.lat_deg + 0.5, port.lon_deg});
  large_load.terms.min_rate_bps = sales.quote_position(large_load).max_rate_bps;
  EXPECT_GT(large_load.terms.min_rate_bps, 30 * rate_bps);
  EXPECT_TRUE(sales.quote_position(large_load).verdict.admitted);
  for (int count = 0; count <= capacity; ++count) {
    const Quote quote = sales.quote_position(sales.make_load(port));
    ASSERT_EQ(quote.verdict.admitted, count < capacity) << count;
    ASSERT_EQ(sales.admit_residents(port, 1), quote.verdict.admitted) << count;
    EXPECT_THAT(1.0 * quote.max_count,
                AllOf(Ge(0.95 * (capacity - count) - 1), Le(capacity - count)));
    EXPECT_EQ(quote.max_rate_bps >= rate_bps, quote.verdict.admitted);
    EXPECT_EQ(quote.verdict.bottleneck.kind, BottleneckKind::downlink);
  }
}

TEST_F(BookingTest, KnownIssueQuotedCountIsWrongBesideAnotherTown) {
  const auto compute_quoted_ratio = [this](int neighbour_count) {
    BookingSales town_sales(network, orbit_duration, rate_bps);
    town_sales.admit_residents({port.lat_deg, port.lon_deg + 1.5}, neighbour_count);
    const double quoted_count = town_sales.quote_position(town_sales.make_load(port)).max_count;
    return quoted_count / town_sales.admit_residents(port, 500);
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(compute_quoted_ratio(60), 0.9), "compute_quoted_ratio");
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(compute_quoted_ratio(120), 1), "compute_quoted_ratio");
}

TEST_F(BookingTest, KnownIssueBurstIsRefusedUntilARebuild) {
  sales.admit_residents({port.lat_deg, port.lon_deg + 3}, 150);
  const int burst_count = sales.admit_residents(port, 500);
  sales.wait_for_rebuild();
  const int later_count = sales.admit_residents(port, 500);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(later_count, 0.03 * burst_count), "later_count");
}

TEST_F(BookingTest, BookingsShareCapacityOverTimeAndExcludeOpenEndedMinimums) {
  const int count = sales.fill_itinerary(make_stay(port, 20 * 24h, 21 * 24h));
  EXPECT_GT(count, 50);
  EXPECT_EQ(sales.fill_itinerary(make_stay(port, 21 * 24h, 22 * 24h)), count);
  EXPECT_EQ(sales.admit_residents(port, 1), 0);
  const Quote quote = sales.quote_itinerary(
      {std::array{make_waypoint(19 * 24h, {-20, 30}), make_waypoint(20 * 24h + 1h, port)}, 5, 0});
  EXPECT_EQ(quote.verdict.reason, AdmissionReason::no_capacity);
  EXPECT_LT(get_length(get_tile_centre(quote.tile) - to_position(port)), 200);
  EXPECT_THAT(get_epoch_start(quote.verdict.bottleneck.epoch),
              AllOf(Ge(20 * 24h), Le(20 * 24h + 1h)));
  EXPECT_TRUE(sales.try_book(make_stay(port, 1h, 20 * 24h)));
  EXPECT_EQ(sales.admit_residents({port.lat_deg + 8, port.lon_deg}, 50), 50);
}

TEST_F(BookingTest, RemovedBookingFreesItsCapacity) {
  const Itinerary stay = make_stay(port, 1h, 2h);
  const BookingHandle handle = sales.add_booking(stay);
  sales.fill_itinerary(stay);
  sales.get_forecast().remove_booking(handle);
  EXPECT_EQ(sales.fill_itinerary(stay), 1);
}

TEST_F(BookingTest, ConvoyAndLaterBuyersGet85PercentOfTheOptimumOverTime) {
  for (int count = 0; count < 66; ++count) ASSERT_TRUE(sales.try_book(make_voyage({-4, 30}, port)));
  EXPECT_GT(sales.admit_residents(port, 500), 0);
  EXPECT_THAT(sales.compute_share_of_optimum(orbit_duration), AllOf(Ge(0.85), Le(1)));
}

TEST_F(BookingTest, BookingsRespectTheCapacityOfAllGateways) {
  Network limited = network;
  for (GatewaySite& gateway : limited.gateways) gateway.capacity_bps = 50'000'000;
  BookingSales limited_sales(limited, orbit_duration, rate_bps);
  const int count = limited_sales.fill_itinerary(make_stay(port, 1h, 2h));
  EXPECT_THAT(count, AllOf(Ge(17), Le(18)));
  EXPECT_EQ(limited_sales.quote_itinerary(make_stay({40, -100}, 1h, 2h)).verdict.bottleneck.kind,
            BottleneckKind::gateway);
  EXPECT_EQ(limited_sales.admit_residents({40, -100}, 1), 0);
  EXPECT_EQ(limited_sales.fill_itinerary(make_stay({40, -100}, 2h, 3h)), count);
}

}  // namespace
}  // namespace skylease

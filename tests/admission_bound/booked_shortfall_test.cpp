#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "forecast/change_impact.hpp"
#include "support/booking_sales.hpp"
#include "support/test_network.hpp"

namespace skylease {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Field;
using testing::Ge;
using testing::IsEmpty;
using testing::Le;

constexpr LatLon port{0.2, 10};
constexpr std::uint32_t rate_bps = 5'000'000;
constexpr Duration call_start = 20 * 24h;
constexpr Duration call_end = 21 * 24h;

/// Keeps every `step`-th satellite of a ring from `time` on. With all, five or six are in view.
Network make_ring(std::size_t step = 1, Time time = 0h) {
  Network network =
      make_test_network({.shell = {.satellite_count = 72, .inclination_deg = 0}, .cell_count = 0});
  for (std::size_t index = 0; index < network.satellites.size(); ++index) {
    if (index % step != 0) network.satellites[index].lifetime.end_epoch = get_epoch(time);
  }
  return network;
}

int compute_capacity(const Network& network) {
  return BookingSales(network, 24h, rate_bps).admit_residents(port, 1000);
}

std::vector<BookedLoad> make_bookings(int count, const Itinerary& itinerary) {
  return std::vector<BookedLoad>(count, {{.terms = {rate_bps}, .is_moving = true}, itinerary});
}

forecast::ChangeImpact assess_retirement(std::size_t step, std::span<const BookedLoad> bookings,
                                         std::span<const forecast::AdmittedMinimum> minimums = {}) {
  return forecast::assess_network_change(make_ring(), make_ring(step), {}, minimums, bookings, 100);
}

/// Returns the result of the background search after `duration`.
std::vector<Shortfall> run_monitor(CapacityForecast& forecast, Epoch& epoch, Duration duration,
                                   Epoch step_epochs = 1) {
  for (const Epoch end = epoch + get_epoch(duration); epoch < end; epoch += step_epochs) {
    forecast.advance_epoch(epoch);
    forecast.monitor_shortfalls();
  }
  return forecast.monitor_shortfalls().value();
}

auto is_during_call() {
  return Field(&Shortfall::epoch, AllOf(Ge(get_epoch(call_start)), Le(get_epoch(call_end))));
}

TEST(BookedChangeImpact, CountsTheBookingsOfOneTimeBesideTheResidents) {
  const int capacity = compute_capacity(make_ring(2));
  const int count = 0.7 * capacity;
  std::vector<BookedLoad> bookings = make_bookings(count, make_stay(port, call_start, call_end));
  for (const BookedLoad& later : make_bookings(count / 2, make_stay(port, call_end, 22 * 24h)))
    bookings.push_back(later);
  EXPECT_TRUE(assess_retirement(2, bookings).is_empty());

  const std::vector<forecast::AdmittedMinimum> residents(
      count, {{get_tile(to_position(port)), {rate_bps}}, port});
  EXPECT_TRUE(assess_retirement(2, {}, residents).is_empty());
  EXPECT_THAT(assess_retirement(2, bookings, residents).capacity_losses,
              ElementsAre(AllOf(
                  is_during_call(), Field(&Shortfall::minimum_count, 2 * count),
                  Field(&Shortfall::excess_count, testing::DoubleNear(2 * count - capacity, 3)))));
}

TEST(BookedChangeImpact, CountsATerminalWithAMinimumAndALaterBookingOnce) {
  const int count = 0.7 * compute_capacity(make_ring(2));
  std::vector<forecast::AdmittedMinimum> ships(count,
                                               {{get_tile(to_position(port)), {rate_bps}}, port});
  for (std::size_t index = 0; index < ships.size(); ++index) ships[index].booking_indexes = {index};
  EXPECT_TRUE(
      assess_retirement(2, make_bookings(count, make_stay(port, call_start, call_end)), ships)
          .is_empty());
}

TEST(BookedChangeImpact, ReportsEachVoyageThatLosesProtectionOrCoverageOnce) {
  const auto bookings = make_bookings(
      3, {std::array{make_waypoint(call_start, port), make_waypoint(call_end, {0.2, 30})}, 5, 0});
  const auto has_all_bookings =
      ElementsAre(AllOf(Field(&Shortfall::excess_count, 3), is_during_call()));
  EXPECT_TRUE(assess_retirement(2, bookings).is_empty());
  EXPECT_THAT(assess_retirement(4, bookings).protection_losses, has_all_bookings);
  EXPECT_THAT(assess_retirement(8, bookings).coverage_losses, has_all_bookings);
  EXPECT_TRUE(assess_retirement(8, make_bookings(3, make_stay(port, 0s, 5s))).is_empty());
}

TEST(BookedShortfall, AppearsAsTheHorizonRollsAndEndsWithCancellations) {
  const Network network = make_ring(2, 26h);
  BookingSales sales(network, std::chrono::years(1), rate_bps);
  const Itinerary call = make_stay(port, call_start, call_end);
  std::vector<BookingHandle> handles;
  while (sales.quote_itinerary(call, /*needs_maximums=*/false).verdict.admitted)
    handles.push_back(sales.add_booking(call));
  Epoch epoch = 0;
  EXPECT_THAT(run_monitor(sales.get_forecast(), epoch, 1min), IsEmpty());

  const int capacity = compute_capacity(make_ring(2));
  const double excess_count = 1.0 * handles.size() - capacity;
  EXPECT_THAT(
      run_monitor(sales.get_forecast(), epoch, 150min, 10),
      ElementsAre(AllOf(is_during_call(), Field(&Shortfall::minimum_count, handles.size()),
                        Field(&Shortfall::excess_count, testing::DoubleNear(excess_count, 3)))));

  for (const BookingHandle handle : std::span(handles).subspan(capacity))
    sales.get_forecast().remove_booking(handle);
  EXPECT_THAT(run_monitor(sales.get_forecast(), epoch, 10min), IsEmpty());
}

TEST(BookedShortfall, KnownIssueRetirementAlertsForABookingThatEndsBeforeIt) {
  const int count = 0.9 * compute_capacity(make_ring());
  const auto list_shortfalls = [count](const Network& network) {
    BookingSales sales(network, 24h, rate_bps);
    for (int index = 0; index < count; ++index) sales.add_booking(make_stay(port, 1h, 2h));
    return sales.monitor_shortfalls();
  };
  ASSERT_THAT(list_shortfalls(make_ring()), IsEmpty());
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(list_shortfalls(make_ring(2, 10h)), IsEmpty()), "is empty");
}

TEST(MonitoredShortfall, ReportsAnExcessOfTwoPercent) {
  const Network network = make_ring(2);
  BookingSales sales(network, 24h, rate_bps / 10);
  const int capacity = sales.admit_residents(port, 10'000);
  for (int count = 0; count < capacity / 50; ++count)
    sales.get_forecast().add_load(sales.make_load(port));
  ASSERT_FALSE(sales.get_forecast().find_shortfalls(0).empty());
  EXPECT_FALSE(sales.monitor_shortfalls().empty());
}

TEST(BookedShortfall, OmitsAnAreaThatAdmissionHasFilled) {
  const Network network = make_test_network({.cell_count = 0});
  BookingSales sales(network, 6300s, 2 * rate_bps);
  const auto make_voyage = [](const LatLon& origin) {
    return Itinerary(std::array{make_waypoint(0s, origin), make_waypoint(1800s, port),
                                make_waypoint(6300s, port)},
                     5, 0);
  };
  for (int count = 0; count < 30; ++count) ASSERT_TRUE(sales.try_book(make_voyage({-8, 10})));
  for (const double offset_deg : {0.7, 1.5, -1.0}) {
    ASSERT_GT(sales.admit_residents({port.lat_deg, port.lon_deg + offset_deg}, 15), 0);
  }
  ASSERT_GT(sales.fill_itinerary(make_voyage({0, 2})), 0);
  ASSERT_LT(sales.admit_residents({port.lat_deg + 2, port.lon_deg}, 500), 500);
  EXPECT_THAT(sales.monitor_shortfalls(), IsEmpty());
}

TEST(BookedShortfall, CountsTheCapacityOfAllGateways) {
  Network network = make_test_network({.cell_count = 0});
  for (GatewaySite& gateway : network.gateways) gateway.capacity_bps = 50'000'000;
  BookingSales sales(network, 6300s, rate_bps);
  const int count = sales.fill_itinerary(make_stay(port, call_start, call_end));
  EXPECT_THAT(sales.get_forecast().find_shortfalls(0), IsEmpty());
  for (int index = 0; index < count; ++index)
    sales.get_forecast().add_load(sales.make_load({40, -100}));
  EXPECT_THAT(sales.get_forecast().find_shortfalls(0),
              ElementsAre(AllOf(is_during_call(), Field(&Shortfall::minimum_count, count))));
}

}  // namespace
}  // namespace skylease

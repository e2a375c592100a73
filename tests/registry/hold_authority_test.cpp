// Quotes, bookings and holds in the tasks of one `HoldAuthority`.
#include "registry/hold_authority.hpp"

#include <gtest/gtest.h>

#include "core/work.hpp"
#include "customer/positions.hpp"
#include "support/test_network.hpp"

namespace skylease::registry {
namespace {

constexpr LatLon port{5, 30};
constexpr Duration day = 24h;
constexpr ServiceTerms ship_terms{.min_rate_bps = 40'000'000};

Waypoint make_waypoint(Duration time, const LatLon& position) {
  return {get_epoch(time), to_position(position)};
}

wire::Itinerary make_stay(const LatLon& position, Duration start, Duration end) {
  return customer::encode_itinerary(
      std::array{make_waypoint(start, position), make_waypoint(end, position)}, 10, 0);
}

wire::BookingQuery make_quote(const ServiceTerms& terms, const wire::Itinerary& itinerary) {
  wire::BookingQuery query;
  *query.mutable_quote()->mutable_terms() = customer::to_wire_terms(terms);
  *query.mutable_quote()->mutable_itinerary() = itinerary;
  return query;
}

class HoldAuthorityTest : public testing::Test {
 protected:
  using Request = BookingBatch::Request;

  /// The end of the run disables the search for shortfalls, and limits the horizon to one orbit.
  std::unique_ptr<HoldAuthority> make_authority() const {
    return std::make_unique<HoldAuthority>(network, Tunables{}, 10min, 1, /*is_complete=*/true);
  }

  /// Runs one task, and returns it.
  HoldBatch run_task(HoldBatch batch) {
    batch.epoch = epoch;
    authority->run_batch(batch);
    return batch;
  }

  static Request make_request(const wire::BookingQuery& query) {
    return {1, query, std::make_shared<ItineraryTest>()};
  }

  /// Returns true if `request` has its answer.
  bool run_slice(Request& request) {
    request = run_task({.bookings = {.requests = {request}}}).bookings.requests.front();
    return request.answer.has_value();
  }

  wire::Quote finish_request(Request& request) {
    while (!run_slice(request)) {
    }
    return request.answer->quote();
  }

  wire::Quote get_quote(const wire::Itinerary& itinerary, const ServiceTerms& terms = ship_terms) {
    Request request = make_request(make_quote(terms, itinerary));
    return finish_request(request);
  }

  static Request make_booking(std::uint32_t user, const wire::Itinerary& itinerary,
                              const ServiceTerms& terms = ship_terms) {
    wire::BookingQuery query;
    wire::BookingChange& change = *query.mutable_change();
    change.set_user(user);
    change.set_idempotency_key(user + 1);
    *change.mutable_booking()->mutable_terms() = customer::to_wire_terms(terms);
    *change.mutable_booking()->mutable_itinerary() = itinerary;
    return make_request(query);
  }

  /// Commits an accepted booking to a row whose terminal is at `position`.
  bool try_book(std::uint32_t user, const LatLon& position, const wire::Itinerary& itinerary,
                const ServiceTerms& terms = ship_terms) {
    Request request = make_booking(user, itinerary, terms);
    if (!finish_request(request).fits()) return false;
    wire::Customer row;
    row.set_user(user);
    *row.mutable_position() = customer::to_wire_position(position);
    *row.mutable_booking_list()->add_bookings() = request.query.change().booking();
    run_task({.bookings = {.rows = {row.SerializeAsString()}}});
    return true;
  }

  static RegionReport make_report(std::uint32_t user, const LatLon& position,
                                  const ServiceTerms& terms, float rain_loss_db = 0) {
    return {.number = 1,
            .requests = {{.user = UserId{user},
                          .sequence = 1,
                          .terms = terms,
                          .tile = get_tile(to_position(position)),
                          .rain_loss_db = rain_loss_db}}};
  }

  HoldVerdict request_hold(std::uint32_t user, const LatLon& position,
                           const ServiceTerms& terms = ship_terms, float rain_loss_db = 0) {
    HoldBatch batch = run_task({.reports = {make_report(user, position, terms, rain_loss_db)}});
    while (batch.has_undecided_requests) batch = run_task({});
    return batch.results.at({}).verdicts.at(0);
  }

  /// Admits users from `first_user` on until one is refused, and returns their number.
  std::uint32_t fill_position(std::uint32_t first_user, const LatLon& position) {
    std::uint32_t count = 0;
    while (request_hold(first_user + count, position).is_admitted) ++count;
    return count;
  }

  /// Retires `retired_count` of every 4 satellites.
  void schedule_retirement(Duration time, std::size_t retired_count) {
    for (std::size_t index = 0; index < network.satellites.size(); ++index) {
      if (index % 4 < retired_count) network.satellites[index].lifetime.end_epoch = get_epoch(time);
    }
    ++network.revision;
  }

  Network network = make_test_network({.cell_count = 0});
  std::unique_ptr<HoldAuthority> authority = make_authority();
  Epoch epoch = 100;
};

TEST_F(HoldAuthorityTest, LargestQuoteIsSlicedAndDelaysNoHold) {
  ASSERT_TRUE(request_hold(0, port).is_admitted);
  const wire::Itinerary voyage = customer::encode_itinerary(
      std::array{make_waypoint(2 * day, {35, 141}), make_waypoint(20 * day, {37, -123})}, 500,
      get_epoch(2 * day));
  Request request = make_request(make_quote({.min_rate_bps = 2'000'000'000}, voyage));
  ASSERT_FALSE(run_slice(request));
  request.is_attempted = false;
  const HoldBatch batch = run_task(
      {.reports = {make_report(1, port, ship_terms)}, .bookings = {.requests = {request}}});
  EXPECT_TRUE(batch.results.at({}).verdicts.at(0).is_admitted);
  EXPECT_FALSE(batch.bookings.requests.front().is_attempted);
  const std::chrono::nanoseconds start = get_charged_time();
  for (bool is_finished = false; !is_finished;) {
    const std::chrono::nanoseconds slice_start = get_charged_time();
    is_finished = run_slice(request);
    ASSERT_LT(get_charged_time() - slice_start, 200ms);
    ASSERT_LT(get_charged_time() - start, 3s);
  }
  EXPECT_FALSE(request.answer->quote().fits());
  EXPECT_GT(request.answer->quote().max_rate_bps(), ship_terms.min_rate_bps);
}

TEST_F(HoldAuthorityTest, BookingIsRefusedIfATestedTileIsSoldBeforeItsLastSlice) {
  Request request = make_booking(
      0, customer::encode_itinerary(
             std::array{make_waypoint(day, port), make_waypoint(2 * day, {5, 150})}, 100, 0));
  ASSERT_FALSE(run_slice(request));
  const QuoteProgress::Visit& visit = request.test->progresses.at(0).visits.front();
  ASSERT_TRUE(visit.verdict.value().admitted);
  const TileId tile = visit.tile;
  ASSERT_GT(fill_position(1, to_lat_lon(get_tile_centre(tile))), 0);
  // Only the verdicts of earlier slices remain, as if the sale had preceded the last one.
  for (QuoteProgress::Visit& other : request.test->progresses.at(0).visits)
    other.verdict = AdmissionVerdict{true};
  EXPECT_FALSE(finish_request(request).fits());
}

TEST_F(HoldAuthorityTest, RequestWithinABookingIsGrantedInRainWithTheBookedRank) {
  const wire::Itinerary stay = make_stay(port, 0s, day);
  const ServiceTerms terms{get_quote(stay).max_rate_bps()};
  ASSERT_TRUE(try_book(0, port, stay, terms));
  fill_position(1, port);
  epoch += 10;
  const HoldVerdict verdict = request_hold(0, port, terms, /*rain_loss_db=*/2.5);
  EXPECT_TRUE(verdict.is_admitted);
  EXPECT_EQ(verdict.booked_epoch, epoch - 10);
}

TEST_F(HoldAuthorityTest, CapacityAfterABookingIsSoldOnlyIfItsTerminalIsWithinIt) {
  const wire::Itinerary later_stay = make_stay(port, 2h, day);
  const std::uint32_t ship_count = get_quote(later_stay).max_count() / 3;
  ASSERT_GT(ship_count, 2);
  const auto count_after_calls = [&](std::uint32_t first_user, const LatLon& position) {
    for (std::uint32_t user = first_user; user < first_user + ship_count; ++user) {
      EXPECT_TRUE(request_hold(user, port).is_admitted);
      EXPECT_TRUE(try_book(user, position, make_stay(port, 0s, 1h)));
    }
    return get_quote(later_stay).max_count();
  };
  EXPECT_GE(count_after_calls(0, port), 3 * ship_count - 1);
  // 13 km from the port, which is outside the radius.
  EXPECT_LE(count_after_calls(1000, {port.lat_deg, port.lon_deg + 0.12}), 2 * ship_count + 2);
}

TEST_F(HoldAuthorityTest, TerminalIsChargedTheLargerOfItsAdmissionAndItsStayInOneTile) {
  const wire::Itinerary stay = make_stay(port, day, 2 * day);
  const std::uint32_t capacity = fill_position(0, port);
  authority = make_authority();
  const std::uint32_t ship_count = capacity * 9 / 10;
  for (std::uint32_t user = 0; user < ship_count; ++user) {
    // Some are admitted at half of the booked rate, and some book first.
    const ServiceTerms terms{ship_terms.min_rate_bps / (user % 3 == 0 ? 2 : 1)};
    const bool books_first = user % 2 == 0;
    ASSERT_TRUE(!books_first || try_book(user, port, stay)) << user;
    ASSERT_TRUE(request_hold(user, port, terms).is_admitted) << user;
    ASSERT_TRUE(books_first || try_book(user, port, stay)) << user;
  }
  const std::uint32_t resident_count = fill_position(1000, port);
  EXPECT_NEAR(ship_count + resident_count, capacity, 1);
  // The bookings keep the capacity of released admissions.
  RegionReport releases{.number = 2};
  for (std::uint32_t user = 0; user < ship_count; ++user)
    releases.charges.push_back({.user = UserId{user}, .state = LedgerState::released});
  run_task({.reports = {releases}});
  EXPECT_LE(fill_position(2000, port), 1);
}

TEST_F(HoldAuthorityTest, HoldIsNotRefusedForBothVersionsOfABooking) {
  std::uint32_t count = 0;
  while (try_book(count, port, make_stay(port, 0s, 1h))) ++count;
  for (int index = 0; index < 3; ++index) {
    wire::Customer cancelled;
    cancelled.set_user(--count);
    run_task({.bookings = {.rows = {cancelled.SerializeAsString()}}});
  }
  const LatLon berth{port.lat_deg, port.lon_deg + 0.01};
  HoldBatch outcomes;
  for (std::uint32_t user = 0; user < count; ++user) {
    Request request = make_booking(user, make_stay(berth, 0s, 1h));
    if (!finish_request(request).fits()) break;
    wire::Customer row;
    row.set_user(user);
    *row.mutable_booking_list()->add_bookings() = request.query.change().booking();
    outcomes.bookings.rows.push_back(row.SerializeAsString());
  }
  HoldBatch batch = run_task({.reports = {make_report(1000, port, ship_terms)}});
  while (batch.has_undecided_requests) batch = run_task({});
  ASSERT_FALSE(batch.results.contains({})) << outcomes.bookings.rows.size() << " replacements";
  batch = run_task(outcomes);
  while (batch.has_undecided_requests) batch = run_task({});
  EXPECT_TRUE(batch.results.at({}).verdicts.at(0).is_admitted);
}

TEST_F(HoldAuthorityTest, BookingIsTestedAgainstTheNetworkOfItsTime) {
  const wire::Itinerary later_stay = make_stay(port, 10 * day, 11 * day);
  const std::uint32_t present_count = get_quote(later_stay).max_count();
  schedule_retirement(3 * day, 2);
  EXPECT_EQ(get_quote(make_stay(port, day, 2 * day)).max_count(), present_count);
  const std::uint32_t later_count = get_quote(later_stay).max_count();
  EXPECT_LT(later_count, 0.7 * present_count);
  ASSERT_GT(later_count, 2);
  // The later forecast exists by now, and must count these too.
  ASSERT_TRUE(request_hold(1000, port).is_admitted);
  std::uint32_t booked_count = 0;
  while (try_book(booked_count, port, later_stay)) ++booked_count;
  EXPECT_NEAR(booked_count, later_count - 1, 1);
}

TEST_F(HoldAuthorityTest, RetiredSatellitesCoverNoBookingOrQuote) {
  schedule_retirement(20s, 4);
  EXPECT_EQ(get_quote(make_stay(port, 1h, 2h)).reason(), to_index(AdmissionReason::no_coverage));
  epoch = get_epoch(21s);
  EXPECT_EQ(request_hold(0, port).reason, AdmissionReason::no_coverage);
}

}  // namespace
}  // namespace skylease::registry

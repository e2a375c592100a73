// Bookings and itineraries of customers, from the API agent to the grants.
#include "customer/bookings.hpp"
#include "customer/positions.hpp"
#include "customer/wire_terms.hpp"
#include "customers/minimum_cluster.hpp"

namespace skylease {
namespace {

using Users = std::vector<std::uint32_t>;

constexpr LatLon sea{0, 40};
constexpr LatLon port{0, 70};

class BookingTest : public testing::Test, protected MinimumCluster {
 protected:
  Epoch get_current_epoch() const { return get_epoch(cluster.get_time()); }

  wire::Itinerary make_itinerary(const LatLon& origin, const LatLon& destination, Duration start,
                                 Duration end) const {
    const std::array<Waypoint, 2> waypoints = {
        {{get_epoch(cluster.get_time() + start), to_position(origin)},
         {get_epoch(cluster.get_time() + end), to_position(destination)}}};
    return customer::encode_itinerary(waypoints, 10, 0);
  }

  static wire::BookingChange make_booking(std::uint32_t user, const wire::Itinerary& itinerary,
                                          std::uint32_t rate_bps = min_rate_bps) {
    wire::BookingChange change;
    change.set_user(user);
    *change.mutable_booking()->mutable_itinerary() = itinerary;
    *change.mutable_booking()->mutable_terms() = customer::to_wire_terms({rate_bps});
    change.mutable_booking()->set_loss_db(max_shadowing_db);
    return change;
  }

  wire::HostAnswer send_change(const wire::BookingChange& change) {
    wire::HostQuery query;
    *query.mutable_booking()->mutable_change() = change;
    return send_query(query);
  }

  wire::Booking book_terminal(std::uint32_t user, const wire::Itinerary& itinerary) {
    return send_change(make_booking(user, itinerary)).booking().bookings().at(0).booking();
  }

  wire::HostAnswer cancel_booking(std::uint64_t id) {
    wire::BookingChange change;
    change.set_id(id);
    return send_change(change);
  }

  int count_bookings() {
    wire::HostQuery query;
    query.mutable_booking()->mutable_list_bookings()->set_max_count(1000);
    return send_query(query).booking().bookings_size();
  }

  wire::Quote quote_port() {
    wire::HostQuery query;
    wire::QuoteRequest& request = *query.mutable_booking()->mutable_quote();
    *request.mutable_terms() = customer::to_wire_terms({min_rate_bps});
    *request.mutable_position() = customer::to_wire_position(port);
    request.set_loss_db(max_shadowing_db);
    return send_query(query).booking().quote();
  }

  Users admit_ships(std::size_t count) {
    Users ships = request_minimums(sea, count);
    run_for(3s);
    EXPECT_EQ(count_admitted(ships), count);
    return ships;
  }

  void move_users(const Users& users, const LatLon& position) {
    Commands changes;
    for (const std::uint32_t user : users)
      changes.push_back(merge_commands(user, {make_move(position)}));
    send_changes(changes);
    run_for(3s);
  }

  int count_suspended(const Users& users) {
    return static_cast<int>(std::ranges::count_if(
        users, [&](std::uint32_t user) { return get_terminal(user).state() == "suspended"; }));
  }

  Epoch get_rank_epoch(std::uint32_t user) const {
    return dynamic_cast<const TerminalHost&>(get_node(customer_host)).get_rank_epoch(UserId{user});
  }
};

TEST_F(BookingTest, LaterBuyersAndArrivalsLeaveBookedShipsTheirPort) {
  const int capacity = MinimumCluster().measure_headroom(port);
  const Users ships = admit_ships(66);
  const wire::Itinerary stay = make_itinerary(port, port, 15s, 80s);
  for (const std::uint32_t ship : ships) book_terminal(ship, stay);
  restart_nodes(list_nodes(Role::registry));
  run_for(2s);
  const Users residents = request_minimums(port, 120);
  run_for(4s);
  EXPECT_THAT(count_admitted(residents),
              testing::AllOf(testing::Gt(capacity - 71), testing::Lt(capacity - 63)));
  EXPECT_FALSE(quote_port().fits());
  Users arrivals;
  for (const LatLon& origin : {LatLon{0, 100}, LatLon{0, 130}})
    std::ranges::copy(request_minimums(origin, 70), std::back_inserter(arrivals));
  run_for(3s);
  move_users(arrivals, port);
  run_for(get_epoch_start(customer::get_epochs(stay).start) - cluster.get_time());
  move_users(ships, port);
  EXPECT_GT(count_suspended(arrivals), 0);
  EXPECT_EQ(count_suspended(ships), 0);
  EXPECT_EQ(count_suspended(residents), 0);
  for (const std::uint32_t ship : ships) EXPECT_TRUE(has_units(get_terminal(ship)));
}

TEST_F(BookingTest, TerminalRanksByItsBookingOnlyWithinIt) {
  const Users ships = admit_ships(1);
  const std::uint32_t ship = ships.front();
  const wire::Booking booking = book_terminal(ship, make_itinerary(port, port, 0s, 20s));
  move_users(ships, {0, 60});
  EXPECT_GT(get_rank_epoch(ship), booking.rank_epoch());
  move_users(ships, port);
  EXPECT_EQ(get_rank_epoch(ship), booking.rank_epoch());
  restart_nodes({customer_host});
  run_for(2s);
  EXPECT_EQ(get_rank_epoch(ship), booking.rank_epoch());
  run_for(15s);
  EXPECT_EQ(get_rank_epoch(ship), customer::get_epochs(booking.itinerary()).end);
}

TEST_F(BookingTest, BookedTerminalIsAdmittedInAFullPortAndChargedOnce) {
  const Users ships = create_terminals(30, port);
  const std::uint32_t capacity = quote_port().max_count();
  std::vector<std::uint64_t> ids;
  for (const std::uint32_t ship : ships)
    ids.push_back(book_terminal(ship, make_itinerary(port, port, 0s, 80s)).id());
  for (const std::uint32_t ship : Users(ships.begin(), ships.begin() + 20))
    change_terminal(ship, {make_request(min_rate_bps)});
  run_for(3s);
  EXPECT_NEAR(quote_port().max_count(), capacity - 30, 1);
  for (const std::uint64_t id : std::span(ids).first(10)) cancel_booking(id);
  EXPECT_NEAR(quote_port().max_count(), capacity - 30, 1);
  fill_area(port);
  for (const std::uint32_t ship : ships) change_terminal(ship, {make_request(min_rate_bps)});
  run_for(3s);
  EXPECT_EQ(count_admitted(ships), 30);
}

TEST_F(BookingTest, ChangesTakeEffectOnceAndARefusalKeepsTheBooking) {
  const std::uint32_t ship = create_terminal(sea);
  const std::uint32_t capacity = quote_port().max_count();
  wire::BookingChange creation =
      make_booking(ship, make_itinerary(port, port, 24h, 48h), 20 * min_rate_bps);
  creation.set_idempotency_key(1);
  const std::string booking = send_change(creation).SerializeAsString();
  EXPECT_EQ(send_change(creation).SerializeAsString(), booking);
  const std::uint32_t remaining_count = quote_port().max_count();
  EXPECT_NEAR(remaining_count, capacity - 20, 2);

  wire::BookingChange increase = make_booking(0, creation.booking().itinerary(), 3'000'000'000);
  increase.set_id(1);
  const wire::Quote refusal = send_change(increase).booking().quote();
  EXPECT_EQ(refusal.reason(), to_index(AdmissionReason::no_capacity));
  EXPECT_EQ(refusal.bottleneck().epoch(),
            customer::get_epochs(increase.booking().itinerary()).start);
  EXPECT_EQ(quote_port().max_count(), remaining_count);

  EXPECT_EQ(cancel_booking(1).error(), wire::HostAnswer::NONE);
  EXPECT_EQ(send_change(creation).error(), wire::HostAnswer::NOT_FOUND);
  EXPECT_EQ(count_bookings(), 0);
  EXPECT_EQ(quote_port().max_count(), capacity);
}

TEST_F(BookingTest, UplinkMinimumIsBookedAndCoversNoHigherOne) {
  const std::uint32_t ship = admit_ships(1).front();
  const std::uint32_t capacity = quote_port().max_count();
  ServiceTerms terms;
  terms.set_rates({min_rate_bps, 0, min_rate_bps}, default_uplink_ratio);
  wire::BookingChange change = make_booking(ship, make_itinerary(port, port, 0s, 80s));
  *change.mutable_booking()->mutable_terms() = customer::to_wire_terms(terms);
  const Epoch rank_epoch = send_change(change).booking().bookings().at(0).booking().rank_epoch();
  EXPECT_LE(quote_port().max_count(), capacity - 2);
  move_users({ship}, port);
  EXPECT_EQ(get_rank_epoch(ship), rank_epoch);
  ServiceTerms higher_terms;
  higher_terms.set_rates({min_rate_bps, 0, min_rate_bps + 1}, default_uplink_ratio);
  EXPECT_FALSE(customer::covers_terms(terms, higher_terms));
}

TEST_F(BookingTest, DeletionCancelsTheBookingsOfATerminalWhichHasAtMostEight) {
  const std::uint32_t ship = create_terminal(sea);
  const std::uint32_t capacity = quote_port().max_count();
  const wire::Itinerary stay = make_itinerary(port, port, 1h, 2h);
  for (int count = 0; count < customer::max_bookings_per_terminal; ++count)
    book_terminal(ship, stay);
  EXPECT_EQ(send_change(make_booking(ship, stay)).error(), wire::HostAnswer::CONFLICT);
  change_terminal(ship, {make_deletion()});
  EXPECT_EQ(count_bookings(), 0);
  EXPECT_EQ(quote_port().max_count(), capacity);
  EXPECT_EQ(send_change(make_booking(ship, stay)).error(), wire::HostAnswer::NOT_FOUND);
}

TEST_F(BookingTest, TerminalFollowsItsItineraryWithoutAGapUntilItGetsAPosition) {
  const Users ships = admit_ships(10);
  const LatLon destination{0, 42};
  wire::TerminalChange change = make_move(sea);
  *change.mutable_itinerary() = make_itinerary(sea, destination, 2s, 32s);
  const Epoch rank_epoch = book_terminal(ships.front(), change.itinerary()).rank_epoch();
  for (const std::uint32_t ship : ships) change_terminal(ship, {change});
  for (int step = 0; step < 280; ++step, run_for(100ms)) {
    for (const std::uint32_t ship : ships) ASSERT_TRUE(has_units(get_terminal(ship))) << step;
  }
  EXPECT_GT(get_rank_epoch(ships.back()), get_current_epoch() - 100);
  change_terminal(ships.back(), {make_move(sea)});
  run_for(8s);
  for (const auto& [ship, position] : {std::pair(ships[1], destination), {ships.back(), sea}}) {
    EXPECT_NEAR(get_terminal(ship).position().lon_deg(), position.lon_deg, 1e-6);
    EXPECT_EQ(find_entry(get_region(sea), ship)->tile, get_tile(to_position(position)));
  }
  EXPECT_GT(get_rank_epoch(ships.front()), rank_epoch);
}

TEST_F(BookingTest, HostWithoutItsCacheKeepsTheRanksOfTerminalsAfterTheirItinerary) {
  const Users ships = admit_ships(10);
  wire::TerminalChange change = make_move(sea);
  *change.mutable_itinerary() = make_itinerary(sea, {0, 41}, 1s, 13s);
  for (const std::uint32_t ship : ships) change_terminal(ship, {change});
  run_for(25s);
  const auto list_rank_epochs = [&] {
    std::vector<Epoch> epochs;
    for (const std::uint32_t ship : ships) epochs.push_back(get_rank_epoch(ship));
    return epochs;
  };
  const std::vector<Epoch> expected_epochs = list_rank_epochs();
  restore_nodes({{customer_host, {}}});
  run_for(3s);
  EXPECT_EQ(list_rank_epochs(), expected_epochs);
}

TEST_F(BookingTest, HostWithoutItsCacheKeepsTheRankOfAReturnedFerry) {
  const std::uint32_t ferry = admit_ships(1).front();
  const Epoch start = get_current_epoch() + 10;
  wire::TerminalChange change = make_move(sea);
  *change.mutable_itinerary() =
      customer::encode_itinerary(std::vector<Waypoint>{{start, to_position(sea)},
                                                       {start + 120, to_position({0, 41.5})},
                                                       {start + 240, to_position(sea)}},
                                 10, 0);
  change_terminal(ferry, {change});
  run_for(32s);
  const Epoch return_epoch = get_rank_epoch(ferry);
  EXPECT_GT(return_epoch, start + 120);
  restore_nodes({{customer_host, {}}});
  run_for(3s);
  EXPECT_EQ(get_rank_epoch(ferry), return_epoch);
  move_users({ferry}, sea);
  restore_nodes({{customer_host, {}}});
  run_for(3s);
  EXPECT_EQ(get_rank_epoch(ferry), return_epoch) << "after the end of the itinerary";
}

TEST_F(BookingTest, HostWithoutItsCacheKeepsTheRankOfAnOverstayer) {
  const Users ships = admit_ships(2);
  const Epoch admission_epoch = get_rank_epoch(ships[1]);
  const wire::Booking call = book_terminal(ships[0], make_itinerary(sea, sea, 0s, 4s));
  book_terminal(ships[1], make_itinerary(port, port, 0s, 60s));
  run_for(6s);
  restore_nodes({{customer_host, {}}});
  run_for(3s);
  const Epoch end_epoch = customer::get_epochs(call.itinerary()).end;
  EXPECT_EQ(get_rank_epoch(ships[0]), end_epoch);
  EXPECT_EQ(get_rank_epoch(ships[1]), admission_epoch);
}

TEST_F(BookingTest, PositionAtTheDestinationOfAnItineraryIsNoArrival) {
  const Users ships = admit_ships(1);
  const LatLon destination{0, 41};
  wire::TerminalChange change = make_move(sea);
  *change.mutable_itinerary() = make_itinerary(sea, destination, 1s, 13s);
  change_terminal(ships[0], {change});
  run_for(20s);
  const Epoch arrival_epoch = get_rank_epoch(ships[0]);
  move_users(ships, destination);
  restore_nodes({{customer_host, {}}});
  run_for(3s);
  EXPECT_EQ(get_rank_epoch(ships[0]), arrival_epoch);
}

TEST_F(BookingTest, FirstAdmissionWithinABookingHasItsRankUntilItEnds) {
  const std::uint32_t ship = create_terminal(port);
  const wire::Booking booking = book_terminal(ship, make_itinerary(port, port, 2s, 8s));
  run_for(3s);
  change_terminal(ship, {make_request(min_rate_bps)});
  run_for(2s);
  EXPECT_EQ(get_rank_epoch(ship), booking.rank_epoch());
  run_for(4s);
  EXPECT_EQ(get_rank_epoch(ship), customer::get_epochs(booking.itinerary()).end);
}

TEST_F(BookingTest, AdmissionThatRacesWithTheEndOfItsBookingDoesNotKeepItsRank) {
  const Users ships = create_terminals(20, port);
  const wire::Itinerary call = make_itinerary(port, port, 0s, 12s);
  const Epoch end_epoch = customer::get_epochs(call).end;
  for (const std::uint32_t ship : ships) book_terminal(ship, call);
  run_for(get_epoch_start(end_epoch - 8) - cluster.get_time());
  for (const std::uint32_t ship : ships) change_terminal(ship, {make_request(min_rate_bps)});
  run_for(3s);
  for (const std::uint32_t ship : ships) EXPECT_GE(get_rank_epoch(ship), end_epoch);
}

// Stored logs name revisions, so a replay must number them as the release that wrote them did.
TEST_F(BookingTest, UnchangedPositionOfABookedTerminalTakesNoRevision) {
  const Users ships = admit_ships(1);
  book_terminal(ships[0], make_itinerary(sea, sea, 0s, 60s));
  move_users(ships, sea);
  const std::uint64_t revision = get_terminal(ships[0]).revision();
  run_for(1s);
  move_users(ships, sea);
  EXPECT_EQ(get_terminal(ships[0]).revision(), revision);
}

}  // namespace
}  // namespace skylease

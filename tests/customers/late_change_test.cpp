// A change takes effect at most once, never after a final error, and never after its deadline.
#include "customer/bookings.hpp"
#include "customer/wire_terms.hpp"
#include "customers/customer_cluster.hpp"

namespace skylease {
namespace {

using wire::HostAnswer;

constexpr NodeAddress agent{Role::api_agent, 0};

class LateChangeTest : public CustomerClusterTest {
 protected:
  wire::HostQuery make_booking(std::uint32_t user, Duration start, std::uint64_t key = 0) const {
    const std::array<Waypoint, 2> waypoints = {
        {{get_epoch(cluster.get_time() + start), to_position(west)},
         {get_epoch(cluster.get_time() + start + 50min), to_position(west)}}};
    wire::HostQuery query;
    wire::BookingChange& change = *query.mutable_booking()->mutable_change();
    change.set_user(user);
    change.set_idempotency_key(key);
    *change.mutable_booking()->mutable_itinerary() = customer::encode_itinerary(waypoints, 10, 0);
    *change.mutable_booking()->mutable_terms() = customer::to_wire_terms({10'000});
    return query;
  }

  std::uint64_t book_terminal(std::uint32_t user, Duration start = 10min) {
    return send_query(make_booking(user, start)).booking().bookings().at(0).booking().id();
  }

  wire::HostQuery make_large_booking(std::uint32_t user, Duration start) const {
    wire::HostQuery query = make_booking(user, start);
    *query.mutable_booking()->mutable_change()->mutable_booking()->mutable_terms() =
        customer::to_wire_terms({50'000'000});
    return query;
  }

  std::vector<std::uint64_t> fill_port(Duration start) {
    std::vector<std::uint64_t> ids;
    while (true) {
      const HostAnswer answer = send_query(make_large_booking(create_terminal(west), start));
      if (answer.booking().bookings().empty()) return ids;
      ids.push_back(answer.booking().bookings(0).booking().id());
    }
  }

  /// Sends all replacements at once, and returns the number of accepted ones.
  std::size_t replace_bookings(const std::vector<std::uint64_t>& ids, Duration start) {
    std::vector<HostAnswer> answers;
    for (const std::uint64_t id : ids) {
      wire::HostQuery query = make_large_booking(0, start);
      query.mutable_booking()->mutable_change()->set_id(id);
      cluster.call_node(agent, [&] {
        dynamic_cast<ApiAgent&>(get_node(agent)).handle_query(query, [&](HostAnswer answer) {
          answers.push_back(std::move(answer));
        });
      });
    }
    while (answers.size() < ids.size()) run_for(10ms);
    return std::ranges::count_if(
        answers, [](const HostAnswer& answer) { return !answer.booking().bookings().empty(); });
  }

  void cancel_booking(std::uint64_t id) {
    wire::HostQuery query;
    query.mutable_booking()->mutable_change()->set_id(id);
    EXPECT_EQ(send_query(query).error(), HostAnswer::NONE);
  }

  int count_bookings() {
    wire::HostQuery query;
    query.mutable_booking()->mutable_list_bookings()->set_max_count(1000);
    return send_query(query).booking().bookings_size();
  }

  /// Returns the identifier of the last one.
  std::uint64_t fill_bookings(std::uint32_t user) {
    for (int count = 1; count < customer::max_bookings_per_terminal; ++count) book_terminal(user);
    return book_terminal(user);
  }

  void control_registry(const wire::NodeControl& control) {
    for (const NodeAddress node : list_nodes(Role::registry))
      cluster.execute_command({Operation::control, node, 0, control});
  }

  /// The registry's replicas keep the datagrams of the next `duration` for `replay_datagrams`.
  void capture_datagrams(Duration duration) {
    captured_window = make_time_window(cluster.get_time(), cluster.get_time() + duration);
    wire::NodeControl control;
    *control.mutable_set_conditions() = get_conditions({Role::registry, 0});
    *control.mutable_set_conditions()->add_capture_windows() = captured_window;
    control_registry(control);
  }

  void replay_datagrams() {
    wire::NodeControl control;
    *control.mutable_replay() = captured_window;
    control_registry(control);
    run_for(2s);
  }

  /// What the agent sends in the next `duration` arrives after `delay`.
  void delay_agent(Duration duration, Duration delay) {
    FaultCommand command{Operation::control, agent};
    wire::NodeConditions& conditions = *command.control.mutable_set_conditions() =
        get_conditions(agent);
    wire::HoldCondition& hold = *conditions.add_holds();
    *hold.mutable_window() = make_time_window(cluster.get_time(), cluster.get_time() + duration);
    hold.set_delivery_us((cluster.get_time() + delay).count());
    cluster.execute_command(command);
  }

  /// Restarts the whole registry, so that any leader has the `offset`.
  void step_registry_clocks(Duration offset) {
    command_nodes(list_nodes(Role::registry), Operation::kill);
    run_for(100ms);
    for (const NodeAddress node : list_nodes(Role::registry)) {
      FaultCommand command{Operation::restart, node};
      *command.control.mutable_set_conditions() = get_conditions(node);
      command.control.mutable_set_conditions()->set_clock_offset_us(offset.count());
      cluster.execute_command(command);
    }
    run_for(3s);
  }

  std::uint32_t create_with_key(std::uint64_t key) {
    wire::TerminalChange change;
    change.set_idempotency_key(key);
    return create_terminal(west, {change});
  }

  wire::TimeWindow captured_window;
};

TEST_F(LateChangeTest, LateDuplicateOfARefusedBookingHasNoEffect) {
  const std::uint32_t user = create_terminal(west);
  const std::uint64_t id = fill_bookings(user);
  capture_datagrams(500ms);
  EXPECT_EQ(send_query(make_booking(user, 10min)).error(), HostAnswer::CONFLICT);
  run_for(500ms);
  cancel_booking(id);
  run_for(3s);
  replay_datagrams();
  EXPECT_EQ(count_bookings(), customer::max_bookings_per_terminal - 1);
}

TEST_F(LateChangeTest, FirstAttemptThatArrivesAfterAFinalErrorHasNoEffect) {
  const std::uint32_t user = create_terminal(west);
  const std::uint64_t id = fill_bookings(user);
  // Another machine's attempt, which the client has given up.
  const wire::HostQuery booking = make_booking(user, 10min, /*key=*/7);
  const wire::HostQuery early_booking = make_booking(user + 1, 10min, /*key=*/9);
  wire::TerminalChange creation = make_creation(west);
  creation.mutable_creation()->set_is_outside(true);
  creation.set_idempotency_key(11);
  EXPECT_EQ(send_query(booking).error(), HostAnswer::CONFLICT);
  EXPECT_EQ(send_query(early_booking).error(), HostAnswer::NOT_FOUND);
  EXPECT_EQ(try_change(0, {creation}).error(), HostAnswer::CONFLICT);

  cancel_booking(id);
  EXPECT_EQ(create_terminal(west), user + 1);
  creation.mutable_creation()->clear_is_outside();  // As if the host had been enrolled since.
  EXPECT_EQ(send_query(booking).error(), HostAnswer::CONFLICT);
  EXPECT_EQ(send_query(early_booking).error(), HostAnswer::NOT_FOUND);
  EXPECT_EQ(try_change(0, {creation}).error(), HostAnswer::CONFLICT);
  EXPECT_EQ(count_bookings(), customer::max_bookings_per_terminal - 1);
}

TEST_F(LateChangeTest, LeaderAppendsNoChangeAfterItsDeadline) {
  const std::uint32_t user = admit_terminal(west);
  step_registry_clocks(-1h);
  delay_agent(6s, 7s);
  EXPECT_EQ(try_change(user, {make_release()}).error(), HostAnswer::OUTCOME_UNKNOWN);
  run_for(5s);
  EXPECT_EQ(get_terminal(user).state(), "admitted");

  delay_agent(6s, 12s);
  EXPECT_EQ(send_query(make_booking(user, 10min)).error(), HostAnswer::OUTCOME_UNKNOWN);
  run_for(10s);
  EXPECT_EQ(count_bookings(), 0);
}

TEST_F(LateChangeTest, ExpiredReplacementLeavesOnlyTheOldBookingCharged) {
  const std::vector<std::uint64_t> ids = fill_port(10min);
  ASSERT_GT(ids.size(), 2);
  EXPECT_EQ(replace_bookings(ids, 10min), ids.size()) << "concurrent replacements fit a full port";
  delay_agent(6s, 12s);
  EXPECT_EQ(replace_bookings(ids, 5h), 0);
  run_for(10s);
  EXPECT_THAT(fill_port(10min), testing::IsEmpty());
  EXPECT_GE(fill_port(5h).size(), ids.size() - 1);
}

TEST_F(LateChangeTest, ExpiredPostponementLeavesOnlyTheOldBookingCharged) {
  const std::vector<std::uint64_t> ids = fill_port(10min);
  delay_agent(6s, 12s);
  EXPECT_EQ(replace_bookings(ids, 55min), 0);
  run_for(10s);
  EXPECT_THAT(fill_port(1min), testing::IsEmpty());
  EXPECT_GE(fill_port(65min).size(), ids.size() - 1);
}

TEST_F(LateChangeTest, PostponementsInAFullPortTakeNoLongerThanInAnEmptyOne) {
  const std::vector<std::uint64_t> ids = fill_port(10min);
  const auto measure_replacements = [&](Duration start) {
    const Time start_time = cluster.get_time();
    EXPECT_EQ(replace_bookings(ids, start), ids.size());
    return (cluster.get_time() - start_time) / 1ms;
  };
  const auto postponement_ms = measure_replacements(11min);
  EXPECT_LE(postponement_ms, 2 * measure_replacements(5h));
}

TEST_F(LateChangeTest, LeaderWithAFastClockExpiresNoBookingAndNoKey) {
  const std::uint32_t user = create_with_key(7);
  book_terminal(user, 10min);
  step_registry_clocks(2h);
  book_terminal(user, 24h);
  EXPECT_EQ(create_with_key(7), user);
  EXPECT_EQ(count_bookings(), 2);
}

TEST_F(LateChangeTest, KeysOfAnUnconfirmedClockLast) {
  const std::uint32_t first_user = create_with_key(7);
  command_nodes(list_nodes(Role::controller), Operation::pause);
  step_registry_clocks(2h);
  create_terminal(west);
  EXPECT_EQ(create_with_key(7), first_user);
  step_registry_clocks(-2h);
  const std::uint32_t second_user = create_with_key(9);
  command_nodes(list_nodes(Role::controller), Operation::resume);
  step_registry_clocks(0s);
  create_terminals(10, west);
  EXPECT_EQ(create_with_key(7), first_user);
  EXPECT_EQ(create_with_key(9), second_user);
}

TEST_F(LateChangeTest, LeaderWithAFastClockDatesAMoveByClusterTime) {
  const std::uint32_t user = admit_terminal(west);
  step_registry_clocks(2h);
  change_terminal(user, {make_move(east)});
  const auto& registry = dynamic_cast<const registry::RegistryNode&>(get_node({Role::registry, 0}));
  const Epoch entry_epoch = registry.get_table().get_rows().find_row(UserId{user})->entry_epoch();
  EXPECT_LE(std::abs(entry_epoch - get_epoch(cluster.get_time())), 5);
}

}  // namespace
}  // namespace skylease

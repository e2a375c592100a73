// The rows reach terminal hosts, and standbys take over, while writers saturate the registry.
#include <gtest/gtest.h>

#include "customer/bookings.hpp"
#include "customer/wire_terms.hpp"
#include "registry/search_cluster.hpp"

namespace skylease {
namespace {

using Operation = FaultCommand::Operation;

constexpr std::uint32_t batch_size = 250;
constexpr Duration step_duration = 10ms;

class HostFeedTest : public testing::Test {
 protected:
  HostFeedTest() { cluster.run_until(2s); }

  void start_query(const wire::HostQuery& query, std::function<void(wire::HostAnswer)> handler) {
    cluster.call_node(agent, [&] { cluster.find_agent(agent)->handle_query(query, handler); });
  }

  /// Starts the queries at once, and waits for all answers, which must be no errors.
  void send_queries(const std::vector<wire::HostQuery>& queries) {
    std::size_t answer_count = 0;
    for (const wire::HostQuery& query : queries) {
      start_query(query, [&](const wire::HostAnswer& answer) {
        ++answer_count;
        EXPECT_EQ(answer.error(), wire::HostAnswer::NONE) << answer.error_message();
        EXPECT_FALSE(answer.booking().has_quote());
        for (const wire::HostAnswer& result : answer.results())
          ASSERT_EQ(result.error(), wire::HostAnswer::NONE) << result.error_message();
      });
    }
    while (answer_count < queries.size()) run_for(step_duration);
  }

  /// Their users follow `first_user`.
  void create_terminals(std::uint32_t count) {
    wire::TerminalChange change;
    wire::UserInterval& population = *change.mutable_creation()->add_populations();
    population.set_first_user(first_user);
    population.set_end_user(network.get_first_user(to_index(host) + 1));
    change.mutable_position()->set_lon_deg(10);
    wire::HostQuery query;
    while (std::cmp_less(query.change_terminals().changes_size(), batch_size))
      *query.mutable_change_terminals()->add_changes() = change;
    send_queries(std::vector(count / batch_size, query));
    terminal_count += count;
  }

  /// Sets the demand of `count` terminals, from the one with `first_index`.
  wire::HostQuery make_update(std::uint32_t first_index, std::uint32_t count) {
    wire::HostQuery query;
    ++update_count;
    for (std::uint32_t index = first_index; index < first_index + count; ++index) {
      wire::TerminalChange& change = *query.mutable_change_terminals()->add_changes();
      change.set_user(first_user + index);
      change.set_demand_bps(update_count);
    }
    return query;
  }

  /// Keeps `writer_count` batches in flight, which leave out the first terminals.
  void run_for(Duration duration) {
    for (const Time end = cluster.get_time() + duration; cluster.get_time() < end;) {
      for (; open_batch_count < writer_count; ++open_batch_count) {
        const std::uint32_t index = 1 + update_count % (terminal_count / batch_size - 1);
        start_query(make_update(index * batch_size, batch_size), [this](const auto& answer) {
          --open_batch_count;
          confirmed_count += std::ranges::count(answer.results(), wire::HostAnswer::NONE,
                                                &wire::HostAnswer::error);
        });
      }
      cluster.run_until(cluster.get_time() + step_duration);
    }
  }

  std::uint64_t read_revision(std::uint32_t user) const {
    return cluster.read_live_state(UserId{user}).revision();
  }

  /// Changes the first terminal all the time, and expects each change on its host 2 s after its
  /// confirmation.
  void expect_current_busy_row(Duration duration) {
    std::deque<std::pair<Time, std::uint64_t>> confirmations;
    int open_count = 0;
    for (const Time end = cluster.get_time() + duration; cluster.get_time() < end;) {
      ++open_count;
      start_query(make_update(0, 1), [&](const wire::HostAnswer& answer) {
        --open_count;
        for (const wire::UserSnapshot& snapshot : answer.results(0).snapshots())
          confirmations.emplace_back(cluster.get_time(), snapshot.revision());
      });
      run_for(100ms);
      for (; !confirmations.empty() && confirmations.front().first + 2s <= cluster.get_time();
           confirmations.pop_front()) {
        EXPECT_GE(read_revision(first_user), confirmations.front().second);
        ++checked_count;
      }
    }
    writer_count = 0;
    while (open_count > 0) run_for(step_duration);
  }

  bool has_standby_taken_over() const {
    return std::ranges::any_of(cluster.list_serving_instances(host),
                               [](NodeAddress node) { return get_instance_index(node) > 0; });
  }

  /// Gives each of the first `count` terminals as many of the longest bookings as it can have.
  void fill_bookings(std::uint32_t count) {
    for (int booking_index = 0; booking_index < customer::max_bookings_per_terminal;
         ++booking_index) {
      std::vector<Waypoint> waypoints;
      waypoints.reserve(customer::max_waypoint_count);
      for (int index = 0; index < customer::max_waypoint_count; ++index) {
        waypoints.push_back({get_epoch(1h + booking_index * 80h + index * 4000s),
                             to_position({0.1 * (index % 2), 10 + 1.2 * (index % 2)})});
      }
      std::vector<wire::HostQuery> queries(count);
      for (std::uint32_t user = first_user; wire::HostQuery & query : queries) {
        wire::BookingChange& change = *query.mutable_booking()->mutable_change();
        change.set_user(user++);
        *change.mutable_booking()->mutable_itinerary() =
            customer::encode_itinerary(waypoints, 1, 0);
        *change.mutable_booking()->mutable_terms() = customer::to_wire_terms({1000});
      }
      send_queries(queries);
    }
  }

  Random random{1};
  SearchCluster cluster{random, /*has_lossy_relay=*/false,
                        "relay = [{ target = 'registry:*', delay_ms = [20, 80] }]\n"};
  const Network& network = cluster.get_deployment().network;
  const TerminalHostId host = to_id<TerminalHostId>(network.get_first_customer_host());
  const std::uint32_t first_user = network.get_first_user(to_index(host));
  const std::size_t host_machine = cluster.get_deployment().get_host_index(to_address(host));
  const NodeAddress agent{Role::api_agent, host_machine == 0 ? 1U : 0U};
  std::uint32_t terminal_count = 0;
  std::uint32_t update_count = 0;
  int writer_count = 0;
  int open_batch_count = 0;
  std::int64_t confirmed_count = 0;
  int checked_count = 0;
};

TEST_F(HostFeedTest, BusyRowReachesItsHostUnderSaturatingWriters) {
  create_terminals(20'000);
  writer_count = 80;
  expect_current_busy_row(5s);
  EXPECT_GT(checked_count, 10);
  EXPECT_GT(confirmed_count, 5 * 10'000);
}

TEST_F(HostFeedTest, StandbyTakesOverUnderSaturatingWriters) {
  create_terminals(20'000);
  writer_count = 80;
  run_for(2s);
  // A standby must become ready again under the next leader.
  cluster.execute_command(Operation::kill,
                          {to_address(host), cluster.find_leader(std::nullopt).value()});
  confirmed_count = 0;
  run_for(4s);
  EXPECT_TRUE(has_standby_taken_over());
  EXPECT_GT(confirmed_count, 2 * 10'000);
}

TEST_F(HostFeedTest, InstanceThatRestartsEmptyDelaysNoTakeover) {
  create_terminals(30'000);
  run_for(2s);
  cluster.execute_command(Operation::kill, {to_address(host)});
  cluster.replace_disks(to_address(host));
  run_for(1s);
  cluster.execute_command(Operation::restart, {to_address(host)});
  run_for(1200ms);
  EXPECT_TRUE(has_standby_taken_over());
}

TEST_F(HostFeedTest, UpdatesOfTheLargestRowsEndNoNodeAndStarveNoRow) {
  constexpr std::uint32_t booked_count = 2 * batch_size;
  create_terminals(booked_count);
  fill_bookings(booked_count);
  for (int round = 0; round < 5; ++round) {
    // The small update makes the leader answer the poll, so that it pushes the large one.
    start_query(make_update(0, 1), [](const auto&) {});
    run_for(round * step_duration);
    send_queries({make_update(1, booked_count - 1)});
    run_for(2s);
  }
  writer_count = 2;
  expect_current_busy_row(5s);
  EXPECT_GT(checked_count, 5);
  EXPECT_EQ(cluster.list_node_failures(), std::vector<std::string>());
}

}  // namespace
}  // namespace skylease

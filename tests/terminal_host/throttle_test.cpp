#include <gmock/gmock.h>

#include "support/test_network.hpp"
#include "terminal/scripted_messages.hpp"
#include "terminal_host/external_terminals.hpp"
#include "terminal_host/terminal_host.hpp"

namespace skylease::terminal_host {
namespace {

constexpr int user_count = 1000;
constexpr LatLon town{41.15, -8.61};

wire::HostQuery make_move(double lat_deg) {
  wire::HostQuery command;
  command.mutable_set_position()->set_lat_deg(lat_deg);
  command.mutable_set_position()->set_lon_deg(town.lon_deg);
  return command;
}

wire::HostQuery make_deletion() {
  wire::HostQuery command;
  command.set_delete_terminal(true);
  return command;
}

class ThrottleTest : public testing::Test {
 protected:
  ThrottleTest() {
    wire::HostQuery creation;
    *creation.mutable_create_terminal()->mutable_position() =
        make_move(town.lat_deg).set_position();
    send_batch({creation});
    terminal::run_node_until(host, context, 1s);
  }

  /// Sends `commands` for each user, and returns the number of changes that the host accepted.
  int send_batch(const std::vector<wire::HostQuery>& commands) {
    wire::HostQuery query;
    for (int user = 0; user < user_count; ++user) {
      wire::TerminalChange& change = *query.mutable_change_terminals()->add_changes();
      change.set_user(user);
      change.mutable_commands()->Add(commands.begin(), commands.end());
    }
    last_answer.Clear();
    host.handle_query(query, [this](wire::HostAnswer answer) { last_answer = std::move(answer); });
    while (!context.writes.empty()) {
      for (const DiskWrite& write : std::exchange(context.writes, {}))
        host.handle_write_result(write.id, /*succeeded=*/true);
    }
    return static_cast<int>(
        std::ranges::count(last_answer.results(), false, &wire::HostAnswer::is_throttled));
  }

  const World world{
      {{.name = "external", .count = user_count, .external = true, .area = {town, 60}}}, {}, 1};
  const Network network = make_test_network({.users_per_town = user_count});
  FakeContext context;
  TerminalHost host{
      network, world, {.address = to_address(TerminalHostId{0}), .first_start = true}, context};
  wire::HostAnswer last_answer;
};

TEST_F(ThrottleTest, MovesBetweenTilesHaveARateLimit) {
  EXPECT_EQ(send_batch({make_move(-town.lat_deg)}), max_tile_move_burst);
  terminal::run_node_until(host, context, context.now + 100 * tile_move_interval);
  // The terminals that have moved stay in their tile.
  EXPECT_EQ(send_batch({make_move(-town.lat_deg)}), max_tile_move_burst + 100);
}

TEST_F(ThrottleTest, ThrottledChangeHasNoEffect) {
  wire::HostQuery fleet_change;
  fleet_change.set_set_fleet("moved");
  const int moved_count = send_batch({fleet_change, make_move(-town.lat_deg)});
  ASSERT_LT(moved_count, user_count);
  ASSERT_EQ(send_batch({}), user_count);
  for (int user = 0; user < user_count; ++user) {
    const wire::UserSnapshot& snapshot = last_answer.results(user).snapshots(0);
    EXPECT_EQ(snapshot.fleet(), user < moved_count ? "moved" : "");
    EXPECT_EQ(snapshot.position().lat_deg() < 0, user < moved_count);
  }
}

TEST_F(ThrottleTest, HostWithoutABacklogAcceptsAllOtherChanges) {
  EXPECT_EQ(send_batch({make_move(town.lat_deg + 1e-5)}), user_count);
  EXPECT_EQ(send_batch({make_deletion()}), user_count);
}

TEST_F(ThrottleTest, HostWithOverdueReviewsAcceptsFewChangesUntilItHasRunThem) {
  send_batch({make_move(town.lat_deg)});
  for (const wire::HostQuery& command : {make_move(-town.lat_deg), make_deletion()}) {
    context.now += 2 * epoch_duration;
    EXPECT_THAT(send_batch({command}), testing::AllOf(testing::Gt(0), testing::Lt(10)));
  }
  terminal::run_node_until(host, context, context.now + epoch_duration);
  EXPECT_EQ(send_batch({make_deletion()}), user_count);
}

}  // namespace
}  // namespace skylease::terminal_host

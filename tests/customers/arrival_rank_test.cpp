// A rank falls only for a move, and then to the epoch of that move.
#include "customers/minimum_cluster.hpp"

namespace skylease {
namespace {

using Users = std::vector<std::uint32_t>;

/// These are in one region.
constexpr LatLon origin{0, 40};
constexpr LatLon destination{0, 70};
constexpr std::size_t group_size = 70;

struct RankCluster : MinimumCluster {
  using MinimumCluster::MinimumCluster;

  Users admit_group(const LatLon& position, std::size_t count = group_size) {
    Users users = request_minimums(position, count);
    run_for(3s);
    EXPECT_EQ(count_admitted(users), count);
    return users;
  }

  void move_users(const Users& users, const LatLon& position, Duration duration = 3s) {
    for (const std::uint32_t user : users) change_terminal(user, {make_move(position)});
    run_for(duration);
  }

  /// Returns a group that fitted at `destination`, before later groups overfilled it.
  Users overfill_destination() {
    Users first_group;
    for (int group = 0; group < 3; ++group) {
      const Users users = admit_group(origin);
      move_users(users, destination);
      if (group == 0) first_group = users;
    }
    return first_group;
  }

  /// Returns -1 for a user that `region` does not serve.
  std::vector<Epoch> list_rank_epochs(const Users& users, RegionId region) const {
    const auto& host = dynamic_cast<const TerminalHost&>(get_node(customer_host));
    std::vector<Epoch> epochs;
    for (const std::uint32_t user : users) {
      const LedgerEntry* entry = find_entry(region, user);
      epochs.push_back(entry && entry->is_served() ? host.get_rank_epoch(UserId{user}) : -1);
    }
    return epochs;
  }
};

class ArrivalRankTest : public testing::Test, protected RankCluster {
 protected:
  const RegionId region = get_region(destination);
};

TEST_F(ArrivalRankTest, RestartKeepsTheRanksOfEarlyArrivals) {
  const Users users = overfill_destination();
  const std::vector<Epoch> epochs = list_rank_epochs(users, region);
  const std::vector<NodeAddress> controllers = list_nodes(Role::controller);
  // The restarted terminals ask for tokens in their first reports to the new leader.
  for (const Duration delay : {0s, 5s, 15s}) {
    restart_nodes(deployment.nodes);
    kill_nodes(controllers);
    run_for(delay);
    restart_nodes(controllers);
    run_for(6s);
    ASSERT_EQ(list_rank_epochs(users, region), epochs);
  }
}

TEST_F(ArrivalRankTest, HostThatMissedARoundTripRanksFromTheReturn) {
  const Users users = admit_group(origin, 1);
  const auto backup = back_up_nodes({customer_host});
  move_users(users, destination);
  const Epoch return_epoch = get_epoch(cluster.get_time());
  move_users(users, origin);
  restore_nodes(backup);
  run_for(3s);
  EXPECT_GE(list_rank_epochs(users, region).front(), return_epoch);
}

TEST_F(ArrivalRankTest, JitterAtAnEdgeCountsOnceAcrossRestarts) {
  constexpr double step_deg = 0.0003;  // 33 m
  LatLon outside = origin;
  while (get_tile(to_position(outside)) == get_tile(to_position(origin)))
    outside.lon_deg += step_deg;
  const LatLon inside{0, outside.lon_deg - step_deg};
  const Users users = admit_group(inside, 1);
  const auto get_rank_epoch = [&] { return list_rank_epochs(users, region).front(); };
  const Epoch admission_epoch = get_rank_epoch();
  move_users(users, outside);
  const Epoch entry_epoch = get_rank_epoch();
  EXPECT_GT(entry_epoch, admission_epoch);
  restart_nodes({customer_host});
  run_for(2s);
  move_users(users, inside);
  EXPECT_EQ(get_rank_epoch(), entry_epoch);
  restore_nodes({{customer_host, {}}});
  run_for(3s);
  move_users(users, outside);
  // The registry's epoch of a move can precede that of the host.
  EXPECT_NEAR(get_rank_epoch(), entry_epoch, 1);
  move_users(users, {0, outside.lon_deg + 10 * step_deg});
  move_users(users, inside);
  EXPECT_GT(get_rank_epoch(), entry_epoch + 1);
}

TEST_F(ArrivalRankTest, ChangeOfTermsKeepsTheRanksOfEarlyArrivals) {
  const Users users = overfill_destination();
  const std::vector<Epoch> epochs = list_rank_epochs(users, region);
  for (const std::uint32_t user : users) change_terminal(user, {make_request(min_rate_bps / 2)});
  run_for(3s);
  EXPECT_EQ(get_terminal(users.front()).terms().min_rate_bps(), min_rate_bps / 2);
  EXPECT_EQ(list_rank_epochs(users, region), epochs);
}

TEST_F(ArrivalRankTest, MoveDuringAChangeOfTermsRanksBelowResidents) {
  constexpr LatLon distant_origin{0, -20};
  ASSERT_NE(get_region(distant_origin), region);
  const Users users = admit_group(distant_origin, 30);
  fill_area(destination);
  const Epoch resident_epoch = get_epoch(cluster.get_time());
  for (const std::uint32_t user : users) {
    change_terminal(user, {make_request(min_rate_bps - 1)});
    run_for(10ms * (user - users.front()));
    change_terminal(user, {make_move(destination)});
  }
  run_for(4s);
  EXPECT_THAT(list_rank_epochs(users, region), testing::Each(testing::Gt(resident_epoch)));
}

TEST_F(ArrivalRankTest, ReturningLeaderKeepsTheOrderOfArrivals) {
  // The second early group is transferred.
  for (const LatLon& early_origin : {LatLon{0, 100}, LatLon{0, -20}}) {
    Users late_users = admit_group(origin);
    std::ranges::copy(admit_group({0, 130}), std::back_inserter(late_users));
    const Users early_users = admit_group(early_origin, 30);
    request_minimums(destination, 1);
    run_for(2s);
    const std::vector<NodeAddress> controllers = list_nodes(Role::controller);
    kill_nodes(controllers);
    move_users(early_users, destination, 2s);
    const Epoch late_epoch = get_epoch(cluster.get_time());
    move_users(late_users, destination, 2s);
    restart_nodes(controllers);
    run_for(8s);
    EXPECT_THAT(list_rank_epochs(early_users, region),
                testing::Each(testing::AllOf(testing::Gt(0), testing::Lt(late_epoch))));
    EXPECT_THAT(list_rank_epochs(late_users, region), testing::Each(testing::Ge(late_epoch)));
  }
}

TEST_F(ArrivalRankTest, TransferredUsersRankBelowResidentsAfterALeaderCrash) {
  const Users users = admit_group({0, -20});
  const Epoch resident_epoch = get_epoch(cluster.get_time());
  fill_area(destination);
  for (std::size_t index = 0; index < users.size(); ++index) {
    move_users({users[index]}, destination, 20ms);
    if (index == users.size() / 2) kill_nodes({find_leader(region)});
  }
  run_for(8s);
  restart_nodes(list_replicas(region));
  run_for(3s);
  EXPECT_THAT(list_rank_epochs(users, region), testing::Each(testing::Gt(resident_epoch)));
}

TEST(ArrivalRank, DelayedSplitKeepsTheRanksOfMovedUsers) {
  const RegionId parent = MinimumCluster().get_region(destination);
  const RegionId child{2};
  RankCluster cluster(make_split_toml(parent, 12s));
  const auto [area, other_area] = cluster.get_region(destination) == child
                                      ? std::pair(destination, LatLon{0, 20})
                                      : std::pair(LatLon{0, 20}, destination);
  const Users users = cluster.admit_group(other_area);
  cluster.move_users(users, area);
  const std::vector<Epoch> epochs = cluster.list_rank_epochs(users, parent);
  cluster.run_for(11900ms - cluster.cluster.get_time());
  cluster.kill_nodes(cluster.list_replicas(child));
  cluster.run_for(15s);
  cluster.restart_nodes(cluster.list_replicas(child));
  cluster.run_for(10s);
  EXPECT_EQ(cluster.list_rank_epochs(users, child), epochs);
}

TEST(ArrivalRank, CustomersThatLeaveCellsWithinTheirTileDisplaceNobody) {
  constexpr LatLon town{2.5, 10.195};
  std::array<LatLon, 7> ports{};
  for (int index = 0; index < 7; ++index) ports[index] = {2.388, 10 + 0.065 * index};
  std::string toml;
  for (const LatLon& port : ports) {
    ASSERT_EQ(get_tile(to_position(port)), get_tile(to_position(town)));
    toml += fmt::format("[[ground_cells]]\nlat_deg = {}\nlon_deg = {}\nradius_km = 2\n",
                        port.lat_deg, port.lon_deg);
  }
  RankCluster cluster(toml);
  Users movers;
  for (const LatLon& port : ports)
    std::ranges::copy(cluster.admit_group(port, 45), std::back_inserter(movers));
  const Users residents = cluster.admit_group(town, 20);
  cluster.move_users(movers, town, 8s);
  const auto is_suspended = [&](std::uint32_t user) {
    return cluster.get_terminal(user).state() == "suspended";
  };
  EXPECT_GT(std::ranges::count_if(movers, is_suspended), 0);
  EXPECT_EQ(std::ranges::count_if(residents, is_suspended), 0);
}

TEST(ArrivalRank, LeavingARetiredCellKeepsTheRank) {
  constexpr LatLon port{2.388, 10.195};
  constexpr LatLon town{2.5, 10.195};
  Scenario scenario = make_minimum_deployment(
                          "ground_cells = [{ lat_deg = 2.388, lon_deg = 10.195, radius_km = 2 }]")
                          .scenario;
  scenario.ground_cells[0].lifetime.end_epoch = 10;
  RankCluster cluster{Deployment(std::move(scenario))};
  const Users early_users = cluster.admit_group(port, 10);
  for (int group = 0; group < 5; ++group)
    cluster.move_users(cluster.admit_group(destination), town, 5s);
  cluster.move_users(early_users, town, 8s);
  cluster.kill_nodes({to_address(
      to_id<AccessNodeId>(cluster.get_terminal(early_users[0]).links(0).access_node()))});
  cluster.run_for(5s);
  for (const std::uint32_t user : early_users)
    EXPECT_EQ(cluster.get_terminal(user).state(), "admitted");
}

TEST(ArrivalRank, CustomerThatEntersACellWithinItsTileDisplacesNobody) {
  constexpr LatLon centre{30.05, 10};
  constexpr LatLon outside{30.038, 10};
  ASSERT_EQ(get_tile(to_position(centre)), get_tile(to_position(outside)));
  RankCluster cluster("ground_cells = [{ lat_deg = 30.05, lon_deg = 10, radius_km = 1 }]");
  const auto count_served = [&](const Users& users) {
    return std::ranges::count_if(users, [&](std::uint32_t user) {
      const wire::UserSnapshot snapshot = cluster.get_terminal(user);
      return snapshot.state() == "admitted" && has_units(snapshot);
    });
  };
  const Users late_users = cluster.admit_group({0, 100}, 5);
  Users early_users = cluster.admit_group(origin);
  for (const LatLon& position : {destination, LatLon{0, 130}})
    std::ranges::copy(cluster.admit_group(position), std::back_inserter(early_users));
  cluster.move_users(late_users, outside);
  cluster.move_users(early_users, centre, 6s);
  const auto served_count = count_served(early_users);
  ASSERT_THAT(served_count, testing::AllOf(testing::Gt(0), testing::Lt(early_users.size())));
  cluster.kill_nodes(cluster.list_nodes(Role::controller));
  cluster.move_users(late_users, centre, 4s);
  EXPECT_EQ(count_served(late_users), 0);
  EXPECT_EQ(count_served(early_users), served_count);
}

}  // namespace
}  // namespace skylease

// A new leader decides requests with its neighbours' loads and its users' current positions.
#include "api/minimum_cluster.hpp"

namespace skylease {
namespace {

/// The first two share beams, and are in different regions.
constexpr LatLon western_border{0, 9.3};
constexpr LatLon eastern_border{0, 10.7};
constexpr LatLon distant_area{0, 70};

class BorderLoadTest : public testing::Test, protected MinimumCluster {
 protected:
  void SetUp() override { ASSERT_NE(get_region(western_border), get_region(eastern_border)); }

  const std::vector<NodeAddress> western_replicas = list_replicas(get_region(western_border));
  const std::vector<NodeAddress> eastern_replicas = list_replicas(get_region(eastern_border));
};

int measure_headroom_beside_full_area() {
  MinimumCluster cluster;
  cluster.fill_area(eastern_border);
  return cluster.measure_headroom(western_border);
}

TEST_F(BorderLoadTest, RestartedRegionAsksForTheLoadsThatItMissed) {
  kill_nodes(western_replicas);
  fill_area(eastern_border);
  // The neighbour repeats its unchanged loads about 8 s after time 0, and again 10 s later.
  run_for(3s);
  restart_nodes(western_replicas);
  EXPECT_NEAR(measure_headroom(western_border), measure_headroom_beside_full_area(), 2);
}

TEST_F(BorderLoadTest, RestartedRegionKeepsTheLoadsOfALeaderlessNeighbour) {
  fill_area(eastern_border);
  kill_nodes(eastern_replicas);
  restart_nodes(western_replicas);
  EXPECT_NEAR(measure_headroom(western_border), measure_headroom_beside_full_area(), 2);
}

TEST_F(BorderLoadTest, NewLeaderWaitsForTheMovesThatNoLeaderSaw) {
  const std::vector<std::uint32_t> users = request_minimums({0, 40}, 70);
  request_minimums(distant_area, 1);
  run_for(3s);
  ASSERT_EQ(count_admitted(users), 70);
  ASSERT_EQ(get_region({0, 40}), get_region(distant_area));
  kill_nodes(eastern_replicas);
  for (const std::uint32_t user : users) change_terminal(user, {make_move(distant_area)});
  const std::vector<std::uint32_t> newcomers = request_minimums(distant_area, 120);
  run_for(3s);
  restart_nodes(eastern_replicas);
  run_for(5s);
  EXPECT_LE(count_admitted(newcomers), MinimumCluster().measure_headroom(distant_area) - 69);
}

TEST(BorderLoad, LeaderCrashAtTheEndOfASplitRemovesNoCapacity) {
  const RegionId parent = MinimumCluster().get_region(distant_area);
  MinimumCluster cluster(make_split_toml(parent, 8s));
  const RegionId child{2};
  const LatLon area = cluster.get_region(distant_area) == child ? distant_area : LatLon{0, 20};
  ASSERT_EQ(cluster.get_region(area), child);
  const std::vector<std::uint32_t> users = cluster.request_minimums(area, 70);
  const auto is_transferred = [&](std::uint32_t user) {
    const controller::LedgerEntry* entry = cluster.find_entry(parent, user);
    return entry && entry->state == controller::LedgerState::transferred;
  };
  while (!std::ranges::all_of(users, is_transferred)) {
    ASSERT_LT(cluster.cluster.get_time(), 30s);
    cluster.run_for(100ms);
  }
  cluster.restart_nodes({cluster.find_leader(parent)});
  for (const std::uint32_t user : users)
    cluster.change_terminal(user, {CustomerCluster::make_deletion()});
  cluster.run_for(5s);
  EXPECT_NEAR(cluster.measure_headroom(area), MinimumCluster().measure_headroom(area), 2);
}

}  // namespace
}  // namespace skylease

// A new leader decides requests with its neighbours' loads and its users' current positions.
#include <fmt/format.h>

#include "api/customer_cluster.hpp"

namespace skylease {
namespace {

/// The first two share beams, and are in different regions.
constexpr LatLon western_border{0, 9.3};
constexpr LatLon eastern_border{0, 10.7};
constexpr LatLon distant_area{0, 70};
constexpr std::uint32_t min_rate_bps = 5'000'000;

Deployment make_border_deployment(const std::string& extra_toml = "") {
  Scenario scenario = parse_scenario(R"(
shells = [{ satellites = 48, planes = 1, phasing = 0, inclination_deg = 1 }]
gateways = [{ lat_deg = 0, lon_deg = 9 }, { lat_deg = 4, lon_deg = 22 }, { lat_deg = -4, lon_deg = -2 }]
populations = [
  { count = 20, arrival_s = [0, 1], area = { lat_deg = 0, lon_deg = 9, radius_km = 1 } },
  { count = 10, arrival_s = [0, 1], area = { lat_deg = 0, lon_deg = 11, radius_km = 1 } },
  { count = 10, arrival_s = [0, 1], area = { lat_deg = 0, lon_deg = 70, radius_km = 1 } },
]
run = { duration_s = 100 }
scheduler = { region_user_count = 20, snapshot_threshold_kib = 4 }
)" + extra_toml);
  set_customer_host_count(scenario, 1);
  return Deployment(std::move(scenario));
}

struct BorderCluster : CustomerCluster {
  explicit BorderCluster(const std::string& extra_toml = "")
      : CustomerCluster(make_border_deployment(extra_toml)) {}

  std::vector<std::uint32_t> request_minimums(const LatLon& position, std::size_t count) {
    std::vector<std::uint32_t> users(count);
    const Commands commands{make_request(min_rate_bps)};
    for (std::uint32_t& user : users) user = create_terminal(position, commands);
    return users;
  }

  int count_admitted(const std::vector<std::uint32_t>& users) {
    return std::ranges::count_if(users, [&](std::uint32_t user) {
      const std::string state = get_terminal(user).state();
      return state == "admitted" || state == "suspended";
    });
  }

  /// Returns how many minimums `position` admits, and deletes their terminals.
  int measure_headroom(const LatLon& position) {
    const std::vector<std::uint32_t> users = request_minimums(position, 120);
    run_for(4s);
    const int admitted_count = count_admitted(users);
    for (const std::uint32_t user : users) change_terminal(user, {make_deletion()});
    return admitted_count;
  }

  void fill_area(const LatLon& position) {
    const std::vector<std::uint32_t> users = request_minimums(position, 120);
    run_for(3s);
    for (const std::uint32_t user : users) {
      if (get_terminal(user).state() == "refused") change_terminal(user, {make_deletion()});
    }
    run_for(2s);
  }

  void kill_nodes(const std::vector<NodeAddress>& nodes) {
    for (const NodeAddress node : nodes) cluster.execute_command({Operation::kill, node});
  }

  NodeAddress find_leader(RegionId region) const {
    return std::ranges::max(list_replicas(region), {}, [&](NodeAddress replica) {
      return get_node(replica).get_metrics().at("leader");
    });
  }
};

class BorderLoadTest : public testing::Test, protected BorderCluster {
 protected:
  void SetUp() override { ASSERT_NE(get_region(western_border), get_region(eastern_border)); }

  const std::vector<NodeAddress> western_replicas = list_replicas(get_region(western_border));
  const std::vector<NodeAddress> eastern_replicas = list_replicas(get_region(eastern_border));
};

int measure_headroom_beside_full_area() {
  BorderCluster cluster;
  cluster.fill_area(eastern_border);
  return cluster.measure_headroom(western_border);
}

TEST_F(BorderLoadTest, RestartedRegionAsksForTheLoadsThatItMissed) {
  kill_nodes(western_replicas);
  fill_area(eastern_border);
  restart_nodes(western_replicas);
  EXPECT_NEAR(measure_headroom(western_border), measure_headroom_beside_full_area(), 2);
}

TEST_F(BorderLoadTest, RestartedRegionKeepsTheLoadsOfALeaderlessNeighbour) {
  fill_area(eastern_border);
  kill_nodes(eastern_replicas);
  restart_nodes(western_replicas);
  EXPECT_NEAR(measure_headroom(western_border), measure_headroom_beside_full_area(), 2);
}

TEST_F(BorderLoadTest, NewLeaderClearsTheLoadsThatItsPredecessorPublished) {
  const std::vector<std::uint32_t> users = request_minimums(eastern_border, 70);
  run_for(3s);
  // The releases commit while the western replicas cannot hear of them.
  for (const NodeAddress node : western_replicas) cluster.execute_command({Operation::kill, node});
  for (const std::uint32_t user : users) change_terminal(user, {make_deletion()});
  run_for(2s);
  restart_nodes(eastern_replicas);
  restart_nodes(western_replicas);
  EXPECT_NEAR(measure_headroom(western_border), BorderCluster().measure_headroom(western_border), 2);
}

TEST_F(BorderLoadTest, NewLeaderWaitsForTheMovesThatNoLeaderSaw) {
  const std::vector<std::uint32_t> users = request_minimums({0, 40}, 70);
  request_minimums(distant_area, 1);
  run_for(3s);
  ASSERT_EQ(count_admitted(users), 70);
  ASSERT_EQ(get_region({0, 40}), get_region(distant_area));
  kill_nodes(eastern_replicas);
  for (const std::uint32_t user : users) change_terminal(user, {make_move(distant_area)});
  run_for(3s);
  restart_nodes(eastern_replicas);
  EXPECT_LE(measure_headroom(distant_area), BorderCluster().measure_headroom(distant_area) - 69);
}

TEST(BorderLoad, LeaderCrashAtTheEndOfASplitRemovesNoCapacity) {
  const RegionId parent = BorderCluster().get_region(distant_area);
  BorderCluster cluster(
      fmt::format("changes = [{{ at_s = 8, action = \"split\", region = {} }}]", to_index(parent)));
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
  EXPECT_NEAR(cluster.measure_headroom(area), BorderCluster().measure_headroom(area), 2);
}

}  // namespace
}  // namespace skylease

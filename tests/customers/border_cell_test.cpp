// Regions share the capacity of ground cells on their border, where no satellite is in view.
#include "customers/minimum_cluster.hpp"

namespace skylease {
namespace {

constexpr LatLon western_site{50, 9.6};
constexpr LatLon eastern_site{50, 10.4};

Deployment make_border_cell_deployment() {
  Scenario scenario = parse_scenario(R"(
shells = [{ satellites = 48, planes = 1, phasing = 0, inclination_deg = 1 }]
gateways = [{ lat_deg = 0, lon_deg = 9 }, { lat_deg = 4, lon_deg = 22 }, { lat_deg = -4, lon_deg = -2 }]
ground_cells = [
  { lat_deg = 50, lon_deg = 10, radius_km = 60 }, { lat_deg = 50.01, lon_deg = 10, radius_km = 60 },
]
populations = [
  { count = 20, arrival_s = [0, 1], area = { lat_deg = 0, lon_deg = 0, radius_km = 30 } },
  { count = 20, arrival_s = [0, 1], area = { lat_deg = 0, lon_deg = 20, radius_km = 30 } },
]
run = { duration_s = 100 }
scheduler = { region_user_count = 20, snapshot_threshold_kib = 4 }
)");
  set_customer_host_count(scenario, 1);
  return Deployment(std::move(scenario));
}

class BorderCellTest : public testing::Test, protected MinimumCluster {
 protected:
  BorderCellTest() : MinimumCluster(make_border_cell_deployment()) {}

  void SetUp() override { ASSERT_NE(get_region(western_site), get_region(eastern_site)); }

  /// With one link, no standby lease holds room at the second cell.
  std::vector<std::uint32_t> request_single_links(const LatLon& position, std::size_t count) {
    wire::TerminalChange request = make_request(8'000'000);
    request.mutable_requested_terms()->set_max_links(1);
    std::vector<std::uint32_t> users(count);
    for (std::uint32_t& user : users) user = create_terminal(position, {request});
    run_for(4s);
    return users;
  }

  int measure_capacity(const LatLon& position) {
    const std::vector<std::uint32_t> users = request_single_links(position, 150);
    const int admitted_count = count_admitted(users);
    for (const std::uint32_t user : users) change_terminal(user, {make_deletion()});
    run_for(2s);
    return admitted_count;
  }
};

TEST_F(BorderCellTest, EachRegionGetsTheRoomThatTheOtherLeaves) {
  const int capacity = measure_capacity(western_site);
  ASSERT_LT(capacity, 150);
  ASSERT_EQ(count_admitted(request_single_links(eastern_site, 50)), 50);
  EXPECT_NEAR(measure_capacity(western_site), capacity - 50, 2);
  kill_nodes(list_replicas(get_region(eastern_site)));
  restart_nodes(list_replicas(get_region(western_site)));
  run_for(3s);
  EXPECT_NEAR(measure_capacity(western_site), capacity - 50, 2);
}

TEST_F(BorderCellTest, NewLeaderClearsTheLoadOfReleasedUsers) {
  const int capacity = measure_capacity(western_site);
  const std::vector<std::uint32_t> users = request_single_links(eastern_site, 50);
  kill_nodes(list_replicas(get_region(western_site)));
  for (const std::uint32_t user : users) change_terminal(user, {make_deletion()});
  run_for(2s);
  restart_nodes(list_nodes(Role::controller));
  run_for(3s);
  EXPECT_NEAR(measure_capacity(western_site), capacity, 2);
}

}  // namespace
}  // namespace skylease

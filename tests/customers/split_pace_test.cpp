#include "core/timing.hpp"
#include "customers/customer_cluster.hpp"

namespace skylease {
namespace {

TEST(SplitPace, SecondSplitDelaysNoTransferOfTheFirst) {
  CustomerCluster cluster(Deployment(parse_scenario(R"(
shells = [{ satellites = 48, planes = 1, phasing = 0, inclination_deg = 1 }]
gateways = [{ lat_deg = 0, lon_deg = 9 }, { lat_deg = 4, lon_deg = 22 }, { lat_deg = -4, lon_deg = -2 }]
populations = [{ count = 990, arrival_s = [0, 1], area = { lat_deg = 0, lon_deg = 10, radius_km = 300 } }]
changes = [{ at_s = 3, action = "split", region = 0 }, { at_s = 7, action = "split", region = 0 }]
run = { duration_s = 100 }
)")));
  cluster.run_for(3s + split_pass_duration + 1s - cluster.cluster.get_time());
  constexpr RegionId child{1};
  int user_count = 0;
  for (std::uint32_t user = 0; user < 990; ++user) {
    const TileId tile = cluster.deployment.world.get_user_tile(UserId{user}, 0);
    if (cluster.deployment.network.get_tile_region(tile) != child) continue;
    ++user_count;
    ASSERT_NE(cluster.find_entry(child, user), nullptr) << "user " << user;
  }
  EXPECT_GT(user_count, 300);
}

}  // namespace
}  // namespace skylease

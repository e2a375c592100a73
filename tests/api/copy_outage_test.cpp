// The region that stores the copies of terminals has no quorum, or slow disks.
#include "api/recovery_cluster.hpp"

namespace skylease {
namespace {

using CopyOutageTest = RecoveryClusterTest;

TEST_F(CopyOutageTest, OutageOfTheCopiesRegionDelaysNoMoveThatTheLedgerLacks) {
  const LatLon origin = get_region(west) == RegionId{1} ? west : east;
  const LatLon destination{0, origin.lon_deg + (origin == west ? -2 : 2)};
  wire::HostQuery demand;
  demand.set_set_demand_bps(500'000);
  const std::array users{create_terminal(origin, {make_request(0), demand}),
                         create_terminal(origin, {make_request(), demand})};
  run_for(2s);
  command_replicas(RegionId{0}, Operation::kill);
  command_replicas(RegionId{1}, Operation::kill);
  for (const std::uint32_t user : users) change_terminal(user, {make_move(destination)});
  restore_host({}, 1s);
  command_replicas(RegionId{1}, Operation::restart);
  cluster.run_until(cluster.get_time() + 4s);
  for (const std::uint32_t user : users)
    ASSERT_EQ(find_entry(RegionId{1}, user)->tile, get_tile(to_position(origin)));
  run_for(4s);
  for (const std::uint32_t user : users) {
    EXPECT_EQ(find_entry(RegionId{1}, user)->tile, get_tile(to_position(destination)));
    const wire::UserSnapshot snapshot = get_terminal(user);
    EXPECT_TRUE(std::ranges::any_of(snapshot.links(), &wire::LinkSnapshot::has_expiry_us));
  }
}

}  // namespace
}  // namespace skylease

// Customers that move within one tile, where no satellite is in view, stay charged to their cells.
#include "customers/current_reason.hpp"
#include "customers/minimum_cluster.hpp"

namespace skylease {
namespace {

/// Two cells cover `overlap`, and one covers `edge`. Both have a radius of 15 km.
constexpr LatLon overlap{80.1345, 10};
constexpr LatLon edge{80.1353, 10};
constexpr LatLon centre{80, 10};
constexpr LatLon near_centre{80.003, 10};

class CellMoveTest : public testing::Test, protected MinimumCluster {
 protected:
  CellMoveTest()
      : MinimumCluster(
            "ground_cells = [{ lat_deg = 80, lon_deg = 10 }, { lat_deg = 80.01, lon_deg = 10 }]") {}

  void move_users(const std::vector<std::uint32_t>& users, const LatLon& position) {
    for (const std::uint32_t user : users) change_terminal(user, {make_move(position)});
    run_for(3s);
  }

  AdmissionReason get_reason(std::uint32_t user) { return read_current_reason(*this, user); }
};

TEST_F(CellMoveTest, MoveAndFailoverCreateNoCapacity) {
  const std::vector<std::uint32_t> users = request_minimums(centre, 100);
  run_for(3s);
  ASSERT_EQ(count_admitted(users), 100);
  const int headroom = measure_headroom(centre);
  ASSERT_LT(headroom, 100);
  move_users(users, near_centre);
  EXPECT_NEAR(measure_headroom(centre), headroom, 2);
  restart_nodes(list_replicas(get_region(centre)));
  run_for(3s);
  EXPECT_NEAR(measure_headroom(centre), headroom, 2);
}

TEST_F(CellMoveTest, MovedCustomerCanRaiseItsMinimum) {
  const std::uint32_t user = admit_terminal(centre);
  move_users({user}, near_centre);
  change_terminal(user, {make_request(200'000)});
  run_for(3s);
  EXPECT_EQ(get_terminal(user).terms().min_rate_bps(), 200'000);
}

TEST_F(CellMoveTest, ProtectionMarkAndLedgerFollowAMoveOf90Metres) {
  ASSERT_EQ(get_tile(to_position(overlap)), get_tile(to_position(edge)));
  const std::uint32_t user = admit_terminal(overlap);
  const LedgerEntry initial_entry = *find_entry(get_region(edge), user);
  ASSERT_EQ(get_reason(user), AdmissionReason::none);
  for (int round = 0; round < 2; ++round) {
    move_users({user}, edge);
    EXPECT_EQ(get_reason(user), AdmissionReason::unprotected);
    EXPECT_FLOAT_EQ(find_entry(get_region(edge), user)->lat_deg, edge.lat_deg);
    move_users({user}, overlap);
    EXPECT_EQ(get_reason(user), AdmissionReason::none);
  }
  EXPECT_EQ(find_entry(get_region(edge), user)->admission_epoch, initial_entry.admission_epoch);
}

}  // namespace
}  // namespace skylease

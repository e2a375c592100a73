// Three cells in a row, without satellites. The middle cell is the backup of both others.
#include "customers/minimum_cluster.hpp"

namespace skylease {
namespace {

/// Each position is covered by the middle cell and by one other, which is nearer.
constexpr LatLon north{60.08, 10};
constexpr LatLon south{59.92, 10};
constexpr std::uint32_t rate_bps = 2'000'000;
/// The forecast admits 187 at each position.
constexpr int user_count = 180;

class BackupCellTest : public testing::TestWithParam<int>, protected MinimumCluster {
 protected:
  BackupCellTest()
      : MinimumCluster(
            "ground_cells = [{ lat_deg = 59.85, lon_deg = 10 }, { lat_deg = 60, lon_deg = 10 }, "
            "{ lat_deg = 60.15, lon_deg = 10 }]") {
    wire::TerminalChange request = make_request(rate_bps);
    request.mutable_requested_terms()->set_max_links(GetParam());
    request.mutable_requested_terms()->set_require_protection(true);
    const Commands commands{request};
    for (const LatLon& position : {north, south}) {
      for (int index = 0; index < user_count; ++index)
        users.push_back(create_terminal(position, commands));
      run_for(3s);
    }
  }

  int count_users(std::string_view state) {
    return std::ranges::count_if(
        users, [&](std::uint32_t user) { return get_terminal(user).state() == state; });
  }

  void restart_north_cell() {
    kill_nodes({north_cell});
    run_for(2s);
    cluster.execute_command({Operation::restart, north_cell});
  }

  /// The middle cell has room for the `south` users only if the `north` users are not on it.
  void expect_restore_after_south_failure() {
    kill_nodes({south_cell});
    run_for(restore_deadline);
    for (int sample = 0; sample < 10; ++sample, run_for(500ms))
      ASSERT_EQ(count_users("admitted"), 2 * user_count) << "sample " << sample;
  }

  const NodeAddress south_cell = to_address(deployment.network.get_cell_id(0));
  const NodeAddress north_cell = to_address(deployment.network.get_cell_id(2));
  std::vector<std::uint32_t> users;
};

TEST_P(BackupCellTest, AdmitsMinimumsThatFitAfterAnyFailure) {
  EXPECT_EQ(count_users("admitted"), 2 * user_count);
}

TEST_P(BackupCellTest, CellFailureWithoutLeaderSuspendsNoMinimum) {
  kill_nodes(list_nodes(Role::controller));
  expect_restore_after_south_failure();
}

TEST_P(BackupCellTest, CellFailureSoonAfterAnotherCellsRestartSuspendsNoMinimum) {
  restart_north_cell();
  run_for(3s);
  expect_restore_after_south_failure();
}

TEST_P(BackupCellTest, MinimumsReturnToARestartedCell) {
  restart_north_cell();
  run_for(20s);
  kill_nodes(list_nodes(Role::controller));
  expect_restore_after_south_failure();
}

TEST_P(BackupCellTest, MovedMinimumsReturnToARestartedCell) {
  for (int index = 0; index < user_count; ++index)
    change_terminal(users[index], {make_move({60.0805, 10})});
  run_for(3s);
  restart_north_cell();
  run_for(20s);
  kill_nodes(list_nodes(Role::controller));
  ASSERT_EQ(count_users("admitted"), 2 * user_count);
  expect_restore_after_south_failure();
}

INSTANTIATE_TEST_SUITE_P(MaxLinks, BackupCellTest, testing::Values(1, 3));

}  // namespace
}  // namespace skylease

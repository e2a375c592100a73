// A member that was absent from a forced recovery returns with entries that the recovery lost.
#include <gtest/gtest.h>

#include "raft/test_group.hpp"

namespace skylease::raft {
namespace {

constexpr std::size_t lost_entry_count = 40;

/// Isolates member 0, and recovers the group from the empty disks of members 1 and 2.
void recover_without_member_0(TestGroup& group) {
  ASSERT_TRUE(group.run_until_converged());
  // The commit index is stored with the next write.
  for (int batch = 0; batch < 4; ++batch) ASSERT_TRUE(group.commit_entries(lost_entry_count / 4));
  group.set_filter(connect_members({1, 2}));
  for (const std::size_t index : {1, 2}) group.get_member(index).kill_process();
  group.run_for(1s);
  for (const std::size_t index : {1, 2}) {
    group.get_member(index).restart_process(DiskImage());
    group.get_member(index).force_recovery(1'000'000, /*is_voting=*/true);
  }
  ASSERT_TRUE(group.run_until([&] { return group.find_leader() > 0; }, 3s));
  group.get_member(0).may_discard_log = true;
}

using StaleLogTest = testing::TestWithParam<std::tuple<std::size_t, std::size_t, bool>>;

TEST_P(StaleLogTest, MemberAdoptsTheRecoveredLog) {
  const auto [new_entry_count, snapshot_threshold_bytes, restarts] = GetParam();
  TestGroup group({.member_count = 3, .snapshot_threshold_bytes = snapshot_threshold_bytes});
  ASSERT_NO_FATAL_FAILURE(recover_without_member_0(group));
  if (restarts) group.get_member(0).restart_process();
  group.run_for(100ms);
  group.truncate_committed_entries(0);
  ASSERT_TRUE(group.commit_entries(new_entry_count));

  group.set_filter(connect_members({0, 1, 2}));
  group.run_for(2s);
  ASSERT_TRUE(group.commit_entries(1));
  ASSERT_TRUE(group.run_until_converged());
  EXPECT_EQ(group.get_member(0).get_applied_count(), new_entry_count + 1);

  group.get_member(0).restart_process();
  ASSERT_TRUE(group.commit_entries(1));
  EXPECT_TRUE(group.run_until_converged());
}

INSTANTIATE_TEST_SUITE_P(LogLengths, StaleLogTest,
                         testing::Combine(testing::Values(1, 29, 30, lost_entry_count, 100),
                                          testing::Values(200, 1 << 20), testing::Bool()));

TEST(StaleVoterTest, UnverifiedEntriesCountTowardNoCommit) {
  TestGroup group({.member_count = 3});
  ASSERT_NO_FATAL_FAILURE(recover_without_member_0(group));
  group.truncate_committed_entries(0);
  const std::size_t leader = group.find_leader().value();
  // Only heartbeats pass, and their position is beyond the stale log.
  group.set_filter(
      [](const Datagram& datagram) { return datagram.parse_payload().append().entries().empty(); });
  group.get_member(leader).propose_entries(2 * lost_entry_count);
  group.run_for(2s);
  EXPECT_EQ(group.get_committed_count(), 0);
}

}  // namespace
}  // namespace skylease::raft

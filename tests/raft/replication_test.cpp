// Throughput, snapshots and disk faults.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "raft/limits.hpp"
#include "raft/log_file.hpp"
#include "raft/test_group.hpp"

namespace skylease::raft {
namespace {

void restart_all_members(TestGroup& group) {
  for (std::size_t index = 0; index < group.get_options().member_count; ++index) {
    group.get_member(index).restart_process();
  }
}

/// Adds the datagrams sent to `destination` from now on to `count`.
void count_datagrams(TestGroup& group, std::size_t destination, std::size_t& count) {
  group.set_filter([destination, &count](const Datagram& datagram) {
    if (datagram.destination == destination) ++count;
    return true;
  });
}

TEST(ReplicationTest, SaturatingLoadCommitsSteadilyWithFewRetransmissions) {
  for (const double loss_probability : {0.0, 0.01}) {
    TestGroup group({.entry_bytes = max_entry_bytes, .loss_probability = loss_probability});
    std::size_t datagram_count = 0;
    count_datagrams(group, 1, datagram_count);
    ASSERT_TRUE(group.run_until_converged());
    group.start_load(400, 10ms);
    constexpr int duration_s = 2;
    for (int second = 0; second < duration_s; ++second) {
      const std::size_t previous_count = group.get_committed_count();
      group.run_for(1s);
      EXPECT_GE(group.get_committed_count() - previous_count, 8000);
    }
    const std::size_t entries_per_s = group.get_committed_count() / duration_s;
    group.stop_load();
    group.run_for(1s);
    const double datagrams_per_entry = 1.0 * datagram_count / group.get_committed_count();
    fmt::print("loss {}: {} entries/s, {:.3f} datagrams per entry and follower\n", loss_probability,
               entries_per_s, datagrams_per_entry);
    EXPECT_LT(datagrams_per_entry, 1.01 + loss_probability);
  }
}

TEST(ReplicationTest, IdleGroupSendsOnlyHeartbeatsAndWritesNothing) {
  TestGroup group;
  group.run_for(1s);
  const std::size_t write_count = group.get_member(1).write_count;
  std::size_t datagram_count = 0;
  count_datagrams(group, 0, datagram_count);
  group.run_for(10s);
  EXPECT_NEAR(datagram_count, 4 * (10s / heartbeat_interval), 40);
  EXPECT_EQ(group.get_member(1).write_count, write_count);
}

TEST(ReplicationTest, ProposalsOfOneInstantShareOneWriteAndAreBounded) {
  TestGroup group;
  ASSERT_TRUE(group.run_until_converged());
  const std::size_t write_count = group.get_member(0).write_count;
  group.get_member(0).propose_entries(2 * max_backlog_entry_count);
  EXPECT_FALSE(group.get_replica(0).can_propose());
  group.run_for(200ms);
  EXPECT_EQ(group.get_committed_count(), max_backlog_entry_count);
  EXPECT_EQ(group.get_member(0).write_count, write_count + 1);
}

TEST(DiskFaultTest, NothingCommitsBeforeMajorityHasSynced) {
  TestGroup group;
  group.run_for(1s);
  for (const std::size_t index : {0, 1, 2}) group.get_member(index).sync_delay = 1s;
  group.get_member(0).propose_entries(1);
  group.run_for(990ms);
  EXPECT_EQ(group.get_committed_count(), 0);
  group.run_for(20ms);
  EXPECT_EQ(group.get_committed_count(), 1);
}

TEST(DiskFaultTest, StuckLeaderDiskDoesNotDelayCommits) {
  TestGroup group;
  group.run_for(1s);
  group.get_member(0).sync_delay = 60s;
  group.start_load(1, 10ms);
  group.run_for(5s);
  EXPECT_GE(group.get_committed_count(), 480);
  EXPECT_EQ(group.get_election_count(), 0);
}

TEST(DiskFaultTest, LeaderWithFullDiskKeepsCommittingAndRepairsItsFile) {
  TestGroup group({.member_count = 3, .snapshot_threshold_bytes = 1000});
  ASSERT_TRUE(group.run_until_converged());
  group.get_member(0).disk_full = true;
  for (int batch = 0; batch < 10; ++batch) ASSERT_TRUE(group.commit_entries(20));
  EXPECT_THAT(group.get_replica(0).describe_status(), testing::HasSubstr("writes are failing"));

  group.get_member(0).disk_full = false;
  group.get_member(2).kill_process();
  EXPECT_TRUE(group.commit_entries(1));
  EXPECT_EQ(decode_file(group.get_member(0).disk[log_file_name]).condition, FileCondition::intact);
  EXPECT_EQ(group.get_election_count(), 0);
}

TEST(DiskFaultTest, PowerLossOfAllMembersDuringBurstLosesNoCommittedEntry) {
  TestGroup group({.snapshot_threshold_bytes = 50'000});
  for (std::size_t index = 0; index < 5; ++index) group.get_member(index).sync_delay = 100ms;
  for (int cycle = 0; cycle < 10; ++cycle) {
    group.start_load(10, 5ms);
    group.run_for(500ms);
    group.stop_load();
    restart_all_members(group);
    ASSERT_TRUE(group.run_until_converged());
  }
  EXPECT_GT(group.get_committed_count(), 1000);
}

TEST(SnapshotTest, BoundsTheFileAndLowersNeitherStateNorTerm) {
  TestGroup group({.snapshot_threshold_bytes = 2000});
  ASSERT_TRUE(group.commit_entries(1));
  group.get_member(0).restart_process();
  for (int batch = 0; batch < 50; ++batch) ASSERT_TRUE(group.commit_entries(20));
  EXPECT_LT(group.get_member(2).disk[log_file_name].size(), 4000);

  const Term term = group.get_highest_leader_term();
  restart_all_members(group);
  EXPECT_EQ(group.get_replica(2).get_term(), term);
  ASSERT_TRUE(group.run_until_converged());
  EXPECT_EQ(group.get_member(2).snapshot_load_count, 1);
  EXPECT_EQ(group.get_member(2).get_applied_count(), 1001);
}

TEST(SnapshotTest, LargeSnapshotWaitsUntilItHalvesTheFile) {
  TestGroup group({.member_count = 1, .snapshot_threshold_bytes = 2000, .entry_bytes = 1000});
  TestMember& member = group.get_member(0);
  member.estimated_snapshot_bytes = 5'000'000;
  for (int batch = 0; batch < 9; ++batch) ASSERT_TRUE(group.commit_entries(1000));
  EXPECT_GT(member.disk[log_file_name].size(), 9'000'000);
  ASSERT_TRUE(group.commit_entries(1000));
  group.run_for(100ms);
  EXPECT_LT(member.disk[log_file_name].size(), 1'000'000);
}

TEST(SnapshotTest, TwentyMegabytesInstallUnderLoadAtBoundedRate) {
  TestGroup group({.member_count = 3,
                   .snapshot_bytes = 20'000'000,
                   .entry_bytes = max_entry_bytes,
                   .loss_probability = 0.01});
  group.start_load(80, 10ms);
  group.run_for(3500ms);
  group.get_member(2).restart_process(DiskImage());
  const Time restart_time = group.get_time();
  std::size_t datagram_count = 0;
  count_datagrams(group, 2, datagram_count);
  while (!group.get_replica(2).is_voting()) {
    ASSERT_LT(group.get_time() - restart_time, 5s);
    group.run_for(50ms);
    EXPECT_LT(std::exchange(datagram_count, 0), 2000);
  }
  fmt::print("voting {} ms after the restart\n", (group.get_time() - restart_time) / 1ms);
  EXPECT_EQ(group.get_member(2).snapshot_load_count, 1);
  EXPECT_GT(group.get_committed_count(), 8000 * to_seconds(group.get_time() - 1s));
}

TEST(SnapshotTest, CompactionsDuringSlowTransferKeepTheEntriesAfterIt) {
  TestGroup group({.snapshot_threshold_bytes = 1000, .snapshot_bytes = 5000});
  group.start_load(10, 10ms);
  group.run_for(1s);
  group.get_member(4).restart_process(DiskImage());
  std::set<Index> snapshot_indexes;
  group.set_filter([&](const Datagram& datagram) {
    const wire::Message message = datagram.parse_payload();
    if (message.append().has_chunk()) snapshot_indexes.insert(message.append().previous_index());
    return message.append().chunk().number() != 2 || group.get_time() > 6s;
  });
  ASSERT_TRUE(group.run_until([&] { return group.get_replica(4).is_voting(); }, 6s));
  EXPECT_EQ(snapshot_indexes.size(), 1);
}

}  // namespace
}  // namespace skylease::raft

#include <gtest/gtest.h>

#include "raft/test_group.hpp"

namespace skylease::raft {
namespace {

TEST(MembershipTest, ReplacesEveryMemberAndRestartsFromSnapshots) {
  TestGroup group({.snapshot_threshold_bytes = 100});
  ASSERT_TRUE(group.commit_entries(50));
  for (std::size_t slot = 0; slot < 5; ++slot) group.replace_member(slot);
  ASSERT_TRUE(group.run_until_converged(10s));
  ASSERT_TRUE(group.commit_entries(50));
  ASSERT_TRUE(group.run_until_converged());
  for (std::size_t index = 0; index < 5; ++index) {
    group.get_member(index).kill_process();
    group.get_member(index + 5).restart_process();
  }
  ASSERT_TRUE(group.run_until_converged());
  EXPECT_EQ(group.get_member(5).get_applied_count(), 100);
}

TEST(MembershipTest, CommitsAfterAnyOneFailureAtAnyStep) {
  for (const std::size_t slot : {0, 1}) {
    for (std::size_t victim = 0; victim < 4; ++victim) {
      for (Duration delay = 0ms; delay < 1200ms; delay += 20ms) {
        TestGroup group({.member_count = 3});
        ASSERT_TRUE(group.commit_entries(5));
        group.replace_member(slot);
        group.start_load(1, 40ms);
        group.run_for(delay);
        group.get_member(victim).kill_process();
        group.run_for(1500ms);
        const std::size_t committed_count = group.get_committed_count();
        group.run_for(1s);
        ASSERT_GT(group.get_committed_count(), committed_count)
            << "slot " << slot << ", victim " << victim << ", delay_ms " << delay / 1ms;
      }
    }
  }
}

TEST(MembershipTest, ReplacesADeadMemberAfterADeadReplacement) {
  TestGroup group({.member_count = 3});
  ASSERT_TRUE(group.commit_entries(5));
  group.get_member(2).kill_process();
  group.get_member(group.replace_member(2)).kill_process();
  group.run_for(2s);
  EXPECT_EQ(group.get_replica(0).get_membership(), Membership::make_initial(3));
  group.replace_member(2);
  ASSERT_TRUE(group.run_until_converged());
  group.get_member(1).kill_process();
  EXPECT_TRUE(group.commit_entries(5));
}

TEST(MembershipTest, ReplacedMemberFallsSilentAndCountsTowardNoQuorum) {
  TestGroup group({.member_count = 3});
  const std::size_t replacement = group.replace_member(2);
  ASSERT_TRUE(group.run_until_converged());
  group.run_for(1s);
  EXPECT_FALSE(group.get_replica(2).is_member());
  EXPECT_EQ(group.get_member(2).get_next_timer(), infinite_time);
  group.get_member(1).kill_process();
  group.get_member(replacement).kill_process();
  EXPECT_FALSE(group.commit_entries(1));
}

TEST(MembershipTest, OldDiskAndReplacedMembersElectNoLeader) {
  TestGroup group({.member_count = 3});
  ASSERT_TRUE(group.commit_entries(5));
  const DiskImage old_disk = group.get_member(0).disk;
  const std::size_t replacements[] = {group.replace_member(1), group.replace_member(2)};
  ASSERT_TRUE(group.run_until_converged());
  ASSERT_TRUE(group.commit_entries(5));
  for (const std::size_t index : replacements) group.get_member(index).kill_process();
  group.get_member(0).restart_process(old_disk);
  group.get_member(1).restart_process();
  group.get_member(2).restart_process();
  EXPECT_FALSE(group.run_until([&] { return group.find_leader().has_value(); }, 10s));
}

TEST(MembershipTest, GroupIsCreatedWithTheReplacementOfAMemberThatNeverRan) {
  TestGroup group({.member_count = 3, .is_group_unused = true});
  group.get_member(2).kill_process();
  group.run_for(2s);
  ASSERT_EQ(group.find_leader(), std::nullopt);
  group.replace_member(2);
  ASSERT_TRUE(group.run_until_converged());
  EXPECT_TRUE(group.commit_entries(1));
}

TEST(MembershipTest, ReplacementsDuringTheCreationOfAGroupLeaveOneLog) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    TestGroup group(
        {.seed = seed, .member_count = 3, .loss_probability = 0.1, .is_group_unused = true});
    group.start_load(1, 50ms);
    for (int count = 0; count < 3; ++count) {
      group.run_for(from_seconds(group.get_random().draw_uniform(0, 0.6)));
      group.replace_member(group.get_random().draw_index(3));
    }
    group.run_for(3s);
    group.stop_load();
    EXPECT_TRUE(group.run_until_converged(20s)) << "seed " << seed;
  }
}

TEST(MembershipTest, GroupIsCreatedWithTheReplacementOfAMemberThatFailedAfterItsVote) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    const std::size_t member_count = seed % 2 == 0 ? 3 : 5;
    TestGroup group({.seed = seed,
                     .member_count = member_count,
                     .loss_probability = 0.1,
                     .is_group_unused = true,
                     .is_inactive = true});
    ASSERT_TRUE(group.run_until([&] { return group.get_replica(0).get_term() > 1; }, 9s));
    group.run_for(from_seconds(group.get_random().draw_uniform(0, 0.5)));
    const std::size_t slot = group.get_random().draw_index(member_count);
    group.get_member(slot).kill_process();
    group.run_for(from_seconds(group.get_random().draw_uniform(0, 1)));
    group.replace_member(slot);
    EXPECT_TRUE(group.run_until_converged(20s) && group.commit_entries(1)) << "seed " << seed;
  }
}

TEST(MembershipTest, DelayedVoteResponseWithALostMembershipReplacesNoMember) {
  TestGroup lost_group({.member_count = 3});
  std::optional<Datagram> response;
  lost_group.set_filter([&](const Datagram& datagram) {
    if (datagram.parse_payload().vote_response().has_membership()) response = datagram;
    return true;
  });
  lost_group.replace_member(2);
  ASSERT_TRUE(lost_group.run_until([&] { return response.has_value(); }, 10s));

  TestGroup group({.member_count = 3});
  ASSERT_TRUE(group.run_until_converged());
  group.deliver_datagram(*response);
  group.run_for(1s);
  EXPECT_TRUE(group.get_replica(2).is_member());
}

TEST(MembershipTest, ReplacementThatIsNoMemberYetForgetsADeadLeader) {
  TestGroup group({.member_count = 3});
  ASSERT_TRUE(group.run_until_converged());
  const std::size_t replacement = group.replace_member(2);
  ASSERT_TRUE(
      group.run_until([&] { return group.get_replica(replacement).get_leader().has_value(); }, 5s));
  for (std::size_t index = 0; index < 3; ++index) group.get_member(index).kill_process();
  group.run_for(2s);
  ASSERT_FALSE(group.get_replica(replacement).is_member());
  EXPECT_EQ(group.get_replica(replacement).get_leader(), std::nullopt);
}

TEST(MembershipTest, ForcedRecoveryRestoresAMembershipThatAllDisksLost) {
  TestGroup group({.member_count = 3});
  for (std::size_t slot = 0; slot < 3; ++slot) group.replace_member(slot);
  ASSERT_TRUE(group.run_until_converged());
  for (std::size_t slot = 0; slot < 3; ++slot) {
    group.get_member(slot).kill_process();
    group.get_member(slot + 3).kill_process();
  }
  group.run_for(1s);
  for (const std::size_t index : {3, 4, 5}) {
    group.get_member(index).restart_process(DiskImage{});
    group.get_member(index).force_recovery(1000, index < 5);
  }
  ASSERT_TRUE(group.run_until_converged());
  for (const std::size_t index : {3, 4, 5}) group.get_member(index).restart_process();
  EXPECT_TRUE(group.run_until_converged());
}

}  // namespace
}  // namespace skylease::raft

// Leadership: stability, transfer and confirmation.
#include <gtest/gtest.h>

#include "raft/limits.hpp"
#include "raft/test_group.hpp"

namespace skylease::raft {
namespace {

class ElectionTest : public testing::Test, public TestGroup {
 protected:
  void SetUp() override { ASSERT_TRUE(commit_entries(1) && commit_entries(1)); }

  bool run_until_leader(std::size_t index, Duration timeout) {
    return run_until([&] { return find_leader() == index; }, timeout);
  }
};

TEST(FirstStartTest, MemberZeroLeadsAtOnce) {
  TestGroup group;
  EXPECT_TRUE(group.get_replica(0).is_leader());
  EXPECT_FALSE(group.get_replica(0).can_propose());
  EXPECT_TRUE(group.run_until_converged(170ms));
  EXPECT_EQ(group.get_replica(4).get_term(), 1);
}

TEST(StabilityTest, ShortPausesAndLossCauseNoElection) {
  for (const std::size_t member_count : {3, 5}) {
    TestGroup group({.member_count = member_count, .loss_probability = 0.01});
    while (group.get_time() < 1h) {
      group.run_for(from_seconds(group.get_random().draw_uniform(0.1, 1)));
      for (std::size_t index = 0; index < member_count; ++index) {
        if (group.get_random().draw_bernoulli(0.4)) group.get_member(index).pause_process();
      }
      group.run_for(100ms);
      for (std::size_t index = 0; index < member_count; ++index) {
        group.get_member(index).resume_process();
      }
    }
    EXPECT_EQ(group.get_election_count(), 0) << member_count << " members";
  }
}

TEST(StabilityTest, GroupWorksAtFiveTimesTheDesignDelay) {
  TestGroup group({.min_delay = 300ms, .max_delay = 400ms});
  ASSERT_TRUE(group.commit_entries(1));
  group.get_member(0).restart_process();
  EXPECT_TRUE(group.run_until_converged(10s));
  EXPECT_TRUE(group.commit_entries(1));
}

TEST_F(ElectionTest, FollowerThatCannotHearLeaderDoesNotDeposeIt) {
  set_filter(
      [](const Datagram& datagram) { return datagram.source != 0 || datagram.destination != 1; });
  run_for(10s);
  set_filter(nullptr);
  EXPECT_TRUE(run_until_converged());
  EXPECT_EQ(get_replica(1).get_term(), 1);
}

TEST_F(ElectionTest, LeaderThatCannotReceiveStepsDown) {
  set_filter([](const Datagram& datagram) { return datagram.destination != 0; });
  ASSERT_TRUE(run_until([&] { return !get_replica(0).is_leader(); }, 550ms));
  // The successor starts without its election timeout.
  EXPECT_TRUE(run_until([&] { return !get_replica(1).get_leader(); }, 81ms));
  EXPECT_TRUE(run_until_leader(1, 500ms));
}

TEST(ElectionTimingTest, PreVoteAddsNothingToTheTimeout) {
  TestGroup group({.min_delay = 70ms, .max_delay = 70ms});
  ASSERT_TRUE(group.commit_entries(1) && group.run_until_converged());
  group.get_member(0).kill_process();
  const Replica& successor = group.get_replica(1);
  ASSERT_TRUE(group.run_until([&] { return successor.is_candidate(); }, 70ms + 291ms));
  ASSERT_TRUE(group.run_until([&] { return successor.is_leader(); }, 150ms));
  EXPECT_FALSE(successor.is_ready());
  EXPECT_TRUE(successor.has_applied_earlier_terms());
}

TEST(ElectionTimingTest, LeaderWithAnUncommittedEntryHasNotAppliedEarlierTerms) {
  TestGroup group({.min_delay = 70ms, .max_delay = 70ms});
  ASSERT_TRUE(group.commit_entries(1));
  group.get_member(0).kill_process();  // Before any follower learns of the commit.
  const Replica& successor = group.get_replica(1);
  ASSERT_TRUE(group.run_until([&] { return successor.is_leader(); }, 1s));
  EXPECT_FALSE(successor.has_applied_earlier_terms());
  ASSERT_TRUE(group.run_until([&] { return successor.is_ready(); }, 1s));
  EXPECT_TRUE(successor.has_applied_earlier_terms());
}

TEST(ElectionTimingTest, RestartedLeaderLeavesTheElectionToAVotingMajority) {
  TestGroup group({.min_delay = 70ms, .max_delay = 70ms});
  ASSERT_TRUE(group.run_until_converged());
  group.get_member(0).restart_process();
  ASSERT_TRUE(group.run_until_converged());
  EXPECT_EQ(group.find_leader(), 1);
  EXPECT_EQ(group.get_election_count(), 1);
}

TEST_F(ElectionTest, MemberWithCandidacyDelayRanksLast) {
  get_member(1).set_candidacy_delay(400ms);
  get_member(0).kill_process();
  EXPECT_TRUE(run_until_leader(2, 900ms));
  EXPECT_EQ(get_election_count(), 1);
}

TEST_F(ElectionTest, SuccessorWithFullDiskDoesNotBlockFailover) {
  get_member(1).disk_full = true;
  ASSERT_TRUE(commit_entries(1));
  get_member(0).kill_process();
  EXPECT_TRUE(run_until_leader(2, 900ms));
}

TEST_F(ElectionTest, SuccessorThatCannotReceiveDoesNotBlockFailover) {
  run_for(200ms);
  set_filter([](const Datagram& datagram) { return datagram.destination != 1; });
  get_member(0).kill_process();
  EXPECT_TRUE(run_until([&] { return find_leader().has_value(); }, 1100ms));
}

TEST_F(ElectionTest, SucceedsWhenEveryDiskIsSlowerThanTheElectionTimeout) {
  for (std::size_t index = 0; index < 5; ++index) get_member(index).sync_delay = 1500ms;
  get_member(0).kill_process();
  EXPECT_TRUE(run_until([&] { return find_leader().has_value(); }, 6s));
}

TEST_F(ElectionTest, TransferUnderLoadLosesNoProposal) {
  get_member(0).propose_entries(1000);
  get_member(0).transfer_leadership(3);
  EXPECT_FALSE(get_replica(0).can_propose());
  EXPECT_TRUE(run_until_leader(3, 700ms));
  EXPECT_EQ(get_committed_count(), 1002);
  EXPECT_EQ(get_election_count(), 1);
}

TEST(TransferTest, AnnouncementJustBeforeTheDeadlineCausesNoFailedVote) {
  for (Duration sync_delay = 800ms; sync_delay < transfer_timeout; sync_delay += 10ms) {
    TestGroup group;
    group.run_for(1s);
    group.get_member(3).sync_delay = sync_delay;
    group.get_member(0).propose_entries(1);
    group.get_member(0).transfer_leadership(3);
    group.start_load(1, 1ms);
    group.run_for(3s);
    EXPECT_TRUE(group.get_replica(0).get_term() == 1 || group.get_replica(3).is_leader())
        << "sync_delay = " << sync_delay / 1ms << " ms";
  }
}

TEST_F(ElectionTest, TransferToDeadMemberIsAbandoned) {
  get_member(3).kill_process();
  get_member(0).transfer_leadership(3);
  EXPECT_FALSE(get_replica(0).can_propose());
  run_for(1100ms);
  EXPECT_TRUE(get_replica(0).can_propose());
}

TEST_F(ElectionTest, TransferEndsSoonAfterItsTargetFallsSilent) {
  get_member(0).transfer_leadership(3);
  get_member(3).kill_process();
  EXPECT_TRUE(run_until([&] { return get_replica(0).can_propose(); }, 350ms));
}

TEST_F(ElectionTest, TransferMovesFromASlowDiskToAReadyMember) {
  get_member(3).sync_delay = 60s;
  ASSERT_TRUE(commit_entries(1));
  run_for(200ms);
  get_member(0).transfer_leadership(3);
  get_member(0).transfer_leadership(2);
  EXPECT_TRUE(run_until_leader(2, 500ms));
}

TEST_F(ElectionTest, ElectedLeaderThatNeverGetsAnAcknowledgementStepsDown) {
  for (const std::size_t index : {1, 2, 3, 4}) get_member(index).sync_delay = 300ms;
  get_member(0).kill_process();
  ASSERT_TRUE(run_until([&] { return get_replica(1).is_leader(); }, 2s));
  set_filter([](const Datagram& datagram) { return datagram.destination != 1; });
  EXPECT_TRUE(run_until([&] { return !get_replica(1).is_leader(); }, 550ms));
}

TEST_F(ElectionTest, TransferToInvalidOrSilentMemberHasNoEffect) {
  get_member(3).kill_process();
  run_for(1s);
  for (const std::size_t index : {0, 3, 5}) get_member(0).transfer_leadership(index);
  EXPECT_TRUE(get_replica(0).can_propose());
}

TEST_F(ElectionTest, LeaderStuckInSyncLearnsThatItWasDeposed) {
  get_member(0).sync_delay = 60s;
  get_member(0).propose_entries(1);
  set_filter(connect_members({1, 2, 3, 4}));
  run_for(10ms);
  get_member(0).pause_process();
  ASSERT_TRUE(run_until_leader(1, 1s));
  run_for(100ms);
  set_filter(nullptr);
  get_member(0).resume_with_frozen_clock();
  const std::uint64_t round = get_member(0).request_confirmation();
  run_for(170ms);
  EXPECT_FALSE(get_replica(0).is_leader());
  EXPECT_LT(get_replica(0).get_confirmed_round(), round);
}

TEST_F(ElectionTest, ReplayedAcknowledgementsDoNotConfirmLaterRound) {
  std::vector<Datagram> captured;
  set_filter([&](const Datagram& datagram) {
    if (datagram.destination == 0) captured.push_back(datagram);
    return true;
  });
  const std::uint64_t first_round = get_member(0).request_confirmation();
  run_for(170ms);
  EXPECT_EQ(get_replica(0).get_confirmed_round(), first_round);

  set_filter(connect_members({}));
  EXPECT_GT(get_member(0).request_confirmation(), first_round);
  for (const Datagram& datagram : captured) deliver_datagram(datagram);
  run_for(200ms);
  EXPECT_EQ(get_replica(0).get_confirmed_round(), first_round);
}

TEST_F(ElectionTest, AllMembersConfirmRoundBeforeTheyVote) {
  for (std::size_t index = 0; index < get_options().member_count; ++index)
    get_member(index).restart_process();
  std::size_t leader_index = 0;
  const auto has_leader = [&] {
    for (leader_index = 0; leader_index < get_options().member_count; ++leader_index) {
      if (get_replica(leader_index).is_leader()) return true;
    }
    return false;
  };
  ASSERT_TRUE(run_until(has_leader, 2s));
  const std::uint64_t round = get_member(leader_index).request_confirmation();
  run_for(170ms);
  EXPECT_EQ(get_replica(leader_index).get_confirmed_round(), round);
}

// Otherwise members could answer in turn from old disks, which lack a higher term.
TEST(ConfirmationTest, UnanimityNeedsIncarnationsThatPrecedeTheRound) {
  TestGroup group({.min_delay = 70ms, .max_delay = 70ms});
  ASSERT_TRUE(group.commit_entries(1) && group.run_until_converged());
  const std::uint64_t round = group.get_member(0).request_confirmation();
  for (const std::size_t index : {2, 3, 4}) group.get_member(index).restart_process();
  group.run_for(250ms);
  EXPECT_LT(group.get_replica(0).get_confirmed_round(), round);
  group.run_for(1s);
  EXPECT_GE(group.get_replica(0).get_confirmed_round(), round);
}

TEST_F(ElectionTest, RestartedMembersDoNotConfirmRound) {
  set_filter(connect_members({0, 1, 2}));
  get_member(2).restart_process();
  get_member(0).request_confirmation();
  run_for(1s);
  EXPECT_EQ(get_replica(0).get_confirmed_round(), 0);
}

}  // namespace
}  // namespace skylease::raft

// Restarts with kept, old, empty and corrupt disks.
#include <gmock/gmock.h>

#include "raft/log_file.hpp"
#include "raft/test_group.hpp"

namespace skylease::raft {
namespace {

using testing::HasSubstr;

class RecoveryTest : public testing::Test, public TestGroup {
 protected:
  void SetUp() override {
    ASSERT_TRUE(commit_entries(10));
    ASSERT_TRUE(run_until_converged());
  }

  bool run_until_voting(std::size_t index) {
    return run_until([&] { return get_replica(index).is_voting(); }, 2s);
  }

  /// Makes member 1 a candidate without any other member noticing. Returns its vote request.
  std::string start_isolated_candidate() {
    std::string request;
    set_filter([&](const Datagram& datagram) {
      if (datagram.parse_payload().has_vote_request()) request = datagram.payload;
      return request.empty() || datagram.source != 1;
    });
    get_member(0).transfer_leadership(1);
    EXPECT_TRUE(run_until([&] { return !request.empty(); }, 1s));
    set_filter(connect_members({0, 2, 3, 4}));
    run_for(1100ms);
    return request;
  }

  /// Delivers `request` from `requester`, and the answers to it, bypassing the leader.
  void exchange_request(std::size_t requester, std::size_t responder, const std::string& request,
                        std::set<std::size_t> connected) {
    std::set<std::size_t> others = connected;
    others.erase(responder);
    set_filter([=, is_connected = connect_members(others)](const Datagram& datagram) {
      return is_connected(datagram) ||
             (datagram.source == responder && datagram.destination == requester);
    });
    get_member(responder).receive_datagram(requester, request);
    run_for(10ms);
    set_filter(connect_members(std::move(connected)));
  }

  void expect_recovery(std::size_t committed_count) {
    set_filter(nullptr);
    ASSERT_TRUE(run_until_converged());
    ASSERT_TRUE(commit_entries(1));
    EXPECT_EQ(get_committed_count(), committed_count + 1);
  }
};

TEST_F(RecoveryTest, WipedFollowerRejoinsIdleGroup) {
  get_member(3).restart_process(DiskImage());
  EXPECT_FALSE(get_replica(3).is_voting());
  EXPECT_TRUE(run_until_converged(1s));
  EXPECT_EQ(get_election_count(), 0);
}

// Heartbeats from members 3 and 4 confirm leader 0, but do not stop 3 from completing the election
// that member 2 has forgotten. Only a committed barrier does.
TEST_F(RecoveryTest, ForgottenVoteCannotElectLeaderThatLacksCommittedEntry) {
  const std::string request = start_isolated_candidate();
  const DiskImage old_disk = get_member(2).disk;
  exchange_request(1, 2, request, {0, 2, 3, 4});
  get_member(2).restart_process(old_disk);
  set_filter([is_connected = connect_members({0, 2, 3, 4})](const Datagram& datagram) {
    return is_connected(datagram) &&
           (datagram.destination != 3 || datagram.parse_payload().append().entries().empty());
  });
  get_member(0).propose_entries(1);
  const std::uint64_t round = get_member(0).request_confirmation();
  run_for(2s);
  EXPECT_GE(get_replica(0).get_confirmed_round(), round);
  EXPECT_FALSE(get_replica(2).is_voting());
  EXPECT_EQ(get_committed_count(), 10);

  exchange_request(1, 3, request, {1, 3});
  EXPECT_TRUE(run_until([&] { return get_replica(1).is_leader(); }, 100ms));
  expect_recovery(10);
}

TEST_F(RecoveryTest, LeaderReadmitsRestartedMajorityWithoutElection) {
  for (const std::size_t index : {2, 3, 4}) get_member(index).restart_process();
  expect_recovery(10);
  EXPECT_EQ(get_election_count(), 0);
}

TEST_F(RecoveryTest, RestartedMajorityWaitsForTheMembersThatStayedUp) {
  const DiskImage old_disk = get_member(2).disk;
  set_filter(connect_members({0, 1, 2}));
  ASSERT_TRUE(commit_entries(5));
  set_filter(connect_members({2, 3, 4}));
  run_for(100ms);
  get_member(2).restart_process(old_disk);
  get_member(3).restart_process();
  get_member(4).restart_process();
  run_for(5s);
  EXPECT_EQ(get_election_count(), 0);
  EXPECT_THAT(get_replica(3).describe_status(), HasSubstr("waiting for members 0, 1:"));
  expect_recovery(15);
}

TEST_F(RecoveryTest, WipedMembersDoNotOverwriteTheOnlyIntactCopy) {
  set_filter(connect_members({0, 1, 4}));
  ASSERT_TRUE(commit_entries(5));
  get_member(4).kill_process();
  for (const std::size_t index : {0, 1}) get_member(index).restart_process(DiskImage());
  set_filter(nullptr);
  run_for(5s);
  EXPECT_EQ(get_election_count(), 0);
  EXPECT_THAT(get_replica(0).describe_status(), HasSubstr("waiting for members 4:"));
  get_member(4).restart_process();
  expect_recovery(15);
}

TEST_F(RecoveryTest, VotesFromSuccessivelyOldDisksAreNotUnanimous) {
  const DiskImage old_disk = get_member(2).disk;
  const std::string request = start_isolated_candidate();
  ASSERT_TRUE(commit_entries(5));
  for (const std::size_t index : {2, 3, 4, 0}) {
    get_member(index).restart_process(old_disk);
    exchange_request(1, index, request, {0, 2, 3, 4});
    get_member(index).restart_process(old_disk);
    EXPECT_FALSE(run_until([&] { return get_replica(1).is_leader(); }, 100ms));
    ASSERT_TRUE(run_until_voting(index));
  }
  expect_recovery(15);
}

TEST_F(RecoveryTest, AcknowledgementsFromSuccessivelyOldDisksAreNotUnanimous) {
  const std::set<std::size_t> followers = {1, 2, 3, 4};
  const DiskImage old_disk = get_member(1).disk;
  std::string append;
  std::vector<Datagram> acknowledgements;
  set_filter([&, is_connected = connect_members(followers)](const Datagram& datagram) {
    const wire::Message message = datagram.parse_payload();
    if (message.term() == 1 && !message.append().entries().empty()) append = datagram.payload;
    if (message.term() == 1 && message.has_acknowledgement()) acknowledgements.push_back(datagram);
    return is_connected(datagram);
  });
  get_member(0).propose_entries(1);
  run_for(10ms);
  get_member(0).pause_process();
  ASSERT_TRUE(commit_entries(5));
  for (const std::size_t index : followers) {
    get_member(index).kill_process();
    run_for(100ms);
    get_member(index).restart_process(old_disk);
    get_member(index).receive_datagram(0, append);
    ASSERT_TRUE(run_until_voting(index));
  }

  get_member(0).resume_with_frozen_clock();
  for (const Datagram& datagram : acknowledgements) {
    get_member(0).receive_datagram(datagram.source, datagram.payload);
  }
  ASSERT_TRUE(get_replica(0).is_leader());
  EXPECT_EQ(get_member(0).get_applied_count(), 10);
  expect_recovery(15);
}

TEST_F(RecoveryTest, GroupWaitsWhenMajorityHasLostItsLogEvenAfterAnotherRestart) {
  const DiskImage backup = get_member(2).disk;
  for (const std::size_t index : {0, 1, 2}) get_member(index).restart_process(DiskImage());
  run_for(3s);
  for (const std::size_t index : {0, 1, 2}) get_member(index).restart_process();
  run_for(3s);
  EXPECT_EQ(get_election_count(), 0);
  EXPECT_THAT(get_replica(4).describe_status(), HasSubstr("members 0, 1, 2 are a majority"));
  get_member(2).restart_process(backup);
  expect_recovery(10);
}

TEST_F(RecoveryTest, CorruptLogIsReportedAndRepaired) {
  DiskImage disk = get_member(2).disk;
  disk[log_file_name][40] ^= 1;
  get_member(2).restart_process(disk);
  EXPECT_THAT(get_replica(2).describe_status(), HasSubstr("corrupt"));
  expect_recovery(10);
  const DecodedFile repaired = decode_file(get_member(2).disk[log_file_name]);
  EXPECT_EQ(repaired.condition, FileCondition::intact);
  EXPECT_FALSE(repaired.state.data_lost);
  EXPECT_GT(repaired.state.log.get_last_index(), 10);
}

TEST(WholeGroupRestartTest, SurvivesCrashAtEveryPhaseOfLogComparison) {
  for (std::size_t victim = 0; victim < 3; ++victim) {
    for (Duration delay = 200ms; delay < 1s; delay += 10ms) {
      TestGroup group({.member_count = 3});
      group.set_filter(connect_members({0, 1}));
      ASSERT_TRUE(group.commit_entries(5));
      group.set_filter(nullptr);
      const auto restart_member = [&](std::size_t index) {
        TestMember& member = group.get_member(index);
        member.restart_process(index == 0 ? DiskImage() : member.disk);
      };
      for (const std::size_t index : {0, 1, 2}) restart_member(index);
      group.run_for(delay);
      restart_member(victim);
      ASSERT_TRUE(group.run_until_converged()) << victim << " after " << delay / 1ms << " ms";
    }
  }
}

TEST(WholeGroupRestartTest, SingleMemberRecoversOnlyWithItsLog) {
  TestGroup group({.member_count = 1});
  ASSERT_TRUE(group.commit_entries(3));
  group.get_member(0).restart_process();
  EXPECT_TRUE(group.run_until_converged());
  group.get_member(0).restart_process(DiskImage());
  EXPECT_FALSE(group.run_until([&] { return group.get_replica(0).is_leader(); }, 5s));
}

TEST_F(RecoveryTest, ForcedRecoveryContinuesFromTheOnlyLogInAHigherTerm) {
  constexpr Term min_term = 1'000'000;
  for (const std::size_t index : {0, 1, 2}) get_member(index).restart_process(DiskImage());
  get_member(3).kill_process();
  run_for(2s);
  ASSERT_EQ(find_leader(), std::nullopt);

  get_member(2).force_recovery(min_term, /*is_voting=*/false);
  for (const std::size_t index : {0, 1, 4})
    get_member(index).force_recovery(min_term, /*is_voting=*/true);
  ASSERT_TRUE(run_until([&] { return find_leader() == 4; }, 3s));
  EXPECT_GT(get_replica(4).get_term(), min_term);
  get_member(3).restart_process(DiskImage());
  EXPECT_TRUE(run_until_converged());
  EXPECT_EQ(get_member(0).get_applied_count(), 10);
}

}  // namespace
}  // namespace skylease::raft

#include <gtest/gtest.h>

#include "raft/limits.hpp"
#include "raft/test_group.hpp"

namespace skylease::raft {
namespace {

struct SpareVoterTest : testing::Test, TestGroup {
  explicit SpareVoterTest(std::size_t member_count = 3)
      : TestGroup({.member_count = member_count}) {
    run_for(1s);
    start_load(1, 50ms);
  }

  /// Whether the leader's `has_spare_voter` is `expected` throughout 20 s, after 3 s.
  bool keeps_spare_voter_state(bool expected) {
    run_for(3s);
    return !run_until(
        [&] { return get_replica(find_leader().value()).has_spare_voter() != expected; }, 20s);
  }
};

TEST_F(SpareVoterTest, AFollowerThatLagsBrieflyCounts) {
  get_member(2).sync_delay = 200ms;
  EXPECT_TRUE(keeps_spare_voter_state(true));
}

TEST_F(SpareVoterTest, AFollowerWhoseAnswersAreLostDoesNotCount) {
  stop_load();
  set_filter([](const Datagram& datagram) { return datagram.source != 2; });
  EXPECT_TRUE(keeps_spare_voter_state(false));
  set_filter([](const Datagram&) { return true; });
  EXPECT_TRUE(keeps_spare_voter_state(true));
}

TEST_F(SpareVoterTest, AFollowerWithSlowSyncsDoesNotCount) {
  get_member(2).sync_delay = 5s;
  EXPECT_TRUE(keeps_spare_voter_state(false));
}

TEST_F(SpareVoterTest, ALeaderWithSlowSyncsDoesNotCount) {
  get_member(find_leader().value()).sync_delay = 5s;
  EXPECT_TRUE(keeps_spare_voter_state(false));
}

TEST_F(SpareVoterTest, SlowSyncsInAnIdleGroupCountOnlyAfterTheRepair) {
  for (const std::size_t offset : {1, 0}) {
    auto& member = get_member((find_leader().value() + offset) % 3);
    const auto normal_delay = std::exchange(member.sync_delay, 5s);
    start_load(1, 50ms);
    run_for(200ms);
    stop_load();
    EXPECT_TRUE(keeps_spare_voter_state(false));
    member.sync_delay = normal_delay;
    run_for(7s);
    EXPECT_TRUE(keeps_spare_voter_state(true));
  }
}

TEST_F(SpareVoterTest, AnIdleGroupNoticesTheRepairOfMostDisks) {
  for (std::size_t index = 0; index < 3; ++index) get_member(index).sync_delay = 5s;
  run_for(200ms);
  stop_load();
  EXPECT_TRUE(keeps_spare_voter_state(false));
  for (std::size_t index = 0; index < 3; ++index) get_member(index).sync_delay = 1ms;
  run_for(slow_majority_probe_interval);
  EXPECT_TRUE(keeps_spare_voter_state(true));
}

struct FiveVoterTest : SpareVoterTest {
  FiveVoterTest() : SpareVoterTest(5) {}
};

TEST_F(FiveVoterTest, OnlyTheSecondFailureLeavesNoSpareVoter) {
  get_member(4).kill_process();
  EXPECT_TRUE(keeps_spare_voter_state(true));
  get_member(3).kill_process();
  EXPECT_TRUE(keeps_spare_voter_state(false));
}

}  // namespace
}  // namespace skylease::raft

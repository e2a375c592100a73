#include <gtest/gtest.h>

#include "raft/test_group.hpp"

namespace skylease::raft {
namespace {

/// Members 0 and 1 are drained: they have a candidacy delay, and resign whenever they lead.
struct ResignationTest : testing::Test, TestGroup {
  ResignationTest() : TestGroup({.member_count = 3}) {
    for (const std::size_t index : {0, 1}) get_member(index).set_candidacy_delay(500ms);
    run_for(1s);
    start_load(1, 50ms);
  }

  void run_with_resignations(Duration duration) {
    for (const Time end = get_time() + duration; get_time() < end; run_for(1ms)) {
      if (const auto leader = find_leader(); leader && *leader < 2)
        get_member(*leader).resign_leadership();
    }
  }
};

TEST_F(ResignationTest, LeadershipGoesDirectlyToTheUndrainedMember) {
  get_member(2).sync_delay = 60ms;
  run_with_resignations(5s);
  EXPECT_EQ(find_leader(), 2);
  EXPECT_EQ(get_election_count(), 1);
}

TEST_F(ResignationTest, DrainedMemberKeepsLeadingWithoutAnUndrainedOne) {
  get_member(2).kill_process();
  run_with_resignations(5s);
  EXPECT_EQ(get_election_count(), 0);
  EXPECT_GT(get_committed_count(), 60);
}

TEST_F(ResignationTest, DrainedMemberKeepsCommittingIfTheUndrainedOneHasAFullDisk) {
  get_member(2).disk_full = true;
  run_for(200ms);
  run_with_resignations(5s);
  EXPECT_EQ(get_election_count(), 0);
  EXPECT_GT(get_committed_count(), 60);
}

TEST_F(ResignationTest, ReplacedLeaderResignsToADrainedMember) {
  get_member(2).set_candidacy_delay(500ms);
  stop_load();
  replace_member(0);
  EXPECT_TRUE(run_until([&] { return find_leader() > 0; }, 5s));
}

}  // namespace
}  // namespace skylease::raft

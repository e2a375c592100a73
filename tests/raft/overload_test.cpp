// Elections while members wait for a CPU, or their datagrams for a congested path.
#include <gtest/gtest.h>

#include "core/overload_monitor.hpp"
#include "raft/test_group.hpp"

namespace skylease::raft {
namespace {

/// Until `end`, pauses the member for up to `max_stall` at a time, and lets it run for 20 ms.
void starve_member(TestGroup& group, std::size_t index, Duration max_stall, Time end) {
  if (group.get_time() >= end) return;
  const Duration stall = from_seconds(group.get_random().draw_uniform(0, to_seconds(max_stall)));
  group.get_member(index).pause_process();
  group.schedule_event(stall, [&group, index] { group.get_member(index).resume_process(); });
  group.schedule_event(stall + 20ms, [=, &group] { starve_member(group, index, max_stall, end); });
}

void run_starved_group(TestGroup& group, Duration max_stall, Duration duration) {
  for (std::size_t index = 0; index < group.get_options().member_count; ++index)
    starve_member(group, index, max_stall, group.get_time() + duration);
  group.run_for(duration + max_stall);
}

void expect_prompt_failover(TestGroup& group) {
  group.get_member(group.find_leader().value()).kill_process();
  EXPECT_TRUE(group.run_until([&] { return group.find_leader().has_value(); }, 700ms));
}

class OverloadTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  OverloadTest() {
    group.start_load(1, 50ms);
    group.run_for(1s);
  }

  TestGroup group{{.seed = GetParam()}};
};

TEST_P(OverloadTest, StarvedGroupKeepsItsLeaderAndFailsOverPromptlyAfterwards) {
  run_starved_group(group, 250ms, 2s);
  const std::size_t election_count = group.get_election_count();
  const std::size_t committed_count = group.get_committed_count();
  run_starved_group(group, 500ms, 30s);
  EXPECT_LE(group.get_election_count(), election_count + 1);
  EXPECT_GT(group.get_committed_count(), committed_count + 20);
  group.run_for(OverloadMonitor::recovery_duration + OverloadMonitor::announcement_lifetime);
  expect_prompt_failover(group);
}

TEST_P(OverloadTest, KilledLeaderOfAStarvedGroupIsReplaced) {
  run_starved_group(group, 250ms, 2s);
  run_starved_group(group, 500ms, 5s);
  group.get_member(group.find_leader().value()).kill_process();
  EXPECT_TRUE(group.run_until([&] { return group.find_leader().has_value(); },
                              700ms + 2 * OverloadMonitor::max_extension));
}

TEST_P(OverloadTest, StarvedFollowerDoesNotDelayAFailover) {
  starve_member(group, 4, 600ms, group.get_time() + 10s);
  group.run_for(5s);
  expect_prompt_failover(group);
}

TEST_P(OverloadTest, TwoPausesOfAllMembersDoNotDelayAFailover) {
  for (int count = 0; count < 2; ++count) {
    for (std::size_t index = 0; index < 5; ++index) group.get_member(index).pause_process();
    group.run_for(600ms);
    for (std::size_t index = 0; index < 5; ++index) group.get_member(index).resume_process();
    group.run_for(1s);
  }
  EXPECT_EQ(group.get_election_count(), 0);
  expect_prompt_failover(group);
}

TEST_P(OverloadTest, FailoverRightAfterThreePausesLeavesTimeForAdoptions) {
  for (int count = 0; count < 3; ++count) {
    for (std::size_t index = 0; index < 5; ++index) group.get_member(index).pause_process();
    group.run_for(600ms);
    for (std::size_t index = 0; index < 5; ++index) group.get_member(index).resume_process();
    group.run_for(300ms);
  }
  group.get_member(group.find_leader().value()).kill_process();
  EXPECT_TRUE(group.run_until([&] { return group.find_leader().has_value(); },
                              adoption_deadline - max_plan_latency));
}

TEST_P(OverloadTest, RecurringCongestionEndsTheElections) {
  std::vector<Datagram> queue;
  const auto run_congestions = [&](int count) {
    for (; count > 0; --count) {
      group.set_filter([&](const Datagram& datagram) {
        queue.push_back(datagram);
        return false;
      });
      group.run_for(450ms);
      group.set_filter({});
      for (const Datagram& datagram : std::exchange(queue, {})) group.deliver_datagram(datagram);
      group.run_for(700ms);
    }
  };
  run_congestions(10);
  const std::size_t election_count = group.get_election_count();
  run_congestions(20);
  EXPECT_EQ(group.get_election_count(), election_count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OverloadTest, testing::Range<std::uint64_t>(1, 21));

}  // namespace
}  // namespace skylease::raft

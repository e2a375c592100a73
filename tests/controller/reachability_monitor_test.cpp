#include "controller/reachability_monitor.hpp"

#include <gtest/gtest.h>

namespace skylease::controller {
namespace {

class ReachabilityMonitorTest : public testing::Test {
 protected:
  /// Presents `evidence` every 200 ms from time 0, for at most 10 s.
  std::optional<Time> find_handover_time(Time term_start_time = -10s) const {
    ReachabilityMonitor monitor(1, term_start_time);
    for (Time now = 0s; now < 10s; now += 200ms) {
      if (monitor.add_unserved_node(evidence, now)) return now;
    }
    return std::nullopt;
  }

  UnservedNodeEvidence evidence{
      .last_reply_time = -1s, .responsive_count = 4, .follower_reaches_node = true};
};

TEST_F(ReachabilityMonitorTest, WaitsLongerUnderCongestionAndInALargeRegion) {
  EXPECT_EQ(find_handover_time(), 200ms);
  evidence.has_late_replies = true;
  EXPECT_EQ(find_handover_time(), 600ms);
  evidence.responsive_count = 200;
  EXPECT_EQ(find_handover_time(), 3s);
}

TEST_F(ReachabilityMonitorTest, CountsTheUnansweredFencesOfANewLeader) {
  EXPECT_EQ(find_handover_time(-300ms), 0ms);
  evidence.last_reply_time = -100ms;
  EXPECT_EQ(find_handover_time(-300ms), 400ms);
}

TEST_F(ReachabilityMonitorTest, IgnoresAFollowerThatOnlyHearsTheNode) {
  evidence.follower_reaches_node = false;
  EXPECT_EQ(find_handover_time(), std::nullopt);
}

TEST_F(ReachabilityMonitorTest, PreviousLeaderReturnsOnlyForAMajorityOfNodes) {
  evidence.follower_just_led = true;
  EXPECT_EQ(find_handover_time(), std::nullopt);
  evidence.responsive_count = 0;
  EXPECT_EQ(find_handover_time(), 200ms);
}

TEST_F(ReachabilityMonitorTest, PreviousLeaderReturnsForAnUnservedTerminalAfterTheFirstPlans) {
  evidence.follower_just_led = true;
  evidence.is_urgent = true;
  EXPECT_EQ(find_handover_time(0s), 600ms);
}

}  // namespace
}  // namespace skylease::controller

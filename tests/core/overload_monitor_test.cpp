#include "core/overload_monitor.hpp"

#include <gtest/gtest.h>

namespace skylease {
namespace {

TEST(OverloadMonitorTest, BacklogOfOnePauseIsNoOverload) {
  OverloadMonitor monitor;
  for (int index = 0; index < 20; ++index) monitor.add_delay(2s - index * 100ms, 10s + index * 1ms);
  EXPECT_EQ(monitor.get_extension(10100ms), 0ms);
}

TEST(OverloadMonitorTest, ShortDelaysAreNoOverload) {
  OverloadMonitor monitor;
  for (Time now = 0s; now < 5s; now += 100ms) monitor.add_delay(99ms, now);
  EXPECT_EQ(monitor.get_extension(5s), 0ms);
}

TEST(OverloadMonitorTest, ExtensionFollowsTheThirdLongestRecentDelay) {
  OverloadMonitor monitor;
  monitor.add_delay(200ms, 1s);
  monitor.add_delay(900ms, 2s);
  EXPECT_EQ(monitor.get_extension(2s), 0ms);
  monitor.add_delay(150ms, 3s);
  EXPECT_EQ(monitor.get_extension(3s), 300ms);
  monitor.add_delay(800ms, 4s);
  EXPECT_EQ(monitor.get_extension(4s), 500ms);
  EXPECT_EQ(monitor.get_extension(6s), 0ms);
  monitor.add_delay(100ms, 6s);
  EXPECT_EQ(monitor.get_extension(6s), 300ms);
}

TEST(OverloadMonitorTest, StandingQueueIsAnOverload) {
  OverloadMonitor monitor;
  for (Time now = 0s; now <= 1s; now += 10ms) monitor.add_delay(400ms, now);
  EXPECT_EQ(monitor.get_extension(1s), OverloadMonitor::max_extension);
}

TEST(OverloadMonitorTest, AnnouncementIsBoundedExpiresAndIsNotPassedOn) {
  OverloadMonitor monitor;
  monitor.add_announcement(1h, 0s);
  monitor.add_announcement(0ms, 500ms);
  EXPECT_EQ(monitor.get_extension(1s), OverloadMonitor::max_extension);
  EXPECT_EQ(monitor.get_own_extension(1s), 0ms);
  EXPECT_EQ(monitor.get_extension(OverloadMonitor::announcement_lifetime), 0ms);
}

}  // namespace
}  // namespace skylease

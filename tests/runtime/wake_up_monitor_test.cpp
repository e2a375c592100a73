#include "runtime/node/wake_up_monitor.hpp"

#include <gtest/gtest.h>

namespace skylease::runtime {
namespace {

TEST(WakeUpMonitorTest, PauseIsALongLatencyButRaisesNoMean) {
  WakeUpMonitor monitor;
  monitor.add_latency(10s, 10s);
  EXPECT_TRUE(monitor.has_recent_long_latency(10s + 100ms));
  EXPECT_FALSE(monitor.has_recent_long_latency(11s));
  EXPECT_FALSE(monitor.has_high_mean_latency());
}

TEST(WakeUpMonitorTest, MeanFollowsALastingShortageAndItsEnd) {
  WakeUpMonitor monitor;
  for (const Duration latency : {100us, 1500us, 100us}) {
    for (int index = 0; index < 100; ++index) monitor.add_latency(latency, 0s);
    EXPECT_EQ(monitor.has_high_mean_latency(), latency > 1ms);
    EXPECT_FALSE(monitor.has_recent_long_latency(0s));
  }
}

}  // namespace
}  // namespace skylease::runtime

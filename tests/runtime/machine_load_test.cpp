#include "runtime/system/machine_load.hpp"

#include <gtest/gtest.h>

#include <array>
#include <sstream>

namespace skylease::runtime {
namespace {

TEST(MachineLoadTest, SumsOnlyTheGivenCpus) {
  std::istringstream input(
      "cpu  1111 0 0 0 0 0 0 0 0 0\ncpu0 1000 0 0 0 0 0 0 0 0 0\n"
      "cpu1 1 2 3 40 50 6 7 8 0 0\ncpu10 100 0 0 0 0 0 0 0 0 0\nintr 1 1 1\n");
  const CpuTimes times = parse_cpu_times(input, std::array{1, 10});
  EXPECT_EQ(times.busy_ticks, 119);
  EXPECT_EQ(times.idle_ticks, 90);
  EXPECT_EQ(times.stolen_ticks, 8);
}

TEST(MachineLoadTest, StolenTimeAlsoReducesTheIdleCapacity) {
  const MachineLoad load = compute_machine_load({}, {40, 60, 0, 5}).value();
  EXPECT_DOUBLE_EQ(load.unavailable_share, 0.4);
  EXPECT_DOUBLE_EQ(load.own_share, 0.05);
  EXPECT_DOUBLE_EQ(compute_machine_load({}, {20, 60, 20}).value().unavailable_share, 0.7);
  EXPECT_FALSE(compute_machine_load({}, {}));
}

}  // namespace
}  // namespace skylease::runtime

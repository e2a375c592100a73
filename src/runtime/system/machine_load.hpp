// Measures how much of its machine's CPU capacity a node could still get.
#pragma once

#include <istream>
#include <optional>
#include <span>

#include "core/node.hpp"

namespace skylease::runtime {

/// Cumulative times in clock ticks, summed over CPUs.
struct CpuTimes {
  double busy_ticks = 0;
  double idle_ticks = 0;
  double stolen_ticks = 0;  ///< A CPU was runnable while the hypervisor ran another guest.
  double own_ticks = 0;     ///< The part of `busy_ticks` that this process used.
};

/// Sums the lines of `cpus` in the format of /proc/stat. Leaves `own_ticks` 0.
CpuTimes parse_cpu_times(std::istream& input, std::span<const int> cpus);
/// Returns nothing if no tick lies between the two readings.
std::optional<MachineLoad> compute_machine_load(const CpuTimes& start, const CpuTimes& end);

/// The machine consists of the CPUs that the parent process, normally the launcher, may use.
class MachineLoadMeter {
 public:
  /// Returns the load since the previous call, or nothing on the first.
  std::optional<MachineLoad> measure_load();

 private:
  std::optional<CpuTimes> previous_times_;
};

}  // namespace skylease::runtime

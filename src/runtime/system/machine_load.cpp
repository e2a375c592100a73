#include "runtime/system/machine_load.hpp"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <fstream>
#include <sstream>
#include <utility>

#include "runtime/system/cpu_placement.hpp"

namespace skylease::runtime {
namespace {

/// Keeps a few stolen ticks of a nearly idle machine from counting as a large slowdown.
constexpr double min_busy_share = 0.1;

}  // namespace

CpuTimes parse_cpu_times(std::istream& input, std::span<const int> cpus) {
  constexpr std::string_view prefix = "cpu";
  CpuTimes times;
  std::string line;
  std::getline(input, line);  // The sum of all CPUs.
  while (std::getline(input, line) && line.starts_with(prefix)) {
    std::istringstream fields(line.substr(prefix.size()));
    std::array<std::int64_t, 9> values{};
    for (std::int64_t& value : values) fields >> value;
    const auto [cpu, user, nice, system, idle, iowait, irq, softirq, steal] = values;
    if (std::ranges::count(cpus, cpu) == 0) continue;
    times.busy_ticks += static_cast<double>(user + nice + system + irq + softirq);
    times.idle_ticks += static_cast<double>(idle + iowait);
    times.stolen_ticks += static_cast<double>(steal);
  }
  return times;
}

// Idle time is never stolen, but further work would lose the same fraction as the present work.
std::optional<MachineLoad> compute_machine_load(const CpuTimes& start, const CpuTimes& end) {
  const double busy = end.busy_ticks - start.busy_ticks;
  const double idle = end.idle_ticks - start.idle_ticks;
  const double stolen = end.stolen_ticks - start.stolen_ticks;
  const double total = busy + idle + stolen;
  if (total <= 0 || std::min({busy, idle, stolen}) < 0) return std::nullopt;
  const double speed = 1 - stolen / (stolen + std::max(busy, min_busy_share * total));
  return MachineLoad{1 - speed * idle / total, (end.own_ticks - start.own_ticks) / total};
}

std::optional<MachineLoad> MachineLoadMeter::measure_load() {
  std::ifstream file("/proc/stat");
  CpuTimes times = parse_cpu_times(file, list_allowed_cpus(::getppid()));
  times.own_ticks = static_cast<double>(std::clock() * ::sysconf(_SC_CLK_TCK)) / CLOCKS_PER_SEC;
  const std::optional<CpuTimes> start = std::exchange(previous_times_, times);
  return start ? compute_machine_load(*start, times) : std::nullopt;
}

}  // namespace skylease::runtime

// A whole simulated network in which satellites fail while a fifth of all satellites keep stalling.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "checker/checker.hpp"
#include "core/random.hpp"
#include "simulator/simulator.hpp"

namespace skylease {
namespace {

constexpr const char* scenario_toml = R"(
run = { duration_s = 20, warmup_s = 4 }
shells = [{ satellites = 1200, planes = 40, phasing = 1 }]
gateways = [{ lat_deg = 38, lon_deg = -10, zone = "a" }, { lat_deg = 38, lon_deg = 2, zone = "b" },
            { lat_deg = 38, lon_deg = 14, zone = "c" }]
populations = [
  { count = 5000, area = { lat_deg = 35, lon_deg = 0, radius_km = 5000 }, min_rate_share = 0.1, min_rate_kbps = 256, activity = "exponential", on_s = 2, off_s = 12 },
  { name = "city", count = 40000, area = { lat_deg = 5, lon_deg = 0, radius_km = 5 }, min_rate_share = 0.02, min_rate_kbps = 256, activity = "exponential", on_s = 5, off_s = 30 }]
faults = [{ at_s = 9.02, action = "kill", target = "busiest:city" },
          { at_s = 13.07, action = "pause", target = "busiest:city", duration_s = 0.5 },
          { at_s = 17.05, action = "cut", target = "busiest:city" }]
)";

/// The slow nodes share eight CPUs. Each CPU stalls once per `period`, for 45% of it on average.
Time get_run_time(Duration period, NodeAddress node, Time time) {
  constexpr int slow_node_stride = 5;
  constexpr int cpu_count = 8;
  if (node.role != Role::access_node || node.index % slow_node_stride != 0 || time < 4s)
    return time;
  const std::int64_t cpu_index = node.index / slow_node_stride % cpu_count;
  const Duration phase = period * cpu_index / cpu_count + 7ms;
  const std::int64_t period_index = (time - phase) / period;
  const Duration stall(mix_bits(period_index * cpu_count + cpu_index) % (period * 9 / 10).count());
  return std::max(time, period_index * period + phase + stall);
}

class LateNodesTest : public testing::TestWithParam<int> {};

TEST_P(LateNodesTest, UsersOfAFailedSatelliteRecoverInTime) {
  const Deployment deployment(parse_scenario(scenario_toml));
  const SimulationOptions options{.get_run_time = std::bind_front(get_run_time, GetParam() * 1ms)};
  const Verdict verdict =
      check_history(deployment.scenario, deployment.network, deployment.world,
                    simulate_deployment(deployment, options).history, Threading::single_thread);
  EXPECT_EQ(verdict.exit_status, ExitStatus::promises_kept) << verdict.text;
  nlohmann::json report = nlohmann::json::parse(verdict.report_json);
  EXPECT_GT(report["largest_storm_users"], 4000);
}

INSTANTIATE_TEST_SUITE_P(StallPeriodMs, LateNodesTest, testing::Values(70, 330));

}  // namespace
}  // namespace skylease

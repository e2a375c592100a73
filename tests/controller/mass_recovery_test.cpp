// Whole simulated networks in which many users recover while CPU time is short.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "checker/checker.hpp"
#include "simulator/simulator.hpp"

namespace skylease {
namespace {

constexpr std::string_view network_toml = R"(
shells = [{ satellites = 1200, planes = 40, phasing = 1 }]
gateways = [{ lat_deg = 38, lon_deg = -10, zone = "a" }, { lat_deg = 38, lon_deg = 2, zone = "b" },
            { lat_deg = 38, lon_deg = 14, zone = "c" }]
)";
constexpr std::string_view town_toml = R"(
run = { duration_s = 9, warmup_s = 4 }
populations = [{ count = 8000, area = { lat_deg = 44.5, lon_deg = 11.3, radius_km = 50 }, arrival_s = [0, 2], min_rate_share = 0.01, min_rate_kbps = 256, on_s = 3, off_s = 27 }]
)";

Verdict simulate_scenario(const std::string& toml, std::vector<simulator::CpuGroupSpec> groups) {
  const Deployment deployment(parse_scenario(toml));
  return check_history(deployment.scenario, deployment.network, deployment.world,
                       simulate_deployment(deployment, {.cpu_groups = std::move(groups)}).history,
                       Threading::single_thread);
}

void expect_kept_promises(const std::string& events_toml, std::string_view cpu_group) {
  const Verdict verdict =
      simulate_scenario(std::string(network_toml) + std::string(town_toml) + events_toml,
                        {simulator::parse_cpu_group(cpu_group)});
  EXPECT_EQ(verdict.exit_status, ExitStatus::promises_kept) << verdict.text;
}

using ShortFadeTest = testing::TestWithParam<int>;

TEST_P(ShortFadeTest, UsersThatTheHostReachesAfterTheFadeRecover) {
  expect_kept_promises(
      "fades = [{ area = { lat_deg = 44.5, lon_deg = 11.3, radius_km = 200 }, loss_db = 20, "
      "start_s = 6, end_s = " +
          std::to_string(6 + GetParam() / 1000.0) + " }]",
      "terminal-host=1x0.08@5-9");
}

INSTANTIATE_TEST_SUITE_P(DurationMs, ShortFadeTest, testing::Values(50, 250, 1500));

TEST(MassRecoveryTest, UsersRecoverFromTheLossOfHalfOfAllSatellites) {
  expect_kept_promises(R"(faults = [{ at_s = 6.03, action = "kill", target = ["satellite:*0",
      "satellite:*2", "satellite:*4", "satellite:*6", "satellite:*8"] }])",
                       "terminal-host=1x0.02@6-9");
}

// From 7 s on, the CPU suffices for the steady load, but not for the claims of all active users.
TEST(MassRecoveryTest, RecoveriesDoNotKeepAccessNodesOverloaded) {
  const Verdict verdict = simulate_scenario(std::string(network_toml) + R"(
run = { duration_s = 18, warmup_s = 4 }
populations = [{ count = 20000, area = { lat_deg = 44.5, lon_deg = 11.3, radius_km = 50 }, arrival_s = [0, 2], min_rate_share = 0.05, min_rate_kbps = 256, on_s = 3, off_s = 27 }]
)",
                                            {simulator::parse_cpu_group("access-node=1x0.03@6-7"),
                                             simulator::parse_cpu_group("access-node=1x0.1@7-18")});
  const nlohmann::json report = nlohmann::json::parse(verdict.report_json);
  EXPECT_EQ(report["violations"]["lost_admission"], 0) << verdict.text;
  EXPECT_GT(report["min_rate_availability"], 0.9) << verdict.text;
}

}  // namespace
}  // namespace skylease

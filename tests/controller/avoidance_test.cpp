#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "checker/checker.hpp"
#include "simulator/simulator.hpp"

namespace skylease {
namespace {

constexpr const char* scenario_toml = R"(
run = { duration_s = 40, warmup_s = 5 }
shells = [{ satellites = 1200, planes = 40, phasing = 1 }]
gateways = [{ lat_deg = 20, lon_deg = 10 }]
populations = [{ count = 1000, area = { lat_deg = 20, lon_deg = 10, radius_km = 4000 }, off_s = 1000 }]
)";

TEST(AvoidanceTest, IdleUsersLeaveASatelliteBeforeItIsAvoided) {
  const Deployment deployment(parse_scenario(scenario_toml));
  const RunHistory history = simulate_deployment(deployment, {}).history;
  const auto report =
      nlohmann::json::parse(check_history(deployment.scenario, deployment.network, deployment.world,
                                          history, Threading::single_thread)
                                .report_json);
  EXPECT_GT(report["largest_storm_users"], 0);
  EXPECT_EQ(report["late_storm_users"]["setting"], 0);
}

}  // namespace
}  // namespace skylease

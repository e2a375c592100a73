// Whole simulated networks, judged by the checker.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "checker/checker.hpp"
#include "simulator/simulator.hpp"
#include "support/claim_usage.hpp"

namespace skylease::controller {
namespace {

constexpr const char* network_toml = R"(
shells = [{ satellites = 200, planes = 20, phasing = 1 }]
gateways = [{ lat_deg = 38, lon_deg = -10, zone = "a" }, { lat_deg = 38, lon_deg = 2, zone = "b" },
            { lat_deg = 38, lon_deg = 14, zone = "c" }]
scheduler = { protection_grants = false, region_user_count = 500 }
)";

/// Expects that all promises are kept, that every user is served at the end, and that a leader
/// plans or adopts a link within the restore deadline, so that no claim hides a fault of the
/// controller.
nlohmann::json simulate_scenario(const std::string& toml) {
  const Deployment deployment(parse_scenario(network_toml + toml));
  const RunHistory history = simulate_deployment(deployment, {}).history;
  EXPECT_LT(measure_claim_usage(history).max_unplanned_duration / 1ms, 2000);
  const Verdict verdict = check_history(deployment.scenario, deployment.network, deployment.world,
                                        history, Threading::single_thread);
  EXPECT_EQ(verdict.exit_status, ExitStatus::promises_kept) << verdict.text;
  EXPECT_EQ(verdict.unserved_user_count_at_end, 0);
  return nlohmann::json::parse(verdict.report_json);
}

TEST(ServiceTest, TwoRegionsCannotSpendTheSameFailureHeadroom) {
  // The leaders reach each other only through access nodes. The area holds 22 to 26 minimums.
  nlohmann::json report = simulate_scenario(R"(
run = { duration_s = 10, warmup_s = 5 }
populations = [
  { name = "east", count = 500, area = { lat_deg = 41, lon_deg = -8, radius_km = 1 }, min_rate_kbps = 8000, arrival_s = [0.1, 3] },
  { name = "west", count = 500, area = { lat_deg = 41, lon_deg = -9, radius_km = 1 }, min_rate_kbps = 8000, arrival_s = [0.1, 3] }]
faults = [{ at_s = 0, action = "cut", target = "controller:0.*", peer = "controller:1.*" },
          { at_s = 6, action = "kill", target = "busiest:east" }])");
  for (const char* name : {"east", "west"}) {
    EXPECT_GT(report["populations"][name]["admitted"], 0) << name;
    EXPECT_GT(report["populations"][name]["refused"], 10) << name;
  }
  EXPECT_GE(report["admissions"]["admitted"], 22);
  EXPECT_LE(report["admissions"]["admitted"], 28);
  EXPECT_GT(report["restore_ms"]["min_rate"]["unplanned"]["count"], 0);
  EXPECT_EQ(report["min_rate_user_epochs"]["lost_by_cause"].value("suspended", 0), 0);
}

TEST(ServiceTest, MinimumsAreRestoredWhileTheLeaderIsCutFromAllAccessNodes) {
  nlohmann::json report = simulate_scenario(R"(
run = { duration_s = 10, warmup_s = 3 }
populations = [
  { name = "town", count = 100, area = { lat_deg = 41, lon_deg = -8, radius_km = 1 }, min_rate_kbps = 8000, arrival_s = [0.1, 2] }]
faults = [{ at_s = 5, action = "cut", target = "leader:town", peer = "satellite:*" },
          { at_s = 5, action = "kill", target = "busiest:town" }])");
  EXPECT_GT(report["links_ended_by_reason"]["map_timeout"], 0);
  EXPECT_EQ(report["min_rate_user_epochs"]["lost_by_cause"].value("suspended", 0), 0);
}

TEST(ServiceTest, TrafficContinuesAfterEveryHandover) {
  nlohmann::json report = simulate_scenario(R"(
run = { duration_s = 500, warmup_s = 2 }
populations = [
  { count = 20, area = { lat_deg = 41, lon_deg = -8, radius_km = 50 }, min_rate_kbps = 500 }])");
  EXPECT_GE(report["min_rate_handovers"]["count"], 20);
  EXPECT_EQ(report["min_rate_user_epochs"]["lost"], 0);
}

TEST(ServiceTest, CongestedHostGivesEveryIdleUserItsUnit) {
  // The cell stays usable, so the checker requires a grant for each link that the pause drops.
  simulate_scenario(R"(
run = { duration_s = 9, warmup_s = 2 }
ground_cells = [{ lat_deg = 41, lon_deg = -8 }]
populations = [
  { count = 6000, area = { lat_deg = 41, lon_deg = -8, radius_km = 1 }, activity = "exponential", on_s = 0.2, off_s = 100 },
  { name = "scattered", count = 100, area = { lat_deg = 41, lon_deg = -8, radius_km = 2000 } }]
faults = [{ at_s = 6, action = "pause", target = "satellite:*", duration_s = 0.4 }])");
}

TEST(ServiceTest, MassDisconnectDisturbsNeitherRemainingUsersNorNewcomers) {
  nlohmann::json report = simulate_scenario(R"(
run = { duration_s = 10, warmup_s = 2 }
populations = [
  { name = "remaining", count = 20, area = { lat_deg = 41, lon_deg = -8, radius_km = 1 }, min_rate_kbps = 500 },
  { name = "departing", count = 10000, area = { lat_deg = 41, lon_deg = -8, radius_km = 1 }, departure_s = 4 },
  { name = "arriving", count = 20, area = { lat_deg = 41, lon_deg = -8, radius_km = 1 }, min_rate_kbps = 500, arrival_s = 4 }])");
  EXPECT_EQ(report["admissions"]["admitted"], 10'040);
  EXPECT_GE(report["links_ended_by_reason"]["released"], 10'000);
  EXPECT_EQ(report["min_rate_user_epochs"]["lost"], 0);
}

}  // namespace
}  // namespace skylease::controller

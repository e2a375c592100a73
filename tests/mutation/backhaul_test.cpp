// Small simulations with each limit of the backhaul. Under an edit of mutations.toml, their failure
// shows that the checker detects the defect.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <iostream>
#include <map>
#include <nlohmann/json.hpp>

#include "checker/checker.hpp"
#include "history/history_reader.hpp"
#include "simulator/simulator.hpp"

namespace skylease {
namespace {

/// A ring of satellites over two towns. Their users ask for over 1 Gbit/s.
constexpr std::string_view base_toml = R"(
  run = { duration_s = 30, warmup_s = 5 }
  shells = [{ satellites = 48, planes = 1, altitude_km = 1800, inclination_deg = 0, payload = "p" }]

  [[populations]]
  name = "minimums"
  count = 40
  area = { lat_deg = 0, lon_deg = 16, radius_km = 400 }
  min_rate_kbps = 500
  demand_kbps = 20_000
  on_s = 5
  off_s = 5
  arrival_s = [2, 4]

  [[populations]]
  name = "best_effort"
  count = 100
  area = { lat_deg = 0, lon_deg = 20, radius_km = 400 }
  demand_kbps = 20_000
  on_s = 20
  off_s = 10
)";

constexpr std::string_view small_gateways_toml = R"(
  gateways = [
    { name = "a", zone = "a", lat_deg = 0, lon_deg = 10, capacity_gbps = 0.1 },
    { name = "b", zone = "b", lat_deg = 0, lon_deg = 15, capacity_gbps = 0.1 },
    { name = "c", zone = "c", lat_deg = 0, lon_deg = 20, capacity_gbps = 0.1 },
    { name = "d", zone = "d", lat_deg = 0, lon_deg = -160, capacity_gbps = 0.1 },
  ]
)";

/// Expects no violation, and returns the report.
nlohmann::json simulate_run(std::string_view payload_keys, std::string_view gateways_toml,
                            std::string_view faults_toml = "") {
  const Deployment deployment(
      parse_scenario(fmt::format("payloads = [{{ name = 'p'{} }}]\n{}\n{}\n{}", payload_keys,
                                 gateways_toml, faults_toml, base_toml)));
  const SimulationResult simulation = simulate_deployment(deployment, {});
  const Verdict verdict =
      check_history(deployment.scenario, deployment.network, deployment.world, simulation.history,
                    Threading::single_thread, BoundsMode::computed);
  std::cout << verdict.text;
  EXPECT_EQ(verdict.violation_count, 0);
  return nlohmann::json::parse(verdict.report_json);
}

TEST(BackhaulTest, GrantsFitFeederLinks) {
  const nlohmann::json report =
      simulate_run(", feeder_gbps = 0.03", "gateways = [{ lat_deg = 0, lon_deg = 15 }]");
  EXPECT_GE(report["backhaul"]["full_feeder_count"], 4);
  EXPECT_EQ(report["min_rate_availability"], 1);
  EXPECT_GT(report["traffic"]["share_of_bound"], 0.8);
}

TEST(BackhaulTest, SatellitesWithLinksFillDistantGateways) {
  const nlohmann::json report = simulate_run("", small_gateways_toml);
  EXPECT_EQ(report["backhaul"]["full_gateway_count"], 4);
  EXPECT_NEAR(report["traffic"]["bound_gbps"], 0.4, 1e-6);
  EXPECT_GT(report["traffic"]["share_of_bound"], 0.85);
}

TEST(BackhaulTest, BentPipesUseOnlyTheGatewaysThatTheySee) {
  const nlohmann::json report =
      simulate_run(", inter_satellite_links = false", small_gateways_toml);
  EXPECT_EQ(report["backhaul"]["gateways"][3]["leased_gbps"], 0);
  EXPECT_NEAR(report["traffic"]["bound_gbps"], 0.3, 1e-6);
  EXPECT_GT(report["traffic"]["share_of_bound"], 0.85);
}

TEST(BackhaulTest, BentPipesAreHandedOverWhenTheirGatewaySets) {
  // From here, satellites leave the gateway's sight while they still cover the users.
  const nlohmann::json report =
      simulate_run(", inter_satellite_links = false",
                   "gateways = [{ lat_deg = 0, lon_deg = -6.8, capacity_gbps = 1 }]");
  EXPECT_GT(report["min_rate_handovers"]["count"], 5);
  EXPECT_EQ(report["min_rate_availability"], 1);
}

TEST(BackhaulTest, StandbyCapacityCarriesMinimumsThroughTheLossOfAGateway) {
  const nlohmann::json report =
      simulate_run("", small_gateways_toml,
                   "faults = [{ at_s = 10.05, action = 'kill', target = 'gateway:b' }]");
  EXPECT_EQ(report["backhaul"]["restore_ms"]["count"], 40);
  EXPECT_EQ(report["min_rate_availability"], 1);
}

TEST(BackhaulTest, RestartedGatewayWaitsForItsEarlierLeases) {
  simulate_run("", small_gateways_toml, R"(faults = [
    { at_s = 10.05, action = "kill", target = "gateway:b", duration_s = 0.02 },
    { at_s = 15.01, action = "kill", target = "gateway:c", duration_s = 0.02 },
  ])");
}

TEST(BackhaulTest, FullGatewayServesTheHigherPriorityOfAnotherNode) {
  // Only the gateway over the first town survives, and it carries 20 minimums.
  const Deployment deployment(parse_scenario(R"(
    run = { duration_s = 10, warmup_s = 0 }
    shells = [{ satellites = 48, planes = 1, altitude_km = 1800, inclination_deg = 0 }]
    gateways = [
      { name = "a", zone = "a", lat_deg = 0, lon_deg = 10, capacity_gbps = 0.021 },
      { name = "b", zone = "b", lat_deg = 0, lon_deg = 90, capacity_gbps = 0.1 },
      { name = "c", zone = "c", lat_deg = 0, lon_deg = 100, capacity_gbps = 0.1 },
    ]
    faults = [
      { at_s = 4, action = "kill", target = "gateway:b" },
      { at_s = 4, action = "kill", target = "gateway:c" },
    ]
    [[populations]]
    count = 15
    area = { lat_deg = 0, lon_deg = 95, radius_km = 10 }
    min_rate_kbps = 1000
    priority = 2
    arrival_s = [1, 2]
    [[populations]]
    count = 40
    area = { lat_deg = 0, lon_deg = 10, radius_km = 10 }
    min_rate_kbps = 1000
    arrival_s = [0, 1]
  )"));
  constexpr Epoch restore_epoch = 70;
  std::map<std::uint32_t, std::uint64_t> rates_bps;
  for (const RecordFile& file : simulate_deployment(deployment, {}).history.files) {
    HistoryReader(file).visit_rows<GrantRecord>([&](const GrantRecord& grant) {
      if (grant.adopted && grant.start_epoch <= restore_epoch && restore_epoch < grant.end_epoch)
        rates_bps[to_index(grant.user)] += grant.rate_bps;
    });
  }
  for (std::uint32_t user = 0; user < 15; ++user) EXPECT_GE(rates_bps[user], 1'000'000) << user;
}

}  // namespace
}  // namespace skylease

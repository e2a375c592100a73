// The steps of `drain`, `restart`, `replace` and `apply` in virtual time, where a lost epoch cannot
// be the fault of a loaded machine.
#include <gmock/gmock.h>

#include "checker/checker.hpp"
#include "deployment/nodes.hpp"
#include "history/history_reader.hpp"
#include "scenario/network_update.hpp"
#include "simulator/simulator.hpp"
#include "support/claim_usage.hpp"
#include "support/fault_scenario.hpp"
#include "topology/coverage.hpp"

namespace skylease {
namespace {

struct Outcome {
  Verdict verdict;
  std::size_t dropped_link_count = 0;
  std::size_t claimed_link_count = 0;
};

/// Protection copies would hide a gap in the plans. So would claims, which the outcome counts.
Outcome simulate_unprotected(Scenario scenario) {
  scenario.run.warmup = 2s;
  scenario.tunables.protection_grants = false;
  const Deployment deployment(std::move(scenario));
  const RunHistory history = simulate_deployment(deployment, {.thread_count = 1}).history;
  EXPECT_THAT(history.summary.invalid_reasons, testing::IsEmpty());
  Outcome outcome{check_history(deployment.scenario, deployment.network, deployment.world, history,
                                Threading::single_thread)};
  for (const RecordFile& file : history.files) {
    HistoryReader(file).visit_rows<LinkRecord>([&](const LinkRecord& link) {
      outcome.dropped_link_count += link.end_reason == LinkEndReason::map_timeout ||
                                    link.end_reason == LinkEndReason::no_gateway;
    });
  }
  outcome.claimed_link_count = measure_claim_usage(history).claimed_link_count;
  return outcome;
}

void expect_no_gap(Scenario scenario) {
  for (scenario.run.seed = 1; scenario.run.seed <= 5; ++scenario.run.seed) {
    const auto [verdict, dropped_link_count, claimed_link_count] = simulate_unprotected(scenario);
    SCOPED_TRACE(verdict.text);
    ASSERT_EQ(verdict.violation_count, 0);
    ASSERT_EQ(verdict.min_rate_availability, 1);
    ASSERT_EQ(dropped_link_count, 0);
    ASSERT_EQ(claimed_link_count, 0);
  }
}

/// Returns the faults that `restart` injects for one node, over 1.9 s.
std::string make_restart(std::string_view target, int start_s, std::string_view disk = "kept") {
  return fmt::format(
      "{{ at_s = {0}, action = 'drain', target = '{1}', name = 'at{0}', duration_s = 1.9 }},"
      "{{ at_s = {2}, action = 'kill', target = 'fault:at{0}', disk = '{3}', duration_s = 0.05 }},",
      start_s, target, start_s + 1, disk);
}

Scenario make_rolling_restart(const std::vector<std::string>& targets,
                              std::string_view disk = "kept") {
  std::string faults;
  int start_s = 3;
  for (const std::string& target : targets) {
    faults += make_restart(target, std::exchange(start_s, start_s + 2), disk);
  }
  return make_fault_scenario("faults = [" + faults + "]");
}

void shift_orbits(std::vector<Satellite>& satellites, Epoch first_epoch) {
  constexpr double shift_deg = 0.1;  // 13 km, more than an element set drifts in some days.
  for (Satellite& satellite : satellites) {
    CircularOrbit orbit = std::get<CircularOrbit>(satellite.get_orbit(infinite_time));
    orbit.argument_of_latitude_deg += shift_deg;
    satellite.updates.push_back({first_epoch, orbit});
  }
}

TEST(NoGapTest, KillWithoutADrainCausesAGap) {
  const auto [verdict, dropped_link_count, claimed_link_count] =
      simulate_unprotected(make_fault_scenario(
          "faults = [{ at_s = 4, action = 'kill', target = 'busiest:town', duration_s = 0.05 }]"));
  EXPECT_LT(verdict.min_rate_availability, 1);
  EXPECT_GT(dropped_link_count, 0);
  EXPECT_GT(claimed_link_count, 0);
}

TEST(NoGapTest, RestartOfSatellitesAndACell) {
  expect_no_gap(make_rolling_restart({"busiest:town", "cell:porto", "busiest:town"}));
}

TEST(NoGapTest, RestartOfGateways) {
  expect_no_gap(make_rolling_restart({"gateway:g0", "gateway:g1", "gateway:g0"}));
}

TEST(NoGapTest, ReplacementOfLeaders) {
  expect_no_gap(make_rolling_restart({"leader:town", "follower:town", "leader:town"}, "empty"));
}

TEST(NoGapTest, OrbitUpdate) {
  Scenario scenario = make_fault_scenario();
  for (const Epoch epoch : {30, 45, 64, 90}) shift_orbits(scenario.satellites, epoch);
  expect_no_gap(scenario);
}

TEST(NoGapTest, AddedGatewayTakesOverFromAllOthers) {
  Scenario scenario = make_fault_scenario(R"(faults = [
    { at_s = 3, action = "drain", target = "gateway:g*" },
    { at_s = 9, action = "kill", target = "gateway:g*" }])");
  const Network original = Deployment(scenario).network;
  scenario.gateways.push_back({"added", "z0", to_position({41, -8}), 25});
  EXPECT_EQ(Deployment(scenario).network.controllers, original.controllers);
  expect_no_gap(scenario);
}

TEST(NoGapTest, CachedCoverageIsValidAfterAnUpdateInPlace) {
  const Deployment deployment(make_fault_scenario());
  const TileId tile = deployment.network.subscribers.front().tile;
  for (Epoch reload_epoch = 60; reload_epoch < 100; reload_epoch += 3) {
    Network network = deployment.network;
    Network updated = network;
    shift_orbits(updated.satellites, reload_epoch + get_epoch(orbit_cache_horizon));
    CoverageCache cache(network);
    CoverageCache expected(updated);
    for (Epoch epoch = 0; epoch < 300; ++epoch) {
      ASSERT_EQ(cache.get_view(tile, epoch), expected.get_view(tile, epoch)) << epoch;
      if (epoch == reload_epoch) network = parse_network(serialize_network(updated));
    }
  }
}

}  // namespace
}  // namespace skylease

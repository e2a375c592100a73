// The steps of `drain`, `restart`, `replace` and `apply` in virtual time, where a lost epoch cannot
// be the fault of a loaded machine.
#include <gmock/gmock.h>

#include "checker/checker.hpp"
#include "core/timing.hpp"
#include "deployment/nodes.hpp"
#include "history/history_reader.hpp"
#include "scenario/network_update.hpp"
#include "simulator/simulator.hpp"
#include "simulator/virtual_cluster.hpp"
#include "support/claim_usage.hpp"
#include "support/fault_scenario.hpp"
#include "support/temporary_directory.hpp"
#include "topology/coverage.hpp"

namespace skylease {
namespace {

constexpr Time update_time = 2s;
constexpr Epoch update_epoch = get_epoch(update_time + min_update_lead);

struct Outcome {
  Verdict verdict;
  std::size_t dropped_link_count = 0;
  std::size_t claimed_link_count = 0;
  /// The first and last epoch with units, by node name.
  std::map<std::string, std::pair<Epoch, Epoch>> granted_epochs;
};

/// Does in the simulator what the launcher does for `apply`.
void apply_update(const NetworkUpdate& update, Deployment& deployment,
                  simulator::VirtualCluster& cluster) {
  update_scenario(deployment.scenario, deployment.network, update, cluster.get_time());
  adopt_network_update(
      parse_network(serialize_network(make_network(deployment.scenario, deployment.world))),
      deployment.network);
  for (const auto& process : cluster.get_processes()) process->get_node()->handle_network_change();
  for (const NodeAddress node : Deployment(deployment.scenario).nodes) {
    if (!cluster.find_process(node)) cluster.add_process(node, {});
  }
}

/// Protection copies would hide a gap in the plans. So would claims, which the outcome counts.
Outcome simulate_unprotected(Scenario scenario, const std::optional<NetworkUpdate>& update = {}) {
  scenario.run.warmup = 2s;
  scenario.tunables.protection_grants = false;
  Deployment deployment(std::move(scenario));
  const auto apply_if_due = [&](simulator::VirtualCluster& cluster) {
    if (update && cluster.get_time() == update_time) apply_update(*update, deployment, cluster);
  };
  const RunHistory history =
      simulate_deployment(deployment, {.inspect_cluster = apply_if_due}).history;
  EXPECT_THAT(history.summary.invalid_reasons, testing::IsEmpty());
  Outcome outcome{check_history(deployment.scenario, deployment.network, deployment.world, history,
                                Threading::single_thread)};
  for (const RecordFile& file : history.files) {
    HistoryReader(file).visit_rows<GrantRecord>([&](const GrantRecord& grant) {
      if (!grant.adopted || grant.units.unit_count == 0) return;
      const std::string name = get_node_name(deployment.network, to_address(grant.access_node));
      auto& [first, last] =
          outcome.granted_epochs.try_emplace(name, grant.start_epoch, 0).first->second;
      first = std::min<Epoch>(first, grant.start_epoch);
      last = std::max<Epoch>(last, grant.end_epoch - 1);
    });
    HistoryReader(file).visit_rows<LinkRecord>([&](const LinkRecord& link) {
      outcome.dropped_link_count += link.end_reason == LinkEndReason::map_timeout ||
                                    link.end_reason == LinkEndReason::no_gateway;
    });
  }
  outcome.claimed_link_count = measure_claim_usage(history).claimed_link_count;
  return outcome;
}

/// Returns the outcome of the last seed.
Outcome expect_no_gap(Scenario scenario, const std::optional<NetworkUpdate>& update = {},
                      const testing::Matcher<std::size_t>& claim_count = 0) {
  Outcome outcome;
  for (scenario.run.seed = 1; scenario.run.seed <= 5; ++scenario.run.seed) {
    outcome = simulate_unprotected(scenario, update);
    EXPECT_THAT(std::tuple(outcome.verdict.violation_count, outcome.verdict.min_rate_availability,
                           outcome.dropped_link_count, outcome.claimed_link_count),
                testing::FieldsAre(0, 1, 0, claim_count))
        << outcome.verdict.text;
  }
  return outcome;
}

Scenario make_update_scenario(std::string_view top_level_keys = "") {
  Scenario scenario = make_fault_scenario(top_level_keys);
  scenario.run.duration = get_epoch_start(update_epoch) + 8s;
  return scenario;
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
  const auto [verdict, dropped_link_count, claimed_link_count, granted_epochs] =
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

// Terminals claim 13 to 19 links in these seeds, and lose no epoch.
TEST(NoGapTest, AddedShellReplacesEverySatelliteAndCell) {
  const TemporaryDirectory directory;
  const Outcome outcome = expect_no_gap(
      make_update_scenario(),
      NetworkUpdate{
          .first_epoch = update_epoch,
          .shell_file = directory.write_file(
              "shell.toml", "shells = [{ name = 'new', satellites = 484, raan_offset_deg = 5 }]"),
          .retired_nodes = {"satellite:main.*", "cell:porto"}},
      /*claim_count=*/testing::Le(25));
  ASSERT_TRUE(outcome.granted_epochs.contains("cell:porto"));
  for (const auto& [name, epochs] : outcome.granted_epochs) {
    if (name.starts_with("satellite:new")) {
      EXPECT_GE(epochs.first, update_epoch - claim_lead_epochs) << name;
    } else {
      EXPECT_LT(epochs.second, update_epoch + replacement_overlap_epochs + claim_lead_epochs)
          << name;
    }
  }
}

TEST(NoGapTest, RetirementOfACellAndHalfOfTheSatellites) {
  const Outcome outcome = expect_no_gap(
      make_update_scenario(), NetworkUpdate{.first_epoch = update_epoch,
                                            .retired_nodes = {"satellite:main.1*", "cell:porto"}});
  EXPECT_LT(outcome.granted_epochs.at("cell:porto").second, update_epoch + claim_lead_epochs);
}

TEST(NoGapTest, AddedCellsAdmitUsersThatHadNoCoverage) {
  const TemporaryDirectory directory;
  Scenario scenario = make_update_scenario();
  PopulationSpec& station = scenario.populations.emplace_back(scenario.populations.front());
  station.name = "station";
  station.area = {{88, 0}, 5};
  station.arrival_s = {20.5, 21};
  const Outcome outcome = expect_no_gap(
      scenario, NetworkUpdate{.first_epoch = update_epoch,
                              .shell_file = directory.write_file(
                                  "shell.toml", "shells = [{ name = 'new', satellites = 100 }]"),
                              .cell_file = directory.write_file("cells.csv",
                                                                "name,lat,lon\nstation,88,0\n")});
  EXPECT_GE(outcome.granted_epochs.at("cell:station").first, update_epoch);
  EXPECT_THAT(outcome.verdict.report_json, testing::HasSubstr("\"admitted\": 200"));
}

TEST(NoGapTest, MoveOfTheNearestGateways) {
  const TemporaryDirectory directory;
  expect_no_gap(
      make_update_scenario(),
      NetworkUpdate{.first_epoch = update_epoch,
                    .gateway_file = directory.write_file(
                        "gateways.csv", "name,lat,lon\ng0,10,-60\ng1,60,60\ng4,41,-8\n")});
}

TEST(NoGapTest, CheckerCountsNoServiceOutsideALifetime) {
  Scenario scenario = make_fault_scenario();
  scenario.run.warmup = 2s;
  scenario.tunables.protection_grants = false;
  scenario.populations.front().area.radius_km = 20;  // Some users are outside of the cell.
  const Deployment deployment(scenario);
  const RunHistory history = simulate_deployment(deployment, {}).history;
  const auto check_lifetimes = [&](Lifetime cell_lifetime, Lifetime satellite_lifetime) {
    Network network = deployment.network;
    network.cells.front().lifetime = cell_lifetime;
    for (Satellite& satellite : network.satellites) satellite.lifetime = satellite_lifetime;
    return check_history(scenario, network, deployment.world, history, Threading::single_thread);
  };
  EXPECT_EQ(check_lifetimes({}, {}).violation_count, 0);
  for (const Lifetime half : {Lifetime{.first_epoch = 60}, Lifetime{.end_epoch = 60}}) {
    EXPECT_GT(check_lifetimes(half, {}).violation_count, 0);
    EXPECT_THAT(check_lifetimes(half, half).report_json,
                testing::HasSubstr("\"service_availability\": 0.5,"));
  }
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

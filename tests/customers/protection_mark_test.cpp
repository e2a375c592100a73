// The reason `unprotected` follows the position and the lifetimes of access nodes.
#include "customers/current_reason.hpp"
#include "customers/minimum_cluster.hpp"
#include "forecast/cells.hpp"

namespace skylease {
namespace {

/// Two cells and no satellite cover it.
constexpr LatLon site{80, 10};
constexpr Epoch change_epoch = get_epoch(20s);
constexpr Epoch overlap_epochs = 50;

Scenario make_cell_scenario() {
  return make_minimum_deployment(
             "ground_cells = [{ lat_deg = 80, lon_deg = 10 }, { lat_deg = 80.01, lon_deg = 10 }]")
      .scenario;
}

/// Replaces the second cell as `apply` does. Returns the new cell.
GroundCell& resize_cell(Scenario& scenario, Epoch epoch) {
  GroundCell successor = scenario.ground_cells[1];
  successor.radius_km = 20;
  successor.lifetime.first_epoch = epoch;
  successor.revision = scenario.revision = 1;
  scenario.ground_cells[1].lifetime.end_epoch = epoch + overlap_epochs;
  return scenario.ground_cells.emplace_back(successor);
}

struct ProtectionCluster : MinimumCluster {
  explicit ProtectionCluster(Scenario scenario) : MinimumCluster(Deployment(std::move(scenario))) {}

  AdmissionReason get_reason(std::uint32_t user) { return read_current_reason(*this, user); }

  void run_until_epoch(Epoch epoch) { run_for(get_epoch_start(epoch) - cluster.get_time()); }

  NodeAddress get_cell(std::size_t index) const {
    return to_address(deployment.network.get_cell_id(index));
  }

  std::uint32_t request_protection(const LatLon& position) {
    wire::TerminalChange request = make_request();
    request.mutable_requested_terms()->set_require_protection(true);
    const std::uint32_t user = create_terminal(position, {request});
    run_for(2s);
    return user;
  }
};

TEST(ProtectionMark, FailedNodeMarksOnlyTheAcknowledgement) {
  for (const int max_links : {1, 3}) {
    ProtectionCluster cluster(make_cell_scenario());
    cluster.kill_nodes({cluster.get_cell(0)});
    cluster.run_for(1s);
    wire::TerminalChange request = cluster.make_request();
    request.mutable_requested_terms()->set_max_links(max_links);
    const std::uint32_t user = cluster.create_terminal(site, {request});
    cluster.run_for(4s);
    EXPECT_EQ(cluster.find_entry(cluster.get_region(site), user)->reason,
              AdmissionReason::unprotected);
    EXPECT_EQ(cluster.get_reason(user), AdmissionReason::none);
  }
}

TEST(ProtectionMark, AgreesWithAdmissionControlAndIsIndependentOfEarlierReads) {
  ProtectionCluster cluster(make_cell_scenario());
  const Network& network = cluster.deployment.network;
  const ForecastHorizon horizon{cluster.deployment.scenario.run.duration};
  forecast::ProtectionCache cache(network, horizon);
  std::set<bool> results;
  for (double lat_deg = 0; lat_deg < 14; ++lat_deg) {
    const LatLon position{lat_deg, 70};
    const bool is_admitted =
        cluster.get_terminal(cluster.request_protection(position)).state() == "admitted";
    const Epoch epoch = get_epoch(cluster.cluster.get_time());
    EXPECT_EQ(forecast::is_protected(network, horizon, position, epoch), is_admitted) << lat_deg;
    EXPECT_EQ(cache.is_protected(position, epoch), is_admitted) << lat_deg;
    results.insert(is_admitted);
  }
  EXPECT_EQ(results.size(), 2);
}

TEST(ProtectionMark, FollowsAMoveThatPrecedesTheDecision) {
  constexpr LatLon equator{0, 70};
  constexpr LatLon edge{12.6, 70};
  ProtectionCluster cluster(make_cell_scenario());
  const std::vector<NodeAddress> replicas = cluster.list_replicas(cluster.get_region(edge));
  for (Duration delay = 0ms; delay < 300ms; delay += 20ms) {
    for (const NodeAddress node : replicas)
      cluster.cluster.execute_command({FaultCommand::Operation::pause, node});
    const std::uint32_t user = cluster.create_terminal(equator, {cluster.make_request()});
    cluster.run_for(delay);
    cluster.change_terminal(user, {cluster.make_move(edge)});
    cluster.run_for(300ms - delay);
    for (const NodeAddress node : replicas)
      cluster.cluster.execute_command({FaultCommand::Operation::resume, node});
    cluster.run_for(4s);
    EXPECT_EQ(cluster.get_reason(user), AdmissionReason::unprotected) << delay / 1ms;
  }
}

TEST(ProtectionMark, BestEffortGetsNoMarkFromAMove) {
  ProtectionCluster cluster(make_cell_scenario());
  const std::uint32_t user = cluster.admit_terminal({0, 70});
  cluster.change_terminal(user, {cluster.make_move({12.6, 70}), cluster.make_request(0)});
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_terminal(user).terms().min_rate_bps(), 0);
  EXPECT_EQ(cluster.get_reason(user), AdmissionReason::none);
}

TEST(ProtectionMark, AddedSatellitesProtectOnceTheyServe) {
  constexpr LatLon town{0, 70};
  Scenario scenario = make_cell_scenario();
  std::vector<Satellite> satellites;
  for (const bool is_added : {false, true}) {
    for (std::size_t index = 0; index < scenario.satellites.size(); ++index) {
      if ((index % 3 > 0) != is_added) continue;
      Satellite& satellite = satellites.emplace_back(scenario.satellites[index]);
      if (is_added) satellite.lifetime.first_epoch = change_epoch;
    }
  }
  scenario.satellites = satellites;
  ProtectionCluster cluster(scenario);
  const std::uint32_t user = cluster.admit_terminal(town);
  cluster.run_for(get_epoch_start(change_epoch) - 1ms - cluster.cluster.get_time());
  ASSERT_EQ(cluster.get_reason(user), AdmissionReason::unprotected);
  // The leader begins the epoch at this offset.
  cluster.run_for(1ms + planning_offset);
  EXPECT_EQ(cluster.get_terminal(cluster.request_protection(town)).state(), "admitted");
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_reason(user), AdmissionReason::none);
}

TEST(ProtectionMark, FollowsAnUpdateOfOrbits) {
  constexpr Epoch update_epoch = get_epoch(60s);
  Scenario scenario = make_cell_scenario();
  for (Satellite& satellite : scenario.satellites) {
    CircularOrbit low_orbit = std::get<CircularOrbit>(satellite.orbit);
    low_orbit.altitude_km = 740;
    satellite.updates = {{update_epoch, satellite.orbit}};
    satellite.orbit = low_orbit;
  }
  ProtectionCluster cluster(scenario);
  const std::uint32_t user = cluster.admit_terminal({9.5, 70});
  ASSERT_EQ(cluster.get_reason(user), AdmissionReason::unprotected);
  cluster.run_until_epoch(update_epoch + 40);
  EXPECT_EQ(cluster.get_reason(user), AdmissionReason::none);
}

TEST(ProtectionMark, FollowsARetirementWithoutALeader) {
  Scenario scenario = make_cell_scenario();
  scenario.ground_cells[1].lifetime.end_epoch = change_epoch + forecast::cell_horizon_epochs;
  ProtectionCluster cluster(scenario);
  const std::uint32_t user = cluster.admit_terminal(site);
  cluster.run_until_epoch(change_epoch - 1);
  ASSERT_EQ(cluster.get_reason(user), AdmissionReason::none);
  cluster.kill_nodes(cluster.list_replicas(cluster.get_region(site)));
  cluster.run_until_epoch(change_epoch + 1);
  EXPECT_EQ(cluster.get_reason(user), AdmissionReason::unprotected);
}

TEST(ProtectionMark, ClearsWhenALaterCellServes) {
  for (const std::size_t index : {0, 1}) {
    Scenario scenario = make_cell_scenario();
    scenario.ground_cells[index].lifetime.end_epoch = change_epoch;
    GroundCell& late_cell = scenario.ground_cells.emplace_back(scenario.ground_cells[index]);
    late_cell.name = "late";
    late_cell.lifetime = {.first_epoch = change_epoch + 100};
    ProtectionCluster cluster(scenario);
    const std::uint32_t user = cluster.admit_terminal(site);
    ASSERT_EQ(cluster.get_reason(user), AdmissionReason::unprotected);
    cluster.run_until_epoch(change_epoch + 150);
    EXPECT_EQ(cluster.get_reason(user), AdmissionReason::none) << index;
  }
}

TEST(ProtectionMark, DistantResizeHidesNoRetirement) {
  Scenario scenario = make_cell_scenario();
  resize_cell(scenario, 2 * forecast::cell_horizon_epochs);
  scenario.ground_cells[0].lifetime.end_epoch = change_epoch + forecast::cell_horizon_epochs;
  ProtectionCluster cluster(scenario);
  const std::uint32_t user = cluster.admit_terminal(site);
  ASSERT_EQ(cluster.get_reason(user), AdmissionReason::none);
  cluster.run_until_epoch(change_epoch + 40);
  EXPECT_EQ(cluster.get_reason(user), AdmissionReason::unprotected);
}

TEST(ProtectionMark, FollowsTheRetirementOfASuccessor) {
  Scenario scenario = make_cell_scenario();
  resize_cell(scenario, get_epoch(1h)).lifetime.end_epoch =
      change_epoch + forecast::cell_horizon_epochs;
  ProtectionCluster cluster(scenario);
  const std::uint32_t user = cluster.admit_terminal(site);
  EXPECT_EQ(cluster.get_reason(user), AdmissionReason::none);
  cluster.run_until_epoch(change_epoch + 40);
  EXPECT_EQ(cluster.get_reason(user), AdmissionReason::unprotected);
}

TEST(ProtectionMark, ResizedCellProtectsWithoutInterruption) {
  Scenario scenario = make_cell_scenario();
  resize_cell(scenario, change_epoch);
  ProtectionCluster cluster(scenario);
  std::vector<std::uint32_t> users;
  while (cluster.cluster.get_time() < get_epoch_start(change_epoch + 2 * overlap_epochs)) {
    users.push_back(cluster.request_protection(site));
    for (const std::uint32_t user : users) {
      ASSERT_EQ(cluster.get_terminal(user).state(), "admitted") << cluster.cluster.get_time() / 1s;
      ASSERT_EQ(cluster.get_reason(user), AdmissionReason::none);
    }
  }
}

TEST(ProtectionMark, CellAndItsSuccessorCountAsOneNode) {
  Scenario scenario = make_cell_scenario();
  scenario.ground_cells[0].position = to_position({81, 10});
  resize_cell(scenario, change_epoch);
  ProtectionCluster cluster(scenario);
  const std::uint32_t user = cluster.admit_terminal(site);
  for (const Epoch epoch : {change_epoch - 30, change_epoch + 25, change_epoch + 100}) {
    cluster.run_until_epoch(epoch);
    EXPECT_EQ(cluster.get_reason(cluster.request_protection(site)), AdmissionReason::no_protection);
    EXPECT_EQ(cluster.get_reason(user), AdmissionReason::unprotected);
  }
}

TEST(ProtectionMark, MovedCellCountsOnlyWhereItCoversAtBothPositions) {
  Scenario scenario = make_cell_scenario();
  resize_cell(scenario, get_epoch(1h)).position = to_position({80.25, 10});
  ProtectionCluster cluster(scenario);
  EXPECT_EQ(cluster.get_reason(cluster.request_protection(site)), AdmissionReason::no_protection);
  EXPECT_EQ(cluster.get_terminal(cluster.request_protection({80.1, 10})).state(), "admitted");
}

}  // namespace
}  // namespace skylease

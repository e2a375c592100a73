#include <gtest/gtest.h>

#include <set>

#include "history/history_reader.hpp"
#include "simulator/simulator.hpp"
#include "support/fault_scenario.hpp"
#include "topology/beams.hpp"

namespace skylease::controller {
namespace {

std::set<AccessNodeId> find_passing_satellites(const Network& network, Time start, Time end) {
  std::set<AccessNodeId> satellites;
  for (std::uint32_t index = 0; index < network.get_satellite_count(); ++index) {
    for (Time time = start; time < end; time += 1s) {
      const auto frame = compute_satellite_frame(network, to_id<AccessNodeId>(index), time).value();
      if (is_above_mask(frame, network.regions[0].centre))
        satellites.insert(to_id<AccessNodeId>(index));
    }
  }
  return satellites;
}

/// Simulates the start of a long run, and expects that the satellites of the 15 minutes after `end`
/// accept a term between `start` and `end`.
void expect_fences_between(Time start, Time end, std::string_view faults = "") {
  Scenario scenario = make_fault_scenario(faults);
  scenario.run.duration = end + 15min;
  Deployment deployment(scenario);
  deployment.scenario.run.duration = end;
  std::set<AccessNodeId> fenced_nodes;
  for (const RecordFile& file : simulate_deployment(deployment, {}).history.files) {
    HistoryReader(file).visit_rows<PlanRecord>([&](const PlanRecord& plan) {
      if (plan.result == PlanResult::accepted && plan.time >= start)
        fenced_nodes.insert(plan.access_node);
    });
  }
  const auto satellites = find_passing_satellites(deployment.network, end, end + 15min);
  EXPECT_FALSE(satellites.empty());
  for (const AccessNodeId satellite : satellites) {
    EXPECT_TRUE(fenced_nodes.contains(satellite)) << to_index(satellite);
  }
}

TEST(AdvanceFencerTest, SatellitesOfTheNext15MinutesHaveATermWithin5Seconds) {
  expect_fences_between(Time::min(), 5s);
}

TEST(AdvanceFencerTest, RestartedSatellitesGetTheTermAgain) {
  expect_fences_between(
      7s, 110s, "faults = [{ at_s = 6, action = 'kill', target = 'satellite:*', duration_s = 1 }]");
}

TEST(AdvanceFencerTest, EmptyCellsWithinTheTravelMarginGetATerm) {
  Scenario scenario = make_fault_scenario();
  scenario.ground_cells.push_back({"near", to_position({41.15, -6})});
  scenario.ground_cells.push_back({"far", to_position({41.15, 30})});
  const Deployment deployment(scenario);
  std::set<std::string> fenced_names;
  for (const RecordFile& file : simulate_deployment(deployment, {}).history.files) {
    HistoryReader(file).visit_rows<PlanRecord>([&](const PlanRecord& plan) {
      if (plan.result == PlanResult::accepted)
        fenced_names.emplace(deployment.network.get_access_node_name(plan.access_node));
    });
  }
  EXPECT_TRUE(fenced_names.contains("near"));
  EXPECT_FALSE(fenced_names.contains("far"));
}

TEST(AdvanceFencerTest, UnansweredFencesBackOff) {
  Deployment deployment(make_fault_scenario());
  deployment.scenario.run.duration = 50s;
  std::map<Time, double> fence_counts;
  SimulationOptions options;
  options.inspect_cluster = [&](const simulator::VirtualCluster& cluster) {
    double& count = fence_counts[cluster.get_time()] = 0;
    for (const ControllerId id : deployment.network.regions[0].replicas) {
      count += cluster.find_process(to_address(id))
                   ->get_node()
                   ->get_metrics()
                   .at("advance_fences_total");
    }
  };
  simulate_deployment(deployment, options);
  EXPECT_GT(fence_counts.at(50s), fence_counts.at(10s));
  EXPECT_LT(fence_counts.at(50s), 2 * fence_counts.at(10s));
}

}  // namespace
}  // namespace skylease::controller

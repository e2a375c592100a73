#pragma once

#include <functional>
#include <string>
#include <vector>

#include "deployment/deployment.hpp"
#include "history/output_directory.hpp"
#include "history/run_history.hpp"
#include "simulator/virtual_cluster.hpp"

namespace skylease {

struct SimulationOptions {
  std::string policy = NodeOptions{}.policy;
  int thread_count = 1;  ///< 0 uses all cores. The history does not depend on it.
  /// Where record files go. If null, the history stays in memory.
  const OutputDirectory* output_directory = nullptr;
  /// If set, called at every whole virtual second and at the end, while no node runs.
  std::function<void(simulator::VirtualCluster&)> inspect_cluster;
  /// Whether computation takes virtual time. A `slow_cpu` fault implies it.
  bool charges_work = false;
  simulator::ProcessingModel get_processing_time;
  simulator::StallModel get_run_time;
  /// The roles that share CPUs. Any entry implies `charges_work`.
  std::vector<simulator::CpuGroupSpec> cpu_groups;
  Duration added_radio_delay{};  ///< One way, as between the machines of a cluster.
  /// If set, returns the context that a starting node gets in place of the simulator's.
  std::function<NodeContext&(NodeAddress, NodeContext&)> wrap_context;
};

struct SimulationResult {
  RunHistory history;
  /// Those of the history's `invalid_reasons` that are exceptions in a node, not missed faults.
  std::vector<std::string> node_failures;
};

/// Runs all nodes and faults of `deployment` in virtual time.
SimulationResult simulate_deployment(const Deployment& deployment,
                                     const SimulationOptions& options);

}  // namespace skylease

#include "checker/ground_truth/controller_paths.hpp"

#include "history/history_reader.hpp"

namespace skylease::checker {
namespace {

/// Returns the times from each plan of `region` that `node` accepted until the node's next kill.
TimeSet find_term_times(const RunHistory& history, const Connectivity& connectivity,
                        RegionId region, NodeAddress node) {
  const TimeSet kills = connectivity.get_fault_times(node, "kill");
  TimeSet times;
  for (const RecordFile& file : history.files) {
    if (file.node != node) continue;
    HistoryReader(file).visit_rows<PlanRecord>([&](const PlanRecord& plan) {
      if (plan.region != region || plan.result != PlanResult::accepted) return;
      const std::optional<TimeSpan> kill = kills.find_next_span(plan.time);
      times.add_span({plan.time, kill ? kill->start : history.summary.end});
    });
  }
  return times;
}

}  // namespace

ControllerPaths find_controller_paths(const Network& network, const RunHistory& history,
                                      const Connectivity& connectivity, RegionId region,
                                      const QuorumHistory& quorum) {
  TimeSet quorum_times;
  for (const TimeSet& times : quorum.eligible_times) quorum_times |= times;
  ControllerPaths paths{.quorum_epochs = get_contained_epochs(quorum_times)};
  const bool has_partial_cut = std::ranges::any_of(
      history.summary.faults, [](const FaultRecord& fault) { return !fault.peers.empty(); });
  if (!has_partial_cut) return paths;
  for (std::uint32_t index = 0; index < network.get_access_node_count(); ++index) {
    const NodeAddress node{Role::access_node, index};
    const TimeSet times =
        find_isolated_times(connectivity, network.get_region(region), quorum, node);
    Isolation& isolation = paths.isolations.emplace_back();
    if (times.is_empty()) continue;
    TimeSet replica_times;
    for (const ControllerId replica : network.get_region(region).replicas)
      replica_times |= connectivity.get_relay_times(node, to_address(replica));
    isolation = {
        get_overlapped_epochs(times),
        get_overlapped_epochs(times - find_term_times(history, connectivity, region, node)),
        get_overlapped_epochs(times - replica_times)};
  }
  return paths;
}

}  // namespace skylease::checker

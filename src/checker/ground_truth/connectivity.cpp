#include "checker/ground_truth/connectivity.hpp"

namespace skylease::checker {
namespace {

/// A vote and the first commit are two syncs in a row, which then take the whole 2 s.
constexpr Duration failed_sync_duration = 1s;

bool is_disk_failure(const FaultRecord& fault) {
  return fault.action == "full_disk" || fault.sync_duration >= failed_sync_duration;
}

}  // namespace

Connectivity::Connectivity(const Network& network, const RunSummary& summary)
    : network_(network), run_{Time(0), summary.end} {
  for (const FaultRecord& fault : summary.faults) {
    if (fault.node) faults_[*fault.node].push_back(&fault);
  }
}

void Connectivity::replace_faults(NodeAddress node, std::vector<FaultRecord> faults) {
  faults_.erase(node);
  for (FaultRecord& fault : faults)
    faults_[node].push_back(&replacements_.emplace_back(std::move(fault)));
}

std::span<const FaultRecord* const> Connectivity::get_faults(NodeAddress node) const {
  const auto entry = faults_.find(node);
  if (entry == faults_.end()) return {};
  return entry->second;
}

TimeSet Connectivity::get_fault_times(NodeAddress node, std::string_view action) const {
  TimeSet times;
  for (const FaultRecord* fault : get_faults(node)) {
    if (fault->action == action) times.add_span(run_.clip_to({fault->start, fault->end}));
  }
  return times;
}

TimeSet Connectivity::get_running_times(NodeAddress node) const {
  TimeSpan in_use = run_;
  if (node.role == Role::gateway)
    in_use.start = get_epoch_start(network_.gateways[node.index].first_epoch);
  return TimeSet(in_use) - get_fault_times(node, "kill") - get_fault_times(node, "pause");
}

TimeSet Connectivity::get_cut_times(NodeAddress node, NodeAddress peer) const {
  TimeSet times = get_fault_times(node, "hold");
  for (const FaultRecord* fault : get_faults(node)) {
    if (fault->action != "cut") continue;
    if (fault->peers.empty() || std::ranges::count(fault->peers, peer) > 0) {
      times.add_span({fault->start, fault->end});
    }
  }
  return times;
}

TimeSet Connectivity::get_connected_times(NodeAddress first, NodeAddress second) const {
  if (first == second) return get_running_times(first);
  return (get_running_times(first) & get_running_times(second)) - get_cut_times(first, second) -
         get_cut_times(second, first);
}

TimeSet Connectivity::get_gateway_reach_times(NodeAddress node) const {
  const TimeSet running = get_running_times(node);
  TimeSet times;
  for (std::uint32_t index = 0; index < network_.gateways.size() && times != running; ++index) {
    times |= get_connected_times(node, {Role::gateway, index});
  }
  return times;
}

TimeSet Connectivity::get_relay_times(NodeAddress access_node, NodeAddress controller) const {
  const TimeSet uncut = get_connected_times(access_node, controller);
  TimeSet times;
  for (std::uint32_t index = 0; index < network_.gateways.size() && times != uncut; ++index) {
    const NodeAddress gateway{Role::gateway, index};
    times |= uncut & get_connected_times(access_node, gateway) &
             get_connected_times(controller, gateway);
  }
  return times;
}

TimeSet Connectivity::get_disk_failure_times(NodeAddress node) const {
  TimeSet times;
  for (const FaultRecord* fault : get_faults(node)) {
    if (!is_disk_failure(*fault)) continue;
    // A sync that starts just before the fault ends is still slow.
    times.add_span(
        run_.clip_to({fault->start, std::min(fault->end, run_.end) + fault->sync_duration}));
  }
  return times;
}

bool is_failure(const FaultRecord& fault) {
  return fault.action == "kill" || fault.action == "pause" || fault.action == "cut" ||
         fault.action == "hold" || is_disk_failure(fault);
}

}  // namespace skylease::checker

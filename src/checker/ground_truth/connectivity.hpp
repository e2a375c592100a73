#pragma once

#include <deque>
#include <map>
#include <span>
#include <string_view>
#include <vector>

#include "checker/containers/interval_set.hpp"
#include "history/run_summary.hpp"
#include "topology/network.hpp"

namespace skylease::checker {

/// Which nodes run and can exchange relay messages, from the fault rows alone. All results are
/// subsets of [0, summary.end).
class Connectivity {
 public:
  /// The arguments must outlive this object.
  Connectivity(const Network& network, const RunSummary& summary);

  void replace_faults(NodeAddress node, std::vector<FaultRecord> faults);
  std::span<const FaultRecord* const> get_faults(NodeAddress node) const;
  TimeSet get_fault_times(NodeAddress node, std::string_view action) const;
  /// Returns when `node` is neither dead nor paused.
  TimeSet get_running_times(NodeAddress node) const;
  /// Returns when both nodes run and no cut or hold affects either direction between them.
  TimeSet get_connected_times(NodeAddress first, NodeAddress second) const;
  /// Returns when `node` is connected to at least one gateway.
  TimeSet get_gateway_reach_times(NodeAddress node) const;
  /// Returns when one gateway connects `access_node` and `controller`, and no cut separates them.
  TimeSet get_relay_times(NodeAddress access_node, NodeAddress controller) const;
  /// Returns when the disk of `node` is full, or too slow for an election within the deadline.
  TimeSet get_disk_failure_times(NodeAddress node) const;

 private:
  TimeSet get_cut_times(NodeAddress node, NodeAddress peer) const;

  const Network& network_;
  TimeSpan run_;
  std::map<NodeAddress, std::vector<const FaultRecord*>> faults_;
  std::deque<FaultRecord> replacements_;
};

/// Whether `fault` stops its node or takes it out of the network, at least in part.
bool is_failure(const FaultRecord& fault);

}  // namespace skylease::checker

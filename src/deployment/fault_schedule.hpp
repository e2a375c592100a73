// Turns a scenario's [[faults]] and [[relay]] entries into primitive commands for a runtime.
#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "deployment/cluster_observer.hpp"
#include "deployment/deployment.hpp"
#include "deployment/fault_command.hpp"
#include "deployment/selectors.hpp"
#include "history/run_summary.hpp"

namespace skylease {

class FaultSchedule {
 public:
  /// `deployment` and `observer` must outlive the schedule. Construction does not use `observer`.
  FaultSchedule(const Deployment& deployment, ClusterObserver& observer);
  FaultSchedule(const FaultSchedule&) = delete;
  FaultSchedule& operator=(const FaultSchedule&) = delete;

  /// Returns a node's current conditions. Every node needs them at its first start.
  wire::NodeConditions get_conditions(NodeAddress node) const;

  /// Returns the true time of the next step, or `infinite_time` after the last.
  Time get_next_time() const { return steps_.empty() ? infinite_time : steps_.begin()->first; }
  /// Performs one step at `now`, which is at least `get_next_time()`. The runtime executes the
  /// commands in order before the next call. They name only members of `Deployment::nodes`.
  std::vector<FaultCommand> take_commands(Time now);
  /// Adds a fault that starts at `now`; the times in `spec` are relative to `now`. Returns its
  /// targets. If there are none, it has no effect and the run stays valid.
  NodeSet inject_fault(FaultSpec spec, Time now);
  /// The same on `targets`, instead of the nodes that `spec` selects.
  NodeSet inject_fault(FaultSpec spec, const NodeSet& targets, Time now);
  /// Schedules a fault like those of the scenario; the times in `spec` are relative to `now`.
  void add_fault(FaultSpec spec, Time now);
  /// From now on, injected and added faults have effects only on the nodes of this host.
  void restrict_injected_faults(std::size_t host_index) { injection_host_index_ = host_index; }
  /// Ends the effects on `nodes` whose action `matches`. Returns the nodes that had one.
  NodeSet end_faults(const NodeSet& nodes, const std::function<bool(FaultAction)>& matches,
                     Time now);

  /// Returns the nodes that `spec` selects in the current state, with users located at `time`.
  NodeSet resolve_targets(const FaultSpec& spec, Time time);
  /// Returns a superset of what `resolve_targets` can return at `time`.
  NodeSet find_candidates(const FaultSpec& spec, Time time) {
    return resolver_.find_candidates(spec.target, time);
  }
  /// Returns the names of the actions in effect on `node`.
  std::vector<std::string> list_actions(NodeAddress node) const;

  /// Returns the rows of the `faults` table so far.
  /// Records that the first kill of `node` with an empty disk from `start` on has kept the disk.
  void retract_disk_erasure(NodeAddress node, Time start);
  const std::vector<FaultRecord>& get_records() const { return records_; }
  /// Describes each fault that missed its target. One of these makes the run invalid.
  /// The first host reports all of them. Another host reports those that could have affected its
  /// nodes, because a partitioned host observes nothing while the others apply the fault.
  std::vector<std::string> list_missed_faults(std::size_t host_index = 0) const;

 private:
  struct Fault {
    FaultSpec spec;
    std::size_t index = 0;
    NodeSet candidates;  ///< The nodes that can become targets.
    wire::NodeFilter peer_filter;
    std::vector<NodeAddress> recorded_peers;
    std::optional<std::size_t> host_index;  ///< If present, other hosts' targets are unaffected.
  };

  /// One fault in effect on one node.
  struct Effect {
    const Fault* fault = nullptr;
    std::size_t record_index = 0;
    Time scheduled_end{};
  };

  NodeSet resolve_selectors(const FaultSpec& spec, const SelectorList& selectors, Time time);
  void schedule_fault(Fault& fault);
  void schedule_relay_entry(std::size_t index);
  void start_relay_entry(std::size_t index, Time time);
  void copy_disks(const Fault& fault);
  NodeSet repeat_requests(const FaultSpec& spec);
  Fault& append_fault(FaultSpec spec, Time now);
  NodeSet start_fault(Fault& fault, const NodeSet& targets);
  bool resolve_peers(Fault& fault, const NodeSet& targets);
  void add_miss(const std::string& description, const NodeSet& candidates);
  void report_miss(const Fault& fault, std::string_view key, const SelectorList& selectors);
  void begin_effect(const Fault& fault, NodeAddress node, Time scheduled_end);
  void end_effect(const Fault& fault, NodeAddress node);
  void end_kill(const Fault& fault, NodeAddress node);
  void add_record(const Fault& fault, NodeAddress node);
  void add_command(FaultCommand command);
  void send_control(NodeAddress node, wire::NodeControl control);
  wire::NodeControl make_conditions_control(NodeAddress node) const;
  bool has_effect(NodeAddress node, FaultAction action) const;
  bool is_live(NodeAddress node) const;

  const Deployment& deployment_;
  SelectorResolver resolver_;
  std::deque<Fault> faults_;  ///< The scenario's, then the injected ones.
  /// By index in the scenario, once the entry's selectors are resolved.
  std::map<std::size_t, wire::RelayCondition> relay_conditions_;
  /// Steps of equal time run in order of insertion. Faults that start together therefore all
  /// resolve their selectors before any of them takes effect.
  std::multimap<Time, std::function<void()>> steps_;
  std::multimap<NodeAddress, Effect> effects_;
  Time now_{};
  std::optional<std::size_t> injection_host_index_;
  std::vector<FaultCommand> commands_;
  std::vector<FaultRecord> records_;
  /// Descriptions, by the index of the host that reports them.
  std::map<std::size_t, std::vector<std::string>> missed_faults_;
};

}  // namespace skylease

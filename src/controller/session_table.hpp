// A leader's sessions with the access nodes that its region needs.
#pragma once

#include <map>
#include <vector>

#include "controller/node_session.hpp"
#include "controller/reachability_monitor.hpp"

namespace skylease::controller {

class SessionTable {
 public:
  SessionTable(Environment& environment, scheduler::Planner& planner);

  /// Returns the session with `node`, which is opened if there is none, and keeps it from idling.
  NodeSession& open_session(AccessNodeId node);
  NodeSession* find_session(AccessNodeId node);

  /// Opens the sessions that the planner needs, and closes idle ones.
  void begin_epoch(Epoch epoch);
  /// Opens sessions with the access nodes that the planner has come to need within the epoch.
  void open_new_sessions();
  /// Applies timeouts. Until `connect_deadline`, it also gives read-back leases to the planner.
  void update_sessions(Time connect_deadline);
  void enqueue_changes(scheduler::PassNumber pass, Epoch plan_epoch);
  void duplicate_next_plans();
  void send_plans(scheduler::PassNumber pass, Epoch plan_epoch, bool periodic);

  /// A follower has heard that an access node lacks a leader. Hands over to it if that would help.
  void handle_unserved_node(const wire::UnservedNode& notice, std::size_t follower_index);
  /// A leader that was stalled cannot tell an unreachable access node from its own silence.
  void handle_stall() { reachability_.forget_observations(); }

  /// True while no access node is responsive, or the leases of more are expected.
  bool is_settling() const { return settling_since_.has_value(); }
  bool has_responsive_node() const { return responsive_count_ > 0; }

 private:
  struct Entry {
    NodeSession session;
    Epoch needed_epoch = 0;
    bool is_active = false;  ///< It is in `active_entries_`. All others are responsive.
  };

  /// Makes `update_sessions` visit `entry` at its next call.
  NodeSession& activate_session(Entry& entry);
  bool is_handover_harmful(Time now) const;

  Environment& environment_;
  scheduler::Planner& planner_;
  Time start_time_;
  Epoch epoch_ = 0;
  ReachabilityMonitor reachability_;
  std::map<AccessNodeId, Entry> sessions_;
  /// A tick visits only these, because reading every session took a twelfth of a leader's time.
  std::vector<Entry*> active_entries_;
  Time next_timeout_ = infinite_time;  ///< Of the other sessions, or earlier.
  std::uint64_t session_counter_ = 0;
  std::size_t needed_count_ = 0;  ///< Of the planner's needed nodes, when they were last opened.
  std::size_t responsive_count_ = 0;
  /// When the first access node became responsive.
  std::optional<Time> settling_since_;
};

}  // namespace skylease::controller

#pragma once

#include <optional>

#include "core/node.hpp"
#include "protocol/messages.pb.h"
#include "topology/network.hpp"

namespace skylease::terminal_host {

/// Decides whether one instance of a terminal host serves, and tells the access nodes when it does.
/// An instance stops only for an assignment that has started, because a committed one may never.
class AssignmentTracker {
 public:
  AssignmentTracker(const Network& network, NodeAddress address, NodeContext& context)
      : network_(network), address_(address), context_(context) {}

  /// Returns the highest assignment that this instance knows to have served.
  Assignment get_started_assignment() const { return started_assignment_; }
  void observe_started_assignment(Assignment assignment) {
    started_assignment_ = std::max(started_assignment_, assignment);
  }
  void observe_committed_assignment(Assignment assignment) {
    committed_assignment_ = std::max(committed_assignment_, assignment);
  }
  /// Returns nothing if this instance should be a standby.
  std::optional<Assignment> find_due_assignment() const;

  /// Returns nothing while the radios are off.
  std::optional<Assignment> get_served_assignment() const { return served_assignment_; }
  void start_serving(Assignment assignment);
  void stop_serving();
  /// Records whether the instance serves. Each history file needs that.
  void record_state() const;

  /// Returns whether the terminals should handle `payload`, a message of the access node `source`.
  bool filter_message(NodeAddress source, std::string_view payload);
  void handle_timer();
  Time get_next_timer() const { return remaining_round_count_ > 0 ? next_round_ : infinite_time; }

 private:
  bool has_standbys() const { return network_.has_standbys(get_host_id(address_)); }
  void send_notice(NodeAddress access_node) const;

  const Network& network_;
  NodeAddress address_;
  NodeContext& context_;
  Assignment started_assignment_ = 0;
  Assignment committed_assignment_ = 0;
  std::optional<Assignment> served_assignment_;
  int remaining_round_count_ = 0;  ///< Of notices to all access nodes.
  Time next_round_{};
};

}  // namespace skylease::terminal_host

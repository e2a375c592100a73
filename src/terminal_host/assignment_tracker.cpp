#include "terminal_host/assignment_tracker.hpp"

#include <spdlog/spdlog.h>

namespace skylease::terminal_host {
namespace {

/// An access node that misses all of them asks within a second, or learns from a claim.
constexpr int notice_round_count = 3;
constexpr Duration notice_round_interval = 20ms;

}  // namespace

std::optional<Assignment> AssignmentTracker::find_due_assignment() const {
  for (const Assignment assignment : {committed_assignment_, started_assignment_}) {
    if (assignment >= started_assignment_ &&
        get_assigned_index(assignment) == get_instance_index(address_))
      return assignment;
  }
  return std::nullopt;
}

void AssignmentTracker::start_serving(Assignment assignment) {
  served_assignment_ = started_assignment_ = assignment;
  record_state();
  if (assignment == 0) return;
  spdlog::info("serving under assignment {}", assignment);
  remaining_round_count_ = notice_round_count;
  next_round_ = context_.get_time();
}

void AssignmentTracker::stop_serving() {
  spdlog::info("assignment {} is superseded", served_assignment_.value());
  served_assignment_.reset();
  record_state();
  remaining_round_count_ = 0;
}

void AssignmentTracker::record_state() const {
  if (!has_standbys()) return;
  context_.get_history().add_assignment({context_.get_record_time(),
                                         served_assignment_.value_or(started_assignment_),
                                         served_assignment_.has_value()});
}

bool AssignmentTracker::filter_message(NodeAddress source, std::string_view payload) {
  wire::MessageOutline message;
  if (!has_standbys() || source.role != Role::access_node ||
      !message.ParseFromArray(payload.data(), static_cast<int>(payload.size())) ||
      get_assigned_index(message.assignment()) >=
          network_.get_instance_count(get_host_id(address_))) {
    return served_assignment_.has_value();
  }
  if (message.has_time_request()) return true;
  observe_started_assignment(message.assignment());
  if (message.assignment() < served_assignment_) send_notice(source);
  return message.assignment() == served_assignment_ && !message.has_assignment_notice();
}

void AssignmentTracker::handle_timer() {
  if (context_.get_time() < get_next_timer()) return;
  --remaining_round_count_;
  for (NodeAddress node{Role::access_node, 0}; network_.contains_node(node); ++node.index)
    send_notice(node);
  next_round_ = context_.get_time() + notice_round_interval;
}

void AssignmentTracker::send_notice(NodeAddress access_node) const {
  wire::Message message;
  message.mutable_assignment_notice();
  message.set_assignment(served_assignment_.value());
  context_.send_message({address_, access_node}, message.SerializeAsString());
}

}  // namespace skylease::terminal_host

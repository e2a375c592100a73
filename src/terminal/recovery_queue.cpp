#include "terminal/recovery_queue.hpp"

#include <algorithm>
#include <utility>

#include "core/timing.hpp"
#include "terminal/assessment.hpp"

namespace skylease::terminal {

void RecoveryQueue::add_users(NodeState& node) {
  node.silence_time = clock_.get_time();
  for (const UserId user : node.users) defer_recovery(user, Deferral::tentative);
  terminals_.visit_terminals(node.users_with_units,
                             [&](Terminal& terminal) { try_recovery(terminal); });
}

void RecoveryQueue::recover_grants_of_silence(AccessNodeId node_id) {
  const NodeState& node = nodes_.get_node(node_id);
  terminals_.visit_terminals(node.users_with_units, [&](Terminal& terminal) {
    const auto link = std::ranges::find(terminal.links, node_id, &Link::node);
    if (link == terminal.links.end() || !link->held ||
        link->received < std::max(node.silence_time, terminal.recovery_time)) {
      return;
    }
    defer_recovery(terminal.user, Deferral::definite);
    try_recovery(terminal);
  });
}

/// A recovery needs a node that runs, so few terminals search if they know of none.
bool RecoveryQueue::may_find_other_node(const Terminal& terminal) {
  const int reserved_count = terminal.admission.terms.min_rate_bps > 0
                                 ? 0
                                 : congestion_.get_limits().reserved_loss_report_count;
  // If a node has just returned from a silence, the terminal's own nodes are about to.
  const auto is_alternative = [&](AccessNodeId node_id) {
    const NodeState& node = nodes_.get_node(node_id);
    return node.is_announcing() && node.return_time < clock_.get_time() - 2 * epoch_duration &&
           radio_.has_signal(terminal.user, node_id, clock_.get_current_epoch());
  };
  return std::ranges::any_of(radio_.find_candidate_nodes(terminal.user), is_alternative) ||
         loss_reports_.take_tokens(clock_.get_time(), 1, reserved_count);
}

void RecoveryQueue::try_recovery(Terminal& terminal) {
  const auto needs_recovery = [&](const Link& link) {
    return link.held && is_unrecovered(terminal, link);
  };
  if (!terminal.is_active() || (get_deferral(terminal.user) == Deferral::tentative &&
                                std::ranges::none_of(terminal.links, needs_recovery))) {
    return clear_deferral(terminal.user);
  }
  if (!has_announcing_link(terminal)) {
    if (!may_find_other_node(terminal)) return;
    report_silent_links(terminal);
  }
  start_recovery(terminal);
  // The leader need not learn of a link that returned while the recovery waited.
  const auto is_still_lost = [&](const LostNode& lost) {
    return !nodes_.get_node(lost.node).is_announcing() ||
           !radio_.has_signal(terminal.user, lost.node, clock_.get_current_epoch());
  };
  if (std::ranges::any_of(terminal.lost_nodes, is_still_lost)) {
    terminal.mark_changed(Priority::urgent);
  }
  reviews_.request_review(terminal.user, Priority::urgent);
}

void RecoveryQueue::start_recoveries() {
  const std::int64_t terminal_count = std::ssize(deferrals_);
  const Duration elapsed = clock_.get_time() - std::min(last_sweep_time_, clock_.get_time());
  const std::int64_t due_count = elapsed * terminal_count / recovery_sweep_duration;
  for (std::int64_t count = 0; count < terminal_count && deferral_count_ > 0; ++count) {
    if (deferrals_[cursor_] != Deferral::none) {
      if (count >= due_count && !early_recoveries_.take_tokens(clock_.get_time(), 1)) break;
      try_recovery(terminals_.get_terminal(terminals_.get_users().get_user(cursor_)));
    }
    if (++cursor_ == deferrals_.size()) cursor_ = 0;
  }
  last_sweep_time_ = deferral_count_ > 0 ? clock_.get_time() : infinite_time;
}

void RecoveryQueue::defer_recovery(UserId user, Deferral deferral) {
  Deferral& current = deferrals_[terminals_.get_index(user)];
  deferral_count_ += current == Deferral::none;
  current = std::max(current, deferral);
}

void RecoveryQueue::clear_deferral(UserId user) {
  deferral_count_ -=
      std::exchange(deferrals_[terminals_.get_index(user)], Deferral::none) != Deferral::none;
}

/// True if the terminal has started no recovery since the last silence through which it kept
/// `link`.
bool RecoveryQueue::is_unrecovered(const Terminal& terminal, const Link& link) const {
  return nodes_.get_node(link.node).silence_time > std::max(terminal.recovery_time, link.start);
}

void RecoveryQueue::handle_link_end(Terminal& terminal, const Link& link, LinkEndReason reason) {
  if (is_unrecovered(terminal, link)) defer_recovery(terminal.user, Deferral::definite);
  const bool is_lost = reason == LinkEndReason::no_signal || reason == LinkEndReason::map_timeout ||
                       reason == LinkEndReason::no_gateway;
  if (!is_lost) {
    // The review that the interruption has scheduled will not find this link.
    if (is_interrupted_since(link, terminal.last_review)) request_recovery(terminal);
    return;
  }
  add_lost_node(terminal, link.node);
  if (reason == LinkEndReason::no_signal) start_recovery(terminal);
  if (request_recovery(terminal)) terminal.mark_changed(Priority::urgent);
  ++lost_link_count_;
}

void RecoveryQueue::handle_grant_end(Terminal& terminal, const Link& link) {
  const Epoch epoch = clock_.get_current_epoch();
  if (has_recovery_unit(terminal, link, nodes_) && link.start_epoch <= epoch &&
      !nodes_.get_node(link.node).map_overdue &&
      radio_.get_cqi(terminal.user, link.node, to_beam_mask(link.grant.beam), epoch) >=
          link.grant.cqi) {
    terminal.recovery_epoch.reset();
  }
}

void RecoveryQueue::add_lost_node(Terminal& terminal, AccessNodeId node) {
  auto& lost_nodes = terminal.lost_nodes;
  const auto previous = std::ranges::find(lost_nodes, node, &LostNode::node);
  if (previous != lost_nodes.end()) lost_nodes.erase(previous);
  if (lost_nodes.size() == lost_nodes.capacity()) lost_nodes.erase(lost_nodes.begin());
  lost_nodes.push_back({node, clock_.get_time()});
}

/// Returns false if the recovery is deferred. Only an idle user's is, and only behind a congestion.
bool RecoveryQueue::request_recovery(Terminal& terminal) {
  const bool is_deferred =
      terminal.get_required_rate_bps() == 0 &&
      (congestion_.is_congested() || get_deferral(terminal.user) != Deferral::none);
  if (is_deferred) {
    defer_recovery(terminal.user, Deferral::definite);
  } else {
    start_recovery(terminal);
  }
  return !is_deferred;
}

bool RecoveryQueue::is_interrupted_since(const Link& link, Time time) const {
  return nodes_.get_node(link.node).interruption_time > time;
}

void RecoveryQueue::start_recovery(Terminal& terminal) {
  if (!terminal.recovery_epoch || terminal.had_recovery_grant) {
    terminal.first_unit_wait_start = clock_.get_time();
  }
  terminal.recovery_epoch = clock_.get_current_epoch() + 1;
  terminal.had_recovery_grant = false;
  terminal.recovery_time = clock_.get_time();
  reviews_.update_class(terminal);
  clear_deferral(terminal.user);
}

bool RecoveryQueue::has_announcing_link(const Terminal& terminal) const {
  return std::ranges::any_of(terminal.links, [&](const Link& link) {
    return link.held && nodes_.get_node(link.node).is_announcing();
  });
}

void RecoveryQueue::report_silent_links(Terminal& terminal) {
  for (const Link& link : terminal.links) {
    if (link.held && !nodes_.get_node(link.node).is_announcing()) {
      add_lost_node(terminal, link.node);
    }
  }
}

void RecoveryQueue::recover_overdue_links(Terminal& terminal) {
  for (const Link& link : terminal.links) {
    const NodeState& node = nodes_.get_node(link.node);
    const bool is_overdue = node.map_overdue && terminal.recovery_time < node.alert_time &&
                            !congestion_.expects_lateness(node);
    const Time interruption_time = node.short_interruption_time;
    const bool was_interrupted = terminal.recovery_time < interruption_time &&
                                 interruption_time <= terminal.demand_change_time &&
                                 clock_.get_time() < interruption_time + restore_deadline;
    if (link.held && !terminal.recovery_epoch && (is_overdue || was_interrupted))
      start_recovery(terminal);
  }
}

void RecoveryQueue::recover_interrupted_links(Terminal& terminal) {
  const Time previous_review = std::exchange(terminal.last_review, clock_.get_time());
  for (const Link& link : terminal.links) {
    if (link.held && is_interrupted_since(link, previous_review)) {
      request_recovery(terminal);
    }
  }
}

}  // namespace skylease::terminal

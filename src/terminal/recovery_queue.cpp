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

void RecoveryQueue::add_unreviewed_users(const NodeState& node) {
  terminals_.visit_terminals(node.users, [&](const Terminal& terminal) {
    if (std::max(terminal.last_review, terminal.recovery_time) < node.interruption_time &&
        terminal.is_active())
      defer_recovery(terminal.user, Deferral::definite);
  });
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

bool RecoveryQueue::try_cancel_deferral(const Terminal& terminal) {
  const auto needs_recovery = [&](const Link& link) {
    return link.held && is_unrecovered(terminal, link);
  };
  if (terminal.is_active() && (get_state(terminal.user).deferral != Deferral::tentative ||
                               std::ranges::any_of(terminal.links, needs_recovery))) {
    return false;
  }
  clear_deferral(terminal.user);
  return true;
}

bool RecoveryQueue::report_lost_links(Terminal& terminal) {
  const auto is_still_lost = [&](const LostNode& lost) {
    return !nodes_.get_node(lost.node).is_announcing() ||
           !radio_.has_signal(terminal.user, lost.node, clock_.get_current_epoch());
  };
  if (std::ranges::none_of(terminal.lost_nodes, is_still_lost)) return false;
  terminal.mark_changed(Priority::urgent);
  return true;
}

void RecoveryQueue::try_recovery(Terminal& terminal) {
  if (try_cancel_deferral(terminal)) return;
  if (!has_announcing_link(terminal)) {
    if (!may_find_other_node(terminal)) return;
    report_silent_links(terminal);
  }
  start_recovery(terminal);
  report_lost_links(terminal);
  reviews_.request_review(terminal.user, Priority::urgent);
}

bool RecoveryQueue::try_request_turn(Terminal& terminal) {
  UserState& state = get_state(terminal.user);
  if (!terminal.is_admitted() || terminal.get_required_rate_bps() > 0)
    state.phase = TurnPhase::failed;
  if (state.phase != TurnPhase::untried || !groups_.try_request_turns(terminal)) return false;
  state.phase = TurnPhase::requested;
  turn_timeouts_.emplace_back(clock_.get_running_time() + turn_timeout, terminal.user);
  if (report_lost_links(terminal)) reviews_.request_review(terminal.user, Priority::routine);
  return true;
}

void RecoveryQueue::handle_group_grant(GroupGrant grant) {
  for (const UserId user : grant.users) {
    TurnPhase& phase = get_state(user).phase;
    if (phase == TurnPhase::requested) phase = TurnPhase::granted;
  }
  groups_.add_grant(std::move(grant));
}

void RecoveryQueue::expire_turns() {
  const Time now = clock_.get_running_time();
  for (; !turn_timeouts_.empty() && turn_timeouts_.front().first <= now;
       turn_timeouts_.pop_front()) {
    const UserId user = turn_timeouts_.front().second;
    UserState& state = get_state(user);
    if (state.phase == TurnPhase::granted) {
      state.phase = TurnPhase::awaits_repeat;
      turn_timeouts_.emplace_back(now + turn_timeout, user);
    } else if (state.awaits_turn()) {
      state.phase = state.phase == TurnPhase::requested ? TurnPhase::denied : TurnPhase::failed;
      if (state.is_due) try_recovery(terminals_.get_terminal(user));
    }
  }
}

std::int64_t RecoveryQueue::Cursor::take_due_count(Time now, std::int64_t user_count) {
  return (now - std::min(std::exchange(last_time, now), now)) * user_count / duration;
}

void RecoveryQueue::advance_slow_cursor() {
  const std::int64_t user_count = std::ssize(states_);
  const std::int64_t due_count = slow_cursor_.take_due_count(clock_.get_time(), user_count);
  for (std::int64_t count = 0; count < user_count && deferral_count_ > 0; ++count) {
    if (UserState& state = states_[slow_cursor_.index]; state.deferral != Deferral::none) {
      const bool is_early = count >= due_count;
      if (is_early && (state.awaits_turn() || !early_recoveries_.take_tokens(clock_.get_time(), 1)))
        break;
      Terminal& terminal =
          terminals_.get_terminal(terminals_.get_users().get_user(slow_cursor_.index));
      if (state.awaits_turn() ||
          (!is_early && !try_cancel_deferral(terminal) && try_request_turn(terminal))) {
        state.is_due = true;
      } else if (state.deferral != Deferral::none) {
        try_recovery(terminal);
      }
    }
    if (++slow_cursor_.index == states_.size()) slow_cursor_.index = 0;
  }
}

void RecoveryQueue::request_turns() {
  const std::int64_t user_count = std::ssize(states_);
  // After a stall, the slow cursor keeps the deadline, so this one need not catch up.
  const std::int64_t due_count =
      std::min(fast_cursor_.take_due_count(clock_.get_time(), user_count),
               2 * TimerWheel::tick_duration * user_count / turn_sweep_duration);
  std::vector<UserId> users;
  for (std::int64_t count = 0; count < due_count; ++count) {
    const UserState& state = states_[fast_cursor_.index];
    if (state.deferral != Deferral::none && state.phase == TurnPhase::untried)
      users.push_back(terminals_.get_users().get_user(fast_cursor_.index));
    if (++fast_cursor_.index == states_.size()) fast_cursor_.index = 0;
  }
  terminals_.visit_terminals(users, [&](Terminal& terminal) {
    if (!try_cancel_deferral(terminal)) try_request_turn(terminal);
  });
}

void RecoveryQueue::start_recoveries() {
  groups_.record_turns([&](Terminal& terminal) {
    if (!get_state(terminal.user).awaits_turn()) return;
    terminal.recovery_time = clock_.get_time();
    clear_deferral(terminal.user);
  });
  expire_turns();
  advance_slow_cursor();
  if (deferral_count_ > 0) {
    request_turns();
  } else {
    slow_cursor_.last_time = fast_cursor_.last_time = infinite_time;
  }
  groups_.flush_requests();
}

void RecoveryQueue::defer_recovery(UserId user, Deferral deferral) {
  Deferral& current = get_state(user).deferral;
  deferral_count_ += current == Deferral::none;
  current = std::max(current, deferral);
}

void RecoveryQueue::clear_deferral(UserId user) {
  deferral_count_ -= std::exchange(get_state(user), {}).deferral != Deferral::none;
}

/// True if the terminal has started no recovery since the last silence through which it kept
/// `link`.
bool RecoveryQueue::is_unrecovered(const Terminal& terminal, const Link& link) const {
  return nodes_.get_node(link.node).silence_time > std::max(terminal.recovery_time, link.start);
}

void RecoveryQueue::handle_link_end(Terminal& terminal, const Link& link, LinkEndReason reason) {
  // Nodes that fell silent together also time out together.
  const NodeState& node = nodes_.get_node(link.node);
  // Behind a backlog, a recovery can precede the review that ends the link of the failed node.
  if (!node.is_serving() && reason == node.end_reason &&
      node.interruption_time >= node.failure_time && link.start < node.interruption_time &&
      node.interruption_time < terminal.recovery_time) {
    add_lost_node(terminal, link.node);
    terminal.mark_changed(Priority::urgent);
    ++lost_link_count_;
    return;
  }
  const bool ends_silence = reason == LinkEndReason::map_timeout &&
                            node.silence_time > std::max(node.return_time, link.start);
  if (is_unrecovered(terminal, link) || ends_silence)
    defer_recovery(terminal.user, Deferral::definite);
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
  if (lost_nodes.size() == max_links_per_user) lost_nodes.erase(lost_nodes.begin());
  lost_nodes.push_back({node, clock_.get_time()});
}

/// Returns false if the recovery is deferred. Only an idle user's is, and only behind a congestion.
bool RecoveryQueue::request_recovery(Terminal& terminal) {
  const bool is_deferred =
      terminal.get_required_rate_bps() == 0 &&
      (congestion_.is_congested() || get_state(terminal.user).deferral != Deferral::none);
  if (is_deferred) {
    defer_recovery(terminal.user, Deferral::definite);
  } else {
    start_recovery(terminal);
  }
  return !is_deferred;
}

bool RecoveryQueue::is_interrupted_since(const Link& link, Time time) const {
  return nodes_.get_node(link.node).interruption_time > std::max(time, link.start - 1us);
}

void RecoveryQueue::start_recovery(Terminal& terminal) {
  if (!terminal.recovery_epoch || terminal.had_recovery_grant) {
    terminal.first_unit_wait_start = clock_.get_time();
  }
  terminal.recovery_epoch = clock_.get_current_epoch() + 1;
  terminal.had_recovery_grant = false;
  terminal.was_denied_turn = get_state(terminal.user).phase == TurnPhase::denied;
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

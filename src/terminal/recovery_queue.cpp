#include "terminal/recovery_queue.hpp"

#include <algorithm>
#include <utility>

#include "core/timing.hpp"
#include "terminal/assessment.hpp"

namespace skylease::terminal {
namespace {

/// Demand that begins after an idle drop gets its first unit at one of these times after the drop.
/// Each epoch with first units counts against the deadline of all waiting minimums.
constexpr Duration first_batch_delay = 900ms;
constexpr Duration last_batch_delay = 1500ms;
/// A later claim would miss the deadline of the drop.
constexpr Duration max_idle_drop_age = restore_deadline - 2 * share_claim_timeout;
static_assert(last_batch_delay + max_claim_latency < restore_deadline);

}  // namespace

static_assert(2 * turn_timeout <= recovery_sweep_duration);

bool RecoveryQueue::starts_mass_recovery(const NodeState& node) {
  if (std::ssize(node.users) > congestion_.get_limits().loss_reports.capacity) note_mass_recovery();
  return is_mass_recovery();
}

void RecoveryQueue::add_interrupted_users(const NodeState& node) {
  for (const UserId user : node.users) defer_recovery(user, Deferral::definite);
}

void RecoveryQueue::add_link_holders(AccessNodeId node) {
  terminals_.visit_terminals(nodes_.get_node(node).users, [&](const Terminal& terminal) {
    if (const Link* link = terminal.find_link(node); link && link->held)
      defer_recovery(terminal.user, Deferral::definite, /*is_delayed=*/true);
  });
}

void RecoveryQueue::add_users(NodeState& node, bool is_delayed) {
  node.silence_time = clock_.get_time();
  const bool is_mass = starts_mass_recovery(node);
  for (const UserId user : node.users)
    defer_recovery(user, Deferral::tentative, is_delayed && is_mass);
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
  if (!terminal.recovery_epoch) turns_.remove_user(terminal.user);
  return true;
}

void RecoveryQueue::report_lost_links(Terminal& terminal) {
  const auto is_still_lost = [&](const LostNode& lost) {
    return !nodes_.get_node(lost.node).is_announcing() ||
           !radio_.has_signal(terminal.user, lost.node, clock_.get_current_epoch());
  };
  if (std::ranges::any_of(terminal.lost_nodes, is_still_lost))
    terminal.mark_changed(Priority::urgent);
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

bool RecoveryQueue::has_working_grant(const Terminal& terminal) const {
  const Epoch epoch = clock_.get_current_epoch();
  return std::ranges::any_of(terminal.links, [&](const Link& link) {
    if (!link.held || !link.has_units() || link.grant.origin == GrantOrigin::protection)
      return false;
    const NodeState& node = nodes_.get_node(link.node);
    return is_renewing(node) && link.start_epoch <= epoch &&
           epoch < nodes_.get_expiry_epoch(link) &&
           (node.lapses.empty() || node.lapses.back().start_epoch <= epoch) &&
           radio_.get_cqi(terminal.user, link.node, to_beam_mask(link.grant.beam), epoch) >=
               link.grant.cqi;
  });
}

bool RecoveryQueue::needs_turn(Terminal& terminal) {
  const bool is_deferred = get_state(terminal.user).deferral != Deferral::none;
  if (is_deferred ? try_cancel_deferral(terminal)
                  : !terminal.recovery_epoch || terminal.had_recovery_grant)
    return false;
  if (is_mass_recovery() && has_working_grant(terminal)) {
    if (is_deferred) terminal.recovery_time = clock_.get_time();
    clear_deferral(terminal.user);
    return false;
  }
  if (is_deferred && terminal.get_required_rate_bps() > 0) try_recovery(terminal);
  return terminal.is_admitted() && terminal.admission.terms.min_rate_bps == 0;
}

void RecoveryQueue::handle_working_turn(Terminal& terminal) {
  // A terminal with demand continues to claim, because a turn carries next to nothing.
  if (terminal.demand_bps > 0) return;
  terminal.recovery_epoch.reset();
  terminal.recovery_time = clock_.get_time();
  clear_deferral(terminal.user);
}

void RecoveryQueue::handle_missed_turns(Terminal& terminal, bool is_urgent) {
  const UserState& state = get_state(terminal.user);
  if (state.deferral != Deferral::none && (is_urgent || state.is_due)) try_recovery(terminal);
}

void RecoveryQueue::advance_cursor() {
  const Time now = clock_.get_time();
  const std::int64_t user_count = std::ssize(states_);
  const std::int64_t due_count = (now - std::min(std::exchange(cursor_time_, now), now)) *
                                 user_count / recovery_sweep_duration;
  for (std::int64_t count = 0; count < user_count && deferral_count_ > 0; ++count) {
    const bool is_early = count >= due_count;
    if (is_early && is_mass_recovery()) break;
    if (UserState& state = states_[cursor_index_]; state.deferral != Deferral::none) {
      const UserId user = terminals_.get_users().get_user(cursor_index_);
      if (is_early && (turns_.has_request(user) || !early_recoveries_.take_tokens(now, 1))) break;
      if (!is_early && turns_.expects_turn(user)) {
        state.is_due = true;
      } else {
        try_recovery(terminals_.get_terminal(user));
      }
    }
    if (++cursor_index_ == states_.size()) cursor_index_ = 0;
  }
  if (deferral_count_ == 0) cursor_time_ = infinite_time;
}

void RecoveryQueue::start_recoveries() {
  if (clock_.get_time() >= idle_drop_expiry_) {
    idle_drops_ = decltype(idle_drops_)();
    idle_drop_expiry_ = infinite_time;
  }
  advance_cursor();
  turns_.handle_timer();
}

void RecoveryQueue::defer_recovery(UserId user, Deferral deferral, bool is_delayed) {
  Deferral& current = get_state(user).deferral;
  deferral_count_ += current == Deferral::none;
  current = std::max(current, deferral);
  turns_.add_user(user, is_delayed);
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
  const bool follows_recovery = !node.is_serving() && reason == node.end_reason &&
                                node.interruption_time >= node.failure_time &&
                                link.start < node.interruption_time &&
                                node.interruption_time < terminal.recovery_time;
  if (follows_recovery || (reason == LinkEndReason::map_timeout && node.is_serving() &&
                           is_covered_by_recovery(terminal, node))) {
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
    // The next review will not find this link.
    if (has_missed_drop(terminal, link, terminal.last_review)) request_recovery(terminal);
    // On a congested host, the reviews that would claim a standby can miss the first link's
    // deadline.
    if (reason == LinkEndReason::removed && congestion_.is_congested() && terminal.is_admitted() &&
        terminal.get_required_rate_bps() == 0 && std::ranges::none_of(terminal.links, &Link::held))
      defer_recovery(terminal.user, Deferral::definite, /*is_delayed=*/true);
    return;
  }
  add_lost_node(terminal, link.node);
  if (reason == LinkEndReason::no_signal && !is_mass_recovery()) start_recovery(terminal);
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

/// Returns false if the recovery is deferred. Only an idle user's is, and only under load.
bool RecoveryQueue::request_recovery(Terminal& terminal) {
  const bool is_deferred = terminal.get_required_rate_bps() == 0 &&
                           (congestion_.is_congested() || is_mass_recovery() ||
                            get_state(terminal.user).deferral != Deferral::none);
  if (is_deferred) {
    defer_recovery(terminal.user, Deferral::definite);
  } else {
    start_recovery(terminal);
  }
  return !is_deferred;
}

bool RecoveryQueue::has_missed_drop(const Terminal& terminal, const Link& link, Time time) const {
  time = std::max({time, link.start - 1us, terminal.recovery_time - 1us});
  return nodes_.get_node(link.node).interruption_time > time ||
         radio_.has_past_signal_loss(terminal.user, link.node, get_epoch(time) + 1);
}

void RecoveryQueue::start_recovery(Terminal& terminal) {
  if (!terminal.recovery_epoch || terminal.had_recovery_grant) {
    terminal.first_unit_wait_start = clock_.get_time();
    if (terminal.admission.terms.min_rate_bps == 0 && terminal.demand_bps == 0 &&
        !idle_recoveries_.take_tokens(clock_.get_time(), 1))
      note_mass_recovery();
  }
  terminal.recovery_epoch = clock_.get_current_epoch() + 1;
  terminal.had_recovery_grant = false;
  terminal.was_denied_turn = turns_.was_denied(terminal.user);
  terminal.recovery_time = clock_.get_time();
  reviews_.update_class(terminal);
  clear_deferral(terminal.user);
  // The reviews of the claim can be too late.
  if (is_mass_recovery() && terminal.admission.terms.min_rate_bps == 0) {
    turns_.add_user(terminal.user, /*is_delayed=*/true);
  } else {
    turns_.remove_user(terminal.user);
  }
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

void RecoveryQueue::add_idle_drop(UserId user, Time time) {
  IdleDrops& drops = idle_drops_[user];
  if (clock_.get_time() >= drops.expiry) drops.first_time = time;
  drops.expiry = std::max(drops.expiry, time + max_idle_drop_age);
  idle_drop_expiry_ = clock_.get_time() + max_idle_drop_age;
}

void RecoveryQueue::recover_overdue_links(Terminal& terminal) {
  const auto is_overdue = [&](const Link& link) {
    const NodeState& node = nodes_.get_node(link.node);
    return link.held && node.map_overdue && terminal.recovery_time < node.alert_time &&
           !congestion_.expects_lateness(node);
  };
  if (!terminal.recovery_epoch && std::ranges::any_of(terminal.links, is_overdue))
    start_recovery(terminal);
  const auto entry = idle_drops_.find(terminal.user);
  if (entry == idle_drops_.end()) return;
  const IdleDrops drops = entry->second;
  idle_drops_.erase(entry);
  if (terminal.recovery_epoch || clock_.get_time() >= drops.expiry) return;
  start_recovery(terminal);
  const bool is_early = clock_.get_time() + first_unit_delay < drops.first_time + first_batch_delay;
  terminal.first_unit_wait_start = drops.first_time - first_unit_preemption_delay +
                                   (is_early ? first_batch_delay : last_batch_delay);
}

void RecoveryQueue::recover_interrupted_links(Terminal& terminal) {
  const Time previous_review = std::exchange(terminal.last_review, clock_.get_time());
  for (const Link& link : terminal.links) {
    if (link.held && has_missed_drop(terminal, link, previous_review)) request_recovery(terminal);
  }
}

}  // namespace skylease::terminal

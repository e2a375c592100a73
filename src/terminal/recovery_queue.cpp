#include "terminal/recovery_queue.hpp"

#include <algorithm>

#include "terminal/links.hpp"

namespace skylease::terminal {
namespace {

/// Of the 2 s for a recovery, detection takes up to 0.6 s and a plan up to 0.5 s.
constexpr Duration sweep_duration = 800ms;
/// Best-effort users leave this many loss reports to minimums.
constexpr int minimum_token_count = 128;

}  // namespace

void RecoveryQueue::add_users(NodeState& node) {
  node.silence_time = state_.now;
  for (const UserId user : node.users) state_.defer_recovery(user, Deferral::tentative);
  for (const UserId user : node.users_with_units) try_recovery(state_.get_terminal(user));
}

/// A leader can help only through a node that runs, so few terminals ask if they know of none.
bool RecoveryQueue::should_ask_leader(const Terminal& terminal) {
  const int reserved_count = terminal.admission.terms.min_rate_bps > 0 ? 0 : minimum_token_count;
  // If a node has just returned from a silence, the terminal's own nodes are about to.
  const auto is_alternative = [&](AccessNodeId node_id) {
    const auto& node = state_.nodes[to_index(node_id)];
    return node && node->is_announcing() && node->return_time < state_.now - 2 * epoch_duration &&
           state_.has_signal(terminal.user, node_id);
  };
  return std::ranges::any_of(state_.radio.find_candidate_nodes(terminal.user), is_alternative) ||
         loss_reports_.take_tokens(state_.now, 1, reserved_count);
}

void RecoveryQueue::try_recovery(Terminal& terminal) {
  const auto is_unrecovered = [&](const Link& link) {
    return state_.is_unrecovered(terminal, link);
  };
  if (!terminal.is_active() || (state_.get_deferral(terminal.user) == Deferral::tentative &&
                                std::ranges::none_of(terminal.links, is_unrecovered))) {
    return state_.clear_deferral(terminal.user);
  }
  if (!has_announcing_link(state_, terminal) && !should_ask_leader(terminal)) return;
  // Restored floors can fill a beam, and only the leader can spread them.
  const auto has_silent_floor = [&](const Link& link) {
    return terminal.admission.terms.min_rate_bps > 0 && link.held && link.planned_cqi > 0 &&
           !state_.get_node(link.node).is_announcing();
  };
  if (!has_restorable_link(state_, terminal) ||
      (std::ranges::any_of(terminal.links, has_silent_floor) && should_ask_leader(terminal))) {
    report_silent_links(state_, terminal);
  }
  start_recovery(state_, terminal);
  // The leader need not learn of a link that returned while the recovery waited.
  const auto is_still_lost = [&](const LostNode& lost) {
    return !state_.get_node(lost.node).is_announcing() ||
           !state_.has_signal(terminal.user, lost.node);
  };
  if (std::ranges::any_of(terminal.lost_nodes, is_still_lost)) {
    terminal.mark_changed(Priority::urgent);
  }
  state_.request_review(terminal.user, Priority::urgent);
}

void RecoveryQueue::start_recoveries() {
  const std::int64_t terminal_count = std::ssize(state_.terminals);
  const Duration elapsed = state_.now - std::min(last_sweep_time_, state_.now);
  const std::int64_t due_count = elapsed * terminal_count / sweep_duration;
  for (std::int64_t count = 0; count < terminal_count && state_.deferral_count > 0; ++count) {
    if (state_.deferrals[cursor_] != Deferral::none) {
      if (count >= due_count && !early_recoveries_.take_tokens(state_.now, 1)) break;
      try_recovery(state_.terminals[cursor_]);
    }
    if (++cursor_ == state_.terminals.size()) cursor_ = 0;
  }
  last_sweep_time_ = state_.deferral_count > 0 ? state_.now : infinite_time;
}

}  // namespace skylease::terminal

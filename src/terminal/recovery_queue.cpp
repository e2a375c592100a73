#include "terminal/recovery_queue.hpp"

#include <algorithm>

#include "terminal/links.hpp"

namespace skylease::terminal {
namespace {

constexpr std::size_t spread_epoch_count = 8;
constexpr std::size_t min_epoch_quota = 512;
/// The 50,000 users of a host take 11 epochs.
constexpr std::size_t max_epoch_quota = 4800;
/// A recovery on a busy network takes up to this long.
constexpr std::size_t recovery_epoch_count = 3;
/// A user that no access node can serve must not keep its slot.
constexpr Duration slot_timeout = 2s;
/// By this time into an epoch its grants have been reviewed, and a restore precedes the next maps.
constexpr Duration epoch_offset = 20ms;

}  // namespace

void RecoveryQueue::begin_epoch(bool is_network_late) {
  next_epoch_time_ = get_next_multiple(state_.now - epoch_offset, epoch_duration) + epoch_offset;
  peak_length_ = std::max(peak_length_, state_.deferred_recoveries.size());
  quota_ = std::min(quota_ + std::max(min_epoch_quota, peak_length_ / spread_epoch_count),
                    max_epoch_quota);
  if (!is_network_late) slots_.clear();
  std::erase_if(slots_, [&](const Slot& slot) {
    const Terminal& terminal = state_.get_terminal(slot.user);
    return !terminal.recovery_epoch || terminal.had_recovery_grant || state_.now >= slot.expiry;
  });
}

void RecoveryQueue::recover_terminal(Terminal& terminal) {
  start_recovery(state_, terminal);
  if (!has_restorable_link(state_, terminal) && loss_reports_.take_tokens(state_.now, 1)) {
    report_silent_links(state_, terminal);
  }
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

void RecoveryQueue::start_recoveries(bool has_widespread_silence) {
  const std::size_t slot_count =
      max_epoch_quota * (has_widespread_silence ? 1 : recovery_epoch_count);
  if (state_.now >= next_epoch_time_)
    begin_epoch(has_widespread_silence || state_.has_recent_lateness());
  auto& users = state_.deferred_recoveries;
  for (; !users.empty() && quota_ > 0 && slots_.size() < slot_count; users.pop_front()) {
    Terminal& terminal = state_.get_terminal(users.front());
    state_.is_recovery_deferred[state_.get_index(terminal.user)] = false;
    if (!terminal.is_active()) continue;
    recover_terminal(terminal);
    slots_.push_back({terminal.user, state_.now + slot_timeout});
    --quota_;
  }
  if (!users.empty()) return;
  peak_length_ = 0;
  quota_ = std::min(quota_, min_epoch_quota);
}

}  // namespace skylease::terminal

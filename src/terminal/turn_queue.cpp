#include "terminal/turn_queue.hpp"

#include <utility>

#include "protocol/user_group.hpp"

namespace skylease::terminal {
namespace {

constexpr std::size_t users_per_batch = 128;
/// Longer than a slice of reviews, so requests get most of the time of a host that lacks it.
constexpr Duration request_slice_duration = 3 * max_slice_duration;
/// Lets the host handle its input between two slices.
constexpr Duration slice_pause = 500us;
constexpr int max_miss_count = 2;
/// From this attempt on, or after `max_miss_count` denials, a new standby precedes the held links.
constexpr int first_unlinked_attempt = 3;
/// By then the deadline has passed, and only the owner's recovery continues.
constexpr int max_attempt_count = 2 * restore_deadline / turn_timeout;

}  // namespace

void TurnQueue::add_user(UserId user, bool is_delayed) {
  UserState& state = get_state(user);
  if (state.phase == Phase::granted) state.phase = Phase::voided;
  if (state.phase != Phase::none) return;
  state.phase = Phase::untried;
  state.is_delayed = is_delayed;
  ++untried_count_;
}

void TurnQueue::remove_user(UserId user) {
  UserState& state = get_state(user);
  if (state.phase == Phase::none) return;
  untried_count_ -= state.phase == Phase::untried;
  state = {.generation = static_cast<std::uint8_t>(state.generation + 1)};
}

bool TurnQueue::expects_turn(UserId user) const {
  const UserState& state = get_state(user);
  const bool has_no_node = state.phase == Phase::waiting && state.attempt_count > 1;
  return state.phase != Phase::none && !has_no_node && state.miss_count < max_miss_count;
}

void TurnQueue::resume_users(const NodeState& node) {
  if (timeouts_.empty()) return;
  for (const UserId user : node.users) {
    if (get_state(user).phase != Phase::waiting) continue;
    remove_user(user);
    add_user(user, /*is_delayed=*/false);
    get_state(user).miss_count = 1;  // The wait has used that part of the deadline.
  }
}

void TurnQueue::handle_group_grant(GroupGrant grant) {
  for (const UserId user : grant.users) {
    UserState& state = get_state(user);
    if (state.phase <= Phase::untried || state.phase == Phase::granted) continue;
    state.phase = grant.is_usable ? Phase::granted : Phase::voided;
    state.turn_epoch = static_cast<std::uint8_t>(grant.first_row.version);
  }
  groups_.add_grant(std::move(grant));
}

void TurnQueue::handle_turn(Terminal& terminal, const GrantRecord& row) {
  UserState& state = get_state(terminal.user);
  if (state.phase != Phase::granted || state.turn_epoch != static_cast<std::uint8_t>(row.version))
    return;
  state.phase = Phase::failed;
  if (!row.adopted || radio_.get_cqi(row.user, row.access_node, to_beam_mask(row.beam),
                                     clock_.get_current_epoch()) < group_cqi)
    return;
  remove_user(terminal.user);
  owner_.handle_working_turn(terminal);
}

void TurnQueue::start_timeout(UserId user) {
  timeouts_.push_back({clock_.get_time() + turn_timeout, user, get_state(user).generation});
}

// The first attempt claims no standby, because the nodes of the held links can be about to return.
bool TurnQueue::try_request_turns(const Terminal& terminal, const UserState& state) {
  const unsigned attempt = state.attempt_count;
  if (attempt >= first_unlinked_attempt || state.denial_count >= max_miss_count) {
    return groups_.try_request_unlinked_turns(terminal, attempt, congestion_) ||
           groups_.try_request_turns(terminal, attempt, congestion_);
  }
  if (attempt == 0)
    return !state.is_delayed && groups_.try_request_turns(terminal, attempt, congestion_);
  return groups_.try_request_turns(terminal, attempt, congestion_) ||
         groups_.try_request_unlinked_turns(terminal, attempt, congestion_);
}

void TurnQueue::start_attempt(Terminal& terminal) {
  UserState& state = get_state(terminal.user);
  if (!owner_.needs_turn(terminal) || state.attempt_count == max_attempt_count)
    return remove_user(terminal.user);
  if (state.phase == Phase::none) return;  // The owner has removed the user.
  untried_count_ -= state.phase == Phase::untried;
  state.phase = try_request_turns(terminal, state) ? Phase::requested : Phase::waiting;
  start_timeout(terminal.user);
  // The attempt does not count, because a claim would fare no better.
  if (state.phase == Phase::waiting && groups_.has_late_link(terminal, congestion_)) {
    state.phase = Phase::voided;
    state.attempt_count = std::max<std::uint8_t>(state.attempt_count, 1);
  } else if (state.attempt_count++ > 0 && state.phase == Phase::waiting) {
    owner_.handle_missed_turns(terminal, /*is_urgent=*/true);
  }
}

void TurnQueue::end_attempt(Terminal& terminal) {
  UserState& state = get_state(terminal.user);
  const bool is_denied = state.phase == Phase::requested;
  state.denial_count += is_denied;
  state.miss_count += state.phase != Phase::voided;
  // A node that lacks CPU time answers late, which looks like a denial.
  const bool is_urgent = is_denied && !congestion_.is_congested();
  if (is_urgent || state.miss_count >= max_miss_count)
    owner_.handle_missed_turns(terminal, is_urgent);
  if (state.phase != Phase::none) start_attempt(terminal);
}

bool TurnQueue::start_first_attempts(Time slice_end) {
  std::vector<UserId> users;
  while (untried_count_ > 0) {
    if (clock_.read_precise_time() >= slice_end) return false;
    users.clear();
    while (users.size() < std::min(users_per_batch, untried_count_)) {
      if (states_[cursor_index_].phase == Phase::untried)
        users.push_back(terminals_.get_users().get_user(cursor_index_));
      if (++cursor_index_ == states_.size()) cursor_index_ = 0;
    }
    terminals_.visit_terminals(users, [&](Terminal& terminal) { start_attempt(terminal); });
  }
  return true;
}

bool TurnQueue::expire_attempts(Time slice_end) {
  const auto is_due = [&] {
    return !timeouts_.empty() && timeouts_.front().time <= clock_.get_input_time();
  };
  std::vector<UserId> users;
  while (is_due()) {
    if (clock_.read_precise_time() >= slice_end) return false;
    for (users.clear(); users.size() < users_per_batch && is_due(); timeouts_.pop_front()) {
      const Timeout timeout = timeouts_.front();
      const UserState& state = get_state(timeout.user);
      if (state.generation != timeout.generation) continue;
      if (state.phase == Phase::granted) {
        start_timeout(timeout.user);
      } else {
        users.push_back(timeout.user);
      }
    }
    terminals_.visit_terminals(users, [&](Terminal& terminal) { end_attempt(terminal); });
  }
  return true;
}

void TurnQueue::handle_timer() {
  next_slice_ = infinite_time;
  if (!congestion_.has_waiting_maps() && !congestion_.yields_to_maps()) {
    // Requests have a deadline, and recording has none.
    const Time slice_end = clock_.read_precise_time() + request_slice_duration;
    if (!start_first_attempts(slice_end) || !expire_attempts(slice_end) ||
        !groups_.record_turns(std::min(slice_end, clock_.read_precise_time() + max_slice_duration),
                              std::bind_front(&TurnQueue::handle_turn, this)))
      next_slice_ = clock_.read_precise_time() + slice_pause;
  }
  groups_.flush_requests();
}

}  // namespace skylease::terminal

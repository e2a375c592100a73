#include "terminal/review_queue.hpp"

namespace skylease::terminal {
namespace {

/// Of the turns that minimums leave, routine reviews get one in this many during a backlog.
constexpr unsigned routine_turn_interval = 8;
/// Likewise for the reviews with a deadline, against recoveries.
constexpr unsigned deadline_turn_interval = 4;
/// A user's periodic review has the same phase in each period of this length. Two periods
/// from any time of an epoch end within the horizon, so an idle user skips every second one.
constexpr Duration phase_period = (max_horizon_epochs / 2 - 1) * epoch_duration;
constexpr std::uint32_t users_per_periodic_tick = 80;
/// A terminal without a link notices that after this time, reports it, and claims a standby.
constexpr Duration link_check_delay = 500ms;
static_assert(fits_deadline(link_check_delay + 2 * underserved_interval + max_leader_backlog +
                                room_query_interval + share_claim_timeout,
                            first_link_deadline));

ReviewClass get_lowest_class(const Terminal& terminal) {
  if (terminal.is_admitted() && terminal.admission.terms.min_rate_bps > 0)
    return ReviewClass::minimum;
  if (terminal.recovery_epoch && !terminal.had_recovery_grant) return ReviewClass::recovery;
  const bool awaits_link =
      terminal.report.underserved && std::ranges::none_of(terminal.links, &Link::held);
  return terminal.recovery_epoch || awaits_link ? ReviewClass::deadline : ReviewClass::routine;
}

}  // namespace

void ReviewQueue::extend_users(std::uint32_t user_count) {
  users_.user_count = user_count;
  states_.resize(user_count);
  deadline_timers_.extend_timers(user_count);
  routine_timers_.extend_timers(user_count);
}

void ReviewQueue::schedule_timer(UserId user, Time time, ReviewClass review_class) {
  const std::uint32_t index = users_.get_index(user);
  if (time <= get_last_tick()) return enqueue_user(index, review_class);
  (review_class == ReviewClass::routine ? routine_timers_ : deadline_timers_)
      .schedule_timer(index, time);
}

void ReviewQueue::schedule_periodic_review(UserId user, Epoch epoch) {
  const Duration phase =
      users_.get_index(user) / users_per_periodic_tick * TimerWheel::tick_duration;
  const Time last_time = get_epoch_start(epoch + max_horizon_epochs);
  schedule_review(user, get_next_multiple(last_time - phase, phase_period) + phase - phase_period);
}

void ReviewQueue::enqueue_user(std::uint32_t index, ReviewClass review_class) {
  UserState& state = states_[index];
  review_class = std::min(review_class, state.lowest_class);
  if (review_class >= state.queued_class) return;
  state.queued_class = review_class;
  queues_[to_index(review_class)].push_back({index, get_last_tick()});
}

void ReviewQueue::update_class(const Terminal& terminal) {
  const std::uint32_t index = users_.get_index(terminal.user);
  states_[index].lowest_class = get_lowest_class(terminal);
  if (states_[index].queued_class != ReviewClass::none) enqueue_user(index, ReviewClass::routine);
}

void ReviewQueue::schedule_link_check(const Terminal& terminal, Time now) {
  if (terminal.is_admitted() && std::ranges::none_of(terminal.links, &Link::held))
    schedule_review(terminal.user, now + link_check_delay);
}

void ReviewQueue::enqueue_due_users(Time now) {
  const auto enqueue_expired = [&](TimerWheel& timers, ReviewClass review_class) {
    timers.advance_ticks(now);
    for (const std::uint32_t index : timers.get_backlog()) prefetch_user(users_.get_user(index));
    while (const auto index = timers.pop_expired(now)) enqueue_user(*index, review_class);
  };
  enqueue_expired(deadline_timers_, ReviewClass::deadline);
  enqueue_expired(routine_timers_, ReviewClass::routine);
}

ReviewClass ReviewQueue::choose_class() {
  using enum ReviewClass;
  const bool has_others =
      has_due_users(recovery) || has_due_users(deadline) || has_due_users(routine);
  if (has_due_users(minimum) && (!has_others || last_class_ != minimum)) return minimum;
  if (++turn_count_ % routine_turn_interval == 0 && has_due_users(routine)) return routine;
  if (turn_count_ % deadline_turn_interval == 1 && has_due_users(deadline)) return deadline;
  if (has_due_users(recovery)) return recovery;
  return has_due_users(deadline) ? deadline : routine;
}

std::optional<UserId> ReviewQueue::pop_due_user(Time now) {
  if (now >= get_next_tick()) enqueue_due_users(now);
  while (has_backlog()) {
    const ReviewClass review_class = choose_class();
    std::deque<DueUser>& queue = queues_[to_index(review_class)];
    const std::uint32_t index = queue.front().index;
    queue.pop_front();
    if (states_[index].queued_class != review_class) continue;
    last_class_ = review_class;
    states_[index].queued_class = ReviewClass::none;
    deadline_timers_.cancel_timer(index);
    routine_timers_.cancel_timer(index);
    return users_.get_user(index);
  }
  return std::nullopt;
}

Duration ReviewQueue::get_delay(Time now) const {
  Time oldest_time = now;
  for (const ReviewClass review_class :
       {ReviewClass::minimum, ReviewClass::recovery, ReviewClass::deadline}) {
    if (has_due_users(review_class))
      oldest_time = std::min(oldest_time, queues_[to_index(review_class)].front().time);
  }
  return now - oldest_time;
}

}  // namespace skylease::terminal

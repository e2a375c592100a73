#pragma once

#include <optional>

#include "terminal/terminal.hpp"
#include "terminal/timer_wheel.hpp"

namespace skylease::terminal {

/// The time of each terminal's next review. A review can come early, and clears the time, so every
/// review schedules all deadlines that remain.
class ReviewQueue {
 public:
  ReviewQueue(UserRange users, Time now) : users_(users), timers_(users.user_count, now) {}

  void extend_users(std::uint32_t user_count) {
    timers_.extend_timers(users_.user_count = user_count);
  }
  /// Makes `user` due at the first tick at or after `time`, unless it is due earlier.
  void schedule_review(UserId user, Time time) {
    timers_.schedule_timer(users_.get_index(user), time);
  }
  /// Makes `user` due at the next tick, or at once if `priority` is urgent.
  void request_review(UserId user, Priority priority) {
    if (priority == Priority::urgent) {
      timers_.expire_timer(users_.get_index(user));
    } else {
      schedule_review(user, timers_.get_next_tick());
    }
  }
  /// Removes and returns the user that became due first.
  std::optional<UserId> pop_due_user(Time now) {
    const std::optional<std::uint32_t> index = timers_.pop_expired(now);
    return index ? std::optional(users_.get_user(*index)) : std::nullopt;
  }

  void prefetch_user(UserId user) const { timers_.prefetch_timer(users_.get_index(user)); }
  bool has_backlog() const { return timers_.has_backlog(); }
  Time get_next_tick() const { return timers_.get_next_tick(); }

 private:
  UserRange users_;
  TimerWheel timers_;
};

}  // namespace skylease::terminal

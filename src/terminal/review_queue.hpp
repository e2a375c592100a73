#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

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
  /// Minimums get half of the reviews during a backlog, however many other users are due.
  void set_has_minimum(UserId user, bool has_minimum) {
    timers_.set_priority(users_.get_index(user), has_minimum);
  }
  /// Removes and returns the minimum or the other user that became due first.
  std::optional<UserId> pop_due_user(Time now) {
    const std::optional<std::uint32_t> index = timers_.pop_expired(now);
    return index ? std::optional(users_.get_user(*index)) : std::nullopt;
  }

  /// Notes that a floor of `user` can lose units in `epoch`. A backlog must not delay its notice.
  void note_preemption(UserId user, Epoch epoch) { preempted_users_[epoch].push_back(user); }
  /// Removes and returns the users of one noted epoch up to `last_epoch`.
  std::vector<UserId> take_preempted_users(Epoch last_epoch) {
    const auto first = preempted_users_.begin();
    if (first == preempted_users_.end() || first->first > last_epoch) return {};
    return std::move(preempted_users_.extract(first).mapped());
  }

  /// Notes that a map gave `user` units outside a floor. The next map can end them, so a backlog
  /// must not delay their retention.
  void note_unretained_units(UserId user) { unretained_users_.push_back(user); }
  std::vector<UserId> take_unretained_users() { return std::exchange(unretained_users_, {}); }

  void prefetch_user(UserId user) const { timers_.prefetch_timer(users_.get_index(user)); }
  bool has_backlog() const { return timers_.has_backlog(); }
  bool has_due_minimums() const { return timers_.has_priority_backlog(); }
  Time get_next_tick() const { return timers_.get_next_tick(); }

 private:
  UserRange users_;
  TimerWheel timers_;
  std::map<Epoch, std::vector<UserId>> preempted_users_;
  std::vector<UserId> unretained_users_;
};

}  // namespace skylease::terminal

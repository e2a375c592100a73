#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "terminal/terminal.hpp"
#include "terminal/timer_wheel.hpp"

namespace skylease::terminal {

/// Each class has its own queue, so that a backlog of one does not delay the classes before it.
enum class ReviewClass : std::uint8_t {
  minimum,   ///< Any review of an admitted minimum. These get half of the turns.
  recovery,  ///< Any review of a terminal that has lost a link and waits for a grant.
  deadline,  ///< A promise depends on it: a link can have ended, or the terminal has none.
  routine,   ///< It follows a change of demand or grants, or belongs to a newcomer.
  none
};

/// The time of each terminal's next review. A review can come early, and clears the time, so every
/// review schedules all deadlines that remain.
class ReviewQueue {
 public:
  ReviewQueue(UserRange users, Time now)
      : users_(users),
        states_(users.user_count),
        deadline_timers_(users.user_count, now),
        routine_timers_(users.user_count, now) {}

  void extend_users(std::uint32_t user_count);
  /// These two make `user` due at the first tick at or after `time`, unless it is due earlier.
  void schedule_review(UserId user, Time time) {
    schedule_timer(user, time, ReviewClass::deadline);
  }
  void schedule_routine_review(UserId user, Time time) {
    schedule_timer(user, time, ReviewClass::routine);
  }
  /// Makes `user` due within `max_horizon_epochs`, in the same tick as the users with neighbouring
  /// indexes. Those share their memory pages, and mostly their tile.
  void schedule_periodic_review(UserId user, Epoch epoch);
  /// Makes `user` due at once with a deadline if `priority` is urgent, and else at the next tick.
  void request_review(UserId user, Priority priority) {
    if (priority == Priority::urgent) return start_review(user, ReviewClass::deadline);
    schedule_routine_review(user, get_next_tick());
  }
  /// If the admitted `terminal` has no link, limits the wait of its routine review from `now` on.
  void schedule_link_check(const Terminal& terminal, Time now);
  /// Makes `user` due at once.
  void start_review(UserId user, ReviewClass review_class) {
    enqueue_user(users_.get_index(user), review_class);
  }
  /// Puts all reviews of `terminal`, also a due one, at least into the class that its state needs.
  void update_class(const Terminal& terminal);
  /// Removes and returns the user that became due first in the class whose turn it is.
  std::optional<UserId> pop_due_user(Time now);
  /// Returns for how long the oldest review that is not routine has been due.
  Duration get_delay(Time now) const;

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

  void prefetch_user(UserId user) const {
    prefetch_object(states_[users_.get_index(user)]);
    deadline_timers_.prefetch_timer(users_.get_index(user));
    routine_timers_.prefetch_timer(users_.get_index(user));
  }
  bool has_backlog() const { return !std::ranges::all_of(queues_, &std::deque<DueUser>::empty); }
  bool has_due_minimums() const { return has_due_users(ReviewClass::minimum); }
  Time get_next_tick() const { return deadline_timers_.get_next_tick(); }

 private:
  struct UserState {
    ReviewClass lowest_class = ReviewClass::routine;
    ReviewClass queued_class = ReviewClass::none;  ///< Entries in other queues are obsolete.
  };

  struct DueUser {
    std::uint32_t index = 0;
    Time time{};
  };

  bool has_due_users(ReviewClass review_class) const {
    return !queues_[to_index(review_class)].empty();
  }
  Time get_last_tick() const { return get_next_tick() - TimerWheel::tick_duration; }
  void schedule_timer(UserId user, Time time, ReviewClass review_class);
  void enqueue_user(std::uint32_t index, ReviewClass review_class);
  void enqueue_due_users(Time now);
  /// Requires a backlog.
  ReviewClass choose_class();

  UserRange users_;
  std::vector<UserState> states_;
  TimerWheel deadline_timers_;
  TimerWheel routine_timers_;
  std::array<std::deque<DueUser>, to_index(ReviewClass::none)> queues_;
  ReviewClass last_class_ = ReviewClass::none;
  unsigned turn_count_ = 0;
  std::map<Epoch, std::vector<UserId>> preempted_users_;
  std::vector<UserId> unretained_users_;
};

}  // namespace skylease::terminal

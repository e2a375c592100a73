#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "core/prefetch.hpp"
#include "core/time.hpp"

namespace skylease::terminal {

/// Returns the first multiple of `interval` after `time`.
constexpr Time get_next_multiple(Time time, Duration interval) {
  return time - (time % interval + interval) % interval + interval;
}

/// One timer for each index below `timer_count`, with constant cost per operation. A timer that is
/// more than 10 s ahead expires early, so its owner must check the deadline and schedule it again.
class TimerWheel {
 public:
  static constexpr Duration tick_duration = 10ms;

  TimerWheel(std::uint32_t timer_count, Time now);

  /// Adds unset timers until there are `timer_count`.
  void extend_timers(std::uint32_t timer_count);
  /// Sets the timer to the first tick at or after `deadline`, unless it is set to an earlier one.
  void schedule_timer(std::uint32_t index, Time deadline);
  /// Unsets the timer, which must not have expired.
  void cancel_timer(std::uint32_t index);
  /// Clears and returns the timer that expired first.
  std::optional<std::uint32_t> pop_expired(Time now);

  void prefetch_timer(std::uint32_t index) const { prefetch_object(deadline_ticks_[index]); }
  bool has_backlog() const { return !expired_.empty(); }
  Time get_next_tick() const { return (tick_ + 1) * tick_duration; }

 private:
  std::vector<std::uint32_t>& get_slot(std::int64_t tick);

  std::int64_t tick_;
  std::vector<std::int64_t> deadline_ticks_;
  /// An entry is obsolete if its tick is not the one in `deadline_ticks_`.
  std::vector<std::vector<std::uint32_t>> slots_;
  std::deque<std::uint32_t> expired_;
};

}  // namespace skylease::terminal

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

/// One timer for each index below `timer_count`, with constant cost per operation. Setting a
/// distant timer writes only its own two bytes, and a sequential scan finds it shortly before it is
/// due.
class TimerWheel {
 public:
  static constexpr Duration tick_duration = 10ms;
  /// A later timer expires early, so its owner must check the deadline and schedule it again.
  static constexpr Duration max_delay = 5min;

  TimerWheel(std::uint32_t timer_count, Time now);

  /// Adds unset timers until there are `timer_count`.
  void extend_timers(std::uint32_t timer_count);
  /// Sets the timer to the first tick at or after `time`, unless it is set to an earlier one.
  void schedule_timer(std::uint32_t index, Time time);
  /// Unsets the timer, which must not have expired.
  void cancel_timer(std::uint32_t index);
  /// Adds the timers that are due by `now` to the backlog.
  void advance_ticks(Time now);
  /// Clears and returns the timer that expired first.
  std::optional<std::uint32_t> pop_expired(Time now);

  void prefetch_timer(std::uint32_t index) const { prefetch_object(deadlines_[index]); }
  const std::deque<std::uint32_t>& get_backlog() const { return expired_; }
  bool has_backlog() const { return !expired_.empty(); }
  Time get_next_tick() const { return (tick_ + 1) * tick_duration; }

 private:
  std::vector<std::uint32_t>& get_slot(std::int64_t tick);
  /// Adds the near deadlines among this tick's share of the timers to their slots.
  void scan_deadlines();

  std::int64_t tick_;
  /// The low bits of each timer's tick. Two bytes each keep the array within a few pages.
  std::vector<std::uint16_t> deadlines_;
  /// An entry is obsolete if the deadline of its timer is not the tick of its slot.
  std::vector<std::vector<std::uint32_t>> slots_;
  std::deque<std::uint32_t> expired_;
};

}  // namespace skylease::terminal

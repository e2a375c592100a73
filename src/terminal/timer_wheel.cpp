#include "terminal/timer_wheel.hpp"

#include <algorithm>
#include <limits>
#include <utility>

namespace skylease::terminal {
namespace {

constexpr std::int64_t slot_count = 1024;
constexpr std::int64_t unset_tick = std::numeric_limits<std::int64_t>::max();
constexpr std::int64_t expired_tick = std::numeric_limits<std::int64_t>::min();

std::int64_t round_up_to_tick(Time time) {
  const std::int64_t quotient = time / TimerWheel::tick_duration;
  return quotient * TimerWheel::tick_duration < time ? quotient + 1 : quotient;
}

}  // namespace

TimerWheel::TimerWheel(std::uint32_t timer_count, Time now)
    : tick_(round_up_to_tick(now + 1us) - 1),
      deadline_ticks_(timer_count, unset_tick),
      slots_(slot_count) {}

void TimerWheel::extend_timers(std::uint32_t timer_count) {
  deadline_ticks_.resize(timer_count, unset_tick);
}

std::vector<std::uint32_t>& TimerWheel::get_slot(std::int64_t tick) {
  return slots_[tick & (slot_count - 1)];
}

void TimerWheel::schedule_timer(std::uint32_t index, Time deadline) {
  if (deadline == infinite_time) return;
  const std::int64_t tick = std::min(round_up_to_tick(deadline), tick_ + slot_count);
  if (tick >= deadline_ticks_[index]) return;
  if (tick <= tick_) {
    deadline_ticks_[index] = expired_tick;
    expired_.push_back(index);
  } else {
    deadline_ticks_[index] = tick;
    get_slot(tick).push_back(index);
  }
}

void TimerWheel::cancel_timer(std::uint32_t index) { deadline_ticks_[index] = unset_tick; }

std::optional<std::uint32_t> TimerWheel::pop_expired(Time now) {
  while (get_next_tick() <= now) {
    for (const std::uint32_t index : std::exchange(get_slot(++tick_), {})) {
      if (deadline_ticks_[index] != tick_) continue;
      deadline_ticks_[index] = expired_tick;
      expired_.push_back(index);
    }
  }
  if (!has_backlog()) return std::nullopt;
  const std::uint32_t index = expired_.front();
  expired_.pop_front();
  deadline_ticks_[index] = unset_tick;
  return index;
}

}  // namespace skylease::terminal

#include "terminal/timer_wheel.hpp"

#include <algorithm>
#include <utility>

namespace skylease::terminal {
namespace {

constexpr std::int64_t slot_count = 1024;
constexpr std::uint16_t unset_slot = slot_count;
constexpr std::uint16_t expired_slot = slot_count + 1;

std::uint16_t get_slot(std::int64_t tick) { return tick & (slot_count - 1); }

std::int64_t round_up_to_tick(Time time) {
  const std::int64_t quotient = time / TimerWheel::tick_duration;
  return quotient * TimerWheel::tick_duration < time ? quotient + 1 : quotient;
}

}  // namespace

TimerWheel::TimerWheel(std::uint32_t timer_count, Time now)
    : tick_(round_up_to_tick(now + 1us) - 1),
      timer_slots_(timer_count, unset_slot),
      slots_(slot_count) {}

void TimerWheel::extend_timers(std::uint32_t timer_count) {
  timer_slots_.resize(timer_count, unset_slot);
}

void TimerWheel::schedule_timer(std::uint32_t index, Time deadline) {
  std::uint16_t& slot = timer_slots_[index];
  if (deadline == infinite_time || slot == expired_slot) return;
  const std::int64_t tick = std::min(round_up_to_tick(deadline), tick_ + slot_count);
  if (slot != unset_slot && tick >= tick_ + 1 + get_slot(slot - (tick_ + 1))) return;
  if (tick <= tick_) {
    slot = expired_slot;
    expired_.push_back(index);
  } else {
    slot = get_slot(tick);
    slots_[slot].push_back(index);
  }
}

void TimerWheel::cancel_timer(std::uint32_t index) { timer_slots_[index] = unset_slot; }

void TimerWheel::advance_ticks(Time now) {
  while (get_next_tick() <= now) {
    const std::uint16_t slot = get_slot(++tick_);
    const std::vector<std::uint32_t> indexes = std::exchange(slots_[slot], {});
    for (const std::uint32_t index : indexes) prefetch_timer(index);
    for (const std::uint32_t index : indexes) {
      if (timer_slots_[index] != slot) continue;
      timer_slots_[index] = expired_slot;
      expired_.push_back(index);
    }
  }
}

std::optional<std::uint32_t> TimerWheel::pop_expired(Time now) {
  advance_ticks(now);
  if (!has_backlog()) return std::nullopt;
  const std::uint32_t index = expired_.front();
  expired_.pop_front();
  timer_slots_[index] = unset_slot;
  return index;
}

}  // namespace skylease::terminal

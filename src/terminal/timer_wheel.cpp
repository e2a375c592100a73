#include "terminal/timer_wheel.hpp"

#include <algorithm>
#include <utility>

namespace skylease::terminal {
namespace {

/// Each timer is scanned once in this many ticks. Only nearer deadlines are in a slot.
constexpr std::int64_t scan_interval_ticks = 64;
constexpr std::int64_t slot_count = 2 * scan_interval_ticks;
constexpr std::size_t timers_per_scan_block = 1024;
/// A slot frees its memory after a larger burst.
constexpr std::size_t max_retained_slot_size = 512;

/// A deadline is stored as its tick modulo this.
constexpr std::int64_t tick_modulus = 1 << 15;
constexpr std::uint16_t unset_deadline = tick_modulus;
constexpr std::uint16_t expired_deadline = tick_modulus + 1;
static_assert(TimerWheel::max_delay < tick_modulus * TimerWheel::tick_duration);

std::uint16_t wrap_tick(std::int64_t tick) { return tick & (tick_modulus - 1); }

std::int64_t round_up_to_tick(Time time) {
  const std::int64_t quotient = time / TimerWheel::tick_duration;
  return quotient * TimerWheel::tick_duration < time ? quotient + 1 : quotient;
}

}  // namespace

TimerWheel::TimerWheel(std::uint32_t timer_count, Time now)
    : tick_(round_up_to_tick(now + 1us) - 1),
      deadlines_(timer_count, unset_deadline),
      slots_(slot_count) {}

void TimerWheel::extend_timers(std::uint32_t timer_count) {
  deadlines_.resize(timer_count, unset_deadline);
}

std::vector<std::uint32_t>& TimerWheel::get_slot(std::int64_t tick) {
  return slots_[tick & (slot_count - 1)];
}

void TimerWheel::schedule_timer(std::uint32_t index, Time time) {
  std::uint16_t& deadline = deadlines_[index];
  if (time == infinite_time || deadline == expired_deadline) return;
  const std::int64_t tick = std::min(round_up_to_tick(time), tick_ + max_delay / tick_duration);
  if (deadline != unset_deadline && tick - tick_ >= wrap_tick(deadline - tick_)) return;
  if (tick <= tick_) {
    deadline = expired_deadline;
    expired_.push_back(index);
    return;
  }
  deadline = wrap_tick(tick);
  if (tick - tick_ <= scan_interval_ticks) get_slot(tick).push_back(index);
}

void TimerWheel::cancel_timer(std::uint32_t index) { deadlines_[index] = unset_deadline; }

void TimerWheel::scan_deadlines() {
  const std::uint16_t current_tick = wrap_tick(tick_);
  for (std::size_t start = (tick_ & (scan_interval_ticks - 1)) * timers_per_scan_block;
       start < deadlines_.size(); start += scan_interval_ticks * timers_per_scan_block) {
    const std::size_t end = std::min(start + timers_per_scan_block, deadlines_.size());
    for (std::size_t index = start; index < end; ++index) {
      const std::uint16_t deadline = deadlines_[index];
      // The highest bit of an unset or expired timer makes it distant, without a second branch.
      if ((wrap_tick(deadline - current_tick) | (deadline & tick_modulus)) < scan_interval_ticks)
        get_slot(deadline).push_back(index);
    }
  }
}

void TimerWheel::advance_ticks(Time now) {
  while (get_next_tick() <= now) {
    ++tick_;
    scan_deadlines();
    std::vector<std::uint32_t>& indexes = get_slot(tick_);
    for (const std::uint32_t index : indexes) prefetch_timer(index);
    for (const std::uint32_t index : indexes) {
      if (deadlines_[index] != wrap_tick(tick_)) continue;
      deadlines_[index] = expired_deadline;
      expired_.push_back(index);
    }
    indexes.clear();
    if (indexes.capacity() > max_retained_slot_size) indexes.shrink_to_fit();
  }
}

std::optional<std::uint32_t> TimerWheel::pop_expired(Time now) {
  advance_ticks(now);
  if (!has_backlog()) return std::nullopt;
  const std::uint32_t index = expired_.front();
  expired_.pop_front();
  deadlines_[index] = unset_deadline;
  return index;
}

}  // namespace skylease::terminal

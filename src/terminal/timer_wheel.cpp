#include "terminal/timer_wheel.hpp"

#include <algorithm>
#include <utility>

namespace skylease::terminal {
namespace {

/// Each timer is scanned once in this many ticks. Only nearer deadlines are in a slot.
constexpr std::int64_t scan_interval_ticks = 64;
constexpr std::int64_t slot_count = 2 * scan_interval_ticks;
constexpr std::size_t timers_per_scan_block = 1024;
/// The number of deadlines is padded to a multiple of this.
constexpr std::size_t timers_per_vector = 16;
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
    : tick_(round_up_to_tick(now + 1us) - 1), slots_(slot_count) {
  extend_timers(timer_count);
}

void TimerWheel::extend_timers(std::uint32_t timer_count) {
  const std::size_t vector_count = (timer_count + timers_per_vector - 1) / timers_per_vector;
  deadlines_.resize(vector_count * timers_per_vector, unset_deadline);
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
  const auto is_near = [current_tick](std::uint16_t deadline) {
    // The highest bit of an unset or expired timer makes it distant, without a branch.
    const std::uint16_t delay = wrap_tick(deadline - current_tick) | (deadline & tick_modulus);
    return delay < std::uint16_t{scan_interval_ticks};
  };
  for (std::size_t start = (tick_ & (scan_interval_ticks - 1)) * timers_per_scan_block;
       start < deadlines_.size(); start += scan_interval_ticks * timers_per_scan_block) {
    const std::size_t end = std::min(start + timers_per_scan_block, deadlines_.size());
    for (std::size_t first = start; first < end; first += timers_per_vector) prefetch_timer(first);
    for (std::size_t first = start; first < end; first += timers_per_vector) {
      // The compiler vectorizes this loop.
      std::uint16_t near_count = 0;
      for (std::size_t offset = 0; offset < timers_per_vector; ++offset)
        near_count += is_near(deadlines_[first + offset]);
      for (std::size_t index = first; near_count > 0; ++index) {
        if (!is_near(deadlines_[index])) continue;
        get_slot(deadlines_[index]).push_back(index);
        --near_count;
      }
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

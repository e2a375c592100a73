// The order in which both runtimes pass datagrams and timers to a node that is behind.
#pragma once

#include <algorithm>
#include <array>
#include <string_view>
#include <utility>

#include "core/node.hpp"
#include "protocol/input_limits.hpp"

namespace skylease {

/// A node handles a message only while none of an earlier class has arrived.
enum class InputClass : std::uint8_t {
  peer,  ///< Raft must not wait for a flood.
  regular,
  downlink,  ///< Answers, at a gateway. Plans must not wait behind a flood of refusals.
  /// Requests and reports, whose volume has no bound. Lease reports, claims and the
  /// acknowledgements of plans must not wait behind them.
  uplink
};
inline constexpr std::size_t input_class_count = 4;

/// Returns the class of a message to a node of `role`.
constexpr InputClass get_input_class(Role role, const Envelope& envelope,
                                     std::string_view payload) {
  if (role == Role::registry && envelope.source.role == Role::registry) return InputClass::peer;
  if (role == Role::gateway && is_bulk_message(envelope, payload))
    return payload.starts_with(uplink_message_tag) ? InputClass::uplink : InputClass::downlink;
  if (role != Role::controller) return InputClass::regular;
  if (envelope.source.role != Role::access_node) return InputClass::peer;
  return payload.starts_with(uplink_message_tag) ? InputClass::uplink : InputClass::regular;
}

/// A busy node handles datagrams once per interval instead of waking for each one.
constexpr Duration get_batch_interval(Role role) {
  return role == Role::gateway || role == Role::terminal_host ? 5ms : 1ms;
}

/// Returns the class of the next message for a node of `role`, given the earliest arrival time in
/// each class. One must be at most `now`. A gateway's expired bulk messages go ahead of regular
/// ones, which it would otherwise discard for the input delay that those cause.
constexpr InputClass select_input_class(Role role,
                                        const std::array<Time, input_class_count>& arrivals,
                                        Time now) {
  if (arrivals[to_index(InputClass::peer)] <= now) return InputClass::peer;
  for (const InputClass bulk_class : {InputClass::downlink, InputClass::uplink}) {
    if (role == Role::gateway && arrivals[to_index(bulk_class)] < now - get_max_bulk_delay(role))
      return bulk_class;
  }
  for (const InputClass due_class : {InputClass::regular, InputClass::downlink}) {
    if (arrivals[to_index(due_class)] <= now) return due_class;
  }
  return InputClass::uplink;
}

/// Decides whether a node's due timer or its waiting messages come first.
///
/// Messages that were waiting when the timer was found due come first, so that a node does not time
/// out peers whose datagrams have arrived. A flood defers the timer by `deferral` only. After a
/// stall, such as SIGSTOP, the backlog is larger, so the limit is the length of the stall, up to
/// `max_catch_up`.
class TimerGate {
 public:
  static constexpr Duration max_deferral = 15ms;
  static constexpr Duration max_catch_up = 100ms;

  explicit TimerGate(Time now, Duration deferral = max_deferral)
      : deferral_(deferral), previous_call_(now) {}

  /// Call once per iteration of the event loop. `oldest_arrival` is the earliest arrival time that
  /// an undelivered message can have.
  bool should_fire_timer(Time now, bool is_timer_due, Time oldest_arrival) {
    const Duration gap = now - std::exchange(previous_call_, now);
    // One extension per timer, or a series of slow message handlers would starve it.
    if (gap > max_deferral && !std::exchange(is_extended_, true)) {
      catch_up_end_ = now + std::min(gap, max_catch_up);
      due_since_ = infinite_time;
    }
    if (is_timer_due) {
      due_since_ = std::min(due_since_, now);
      const Time deferral_end = std::max(due_since_ + deferral_, catch_up_end_);
      if (oldest_arrival <= due_since_ && now < deferral_end) return false;
    }
    due_since_ = infinite_time;
    is_extended_ = false;
    return is_timer_due;
  }

 private:
  Duration deferral_;
  Time previous_call_;
  Time due_since_ = infinite_time;
  Time catch_up_end_ = Time::min();
  bool is_extended_ = false;
};

inline TimerGate make_timer_gate(Role role, Time now) {
  // The load generator must not wait for a burst of maps. A host corrects its timeouts for
  // lateness.
  constexpr Duration host_deferral = 4ms;
  return TimerGate(now, role == Role::terminal_host ? host_deferral : TimerGate::max_deferral);
}

}  // namespace skylease

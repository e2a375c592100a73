// Derives the extension of failure timeouts from measured delays. See journal/control-overload.md.
#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <vector>

#include "core/timing.hpp"

namespace skylease {

/// One long delay is a fault, such as a pause, and must not slow the detection of the next one.
/// Recurring delays are an overload, to which every reaction to a timeout would add.
class OverloadMonitor {
 public:
  /// A busy node on a healthy machine has shorter delays.
  static constexpr Duration min_delay = 100ms;
  /// This many delays within `window` are an overload.
  static constexpr std::size_t min_delay_count = 3;
  static constexpr Duration window = 5s;
  /// A node that has had no delay for this long is not overloaded, whatever preceded that.
  static constexpr Duration recovery_duration = 2s;
  /// A failure can follow any delays, so an extended failover must leave time for adoptions.
  static constexpr Duration max_extension = 600ms;
  /// Outlasts the extended timeouts, so that they apply while the peer is silent.
  static constexpr Duration announcement_lifetime = 2 * max_extension;

  /// Records that this node's work was `delay` late at `now`.
  void add_delay(Duration delay, Time now) {
    if (delay < min_delay) return;
    recovery_time_ = now + recovery_duration;
    // All messages that waited during one stall are one delay.
    if (!delays_.empty() && now - delay < delays_.back().time) {
      delays_.back().duration = std::max(delays_.back().duration, delay);
      return;
    }
    std::erase_if(delays_, [&](const Delay& other) { return other.time <= now - window; });
    delays_.push_back({now, delay});
  }

  /// Records the `get_own_extension` of a peer. The highest recent one applies.
  void add_announcement(Duration extension, Time now) {
    extension = std::min(extension, max_extension);
    if (extension < get_announced_extension(now)) return;
    announced_extension_ = extension;
    announcement_expiry_ = now + announcement_lifetime;
  }

  /// Returns 0 unless this node is overloaded. A node announces only this value, so that none
  /// circulates between peers.
  Duration get_own_extension(Time now) const {
    if (now >= recovery_time_) return 0ms;
    std::array<Duration, min_delay_count> longest{};
    for (const Delay& delay : delays_) {
      if (delay.time <= now - window || delay.duration <= longest.back()) continue;
      longest.back() = delay.duration;
      std::ranges::sort(longest, std::greater());
    }
    return std::clamp<Duration>(delay_factor * longest.back() - usual_tolerance, 0ms,
                                max_extension);
  }
  Duration get_announced_extension(Time now) const {
    return now < announcement_expiry_ ? announced_extension_ : 0ms;
  }
  Duration get_extension(Time now) const {
    return std::max(get_own_extension(now), get_announced_extension(now));
  }

 private:
  struct Delay {
    Time time{};
    Duration duration{};
  };

  /// A round trip can be delayed at both ends, and by more than the delay that recurs.
  static constexpr int delay_factor = 4;
  /// About the delay that the timeouts tolerate without an extension.
  static constexpr Duration usual_tolerance = 300ms;

  std::vector<Delay> delays_;  ///< At most `window / min_delay` + 1, because they do not overlap.
  Time recovery_time_ = Time::min();
  Duration announced_extension_{};
  Time announcement_expiry_ = Time::min();
};

}  // namespace skylease

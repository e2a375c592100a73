#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "core/time.hpp"

namespace skylease::controller {

/// Measures the share of time for which a leader is behind its timer. Terminal hosts throttle their
/// newcomers by it, because a late receipt does not tell a busy CPU from a lossy relay.
class StallMeter {
 public:
  explicit StallMeter(Time now) : period_start_(now) {}

  void add_timer_delay(Duration delay) {
    stall_ += std::max(delay - usual_delay, Duration::zero());
  }
  /// Makes the time since the last call the measured period.
  void end_period(Time now) {
    const Duration period =
        std::max<Duration>(now - std::exchange(period_start_, now), epoch_duration);
    stall_percent_ = std::min<std::int64_t>(100 * std::exchange(stall_, {}) / period, 100);
  }
  std::uint32_t get_stall_percent() const { return stall_percent_; }

 private:
  static constexpr Duration usual_delay = 3ms;

  Time period_start_;
  Duration stall_{};
  std::uint32_t stall_percent_ = 0;
};

}  // namespace skylease::controller

// Detects a CPU shortage from the lateness of a process's wake-ups. See journal/map-spread.md.
#pragma once

#include <algorithm>

#include "core/time.hpp"

namespace skylease::runtime {

class WakeUpMonitor {
 public:
  /// Records a wait that ended at `now`, `latency` after its timeout.
  void add_latency(Duration latency, Time now) {
    if (latency > long_latency) long_latency_expiry_ = now + long_latency_memory;
    mean_latency_ += (std::min(latency, long_latency) - mean_latency_) / smoothing_divisor;
  }

  /// One wake-up is enough for this.
  bool has_recent_long_latency(Time now) const { return now < long_latency_expiry_; }
  /// This needs many, so a pause does not cause it.
  bool has_high_mean_latency() const { return mean_latency_ > high_mean_latency; }

 private:
  static constexpr Duration long_latency = 3ms;
  static constexpr Duration long_latency_memory = 500ms;
  static constexpr Duration high_mean_latency = 800us;
  static constexpr int smoothing_divisor = 32;

  Time long_latency_expiry_ = Time::min();
  Duration mean_latency_{};
};

}  // namespace skylease::runtime

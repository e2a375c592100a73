#pragma once

#include <chrono>

#include "core/time.hpp"

namespace skylease::runtime {

/// True time on one machine. It is monotonic, so setting the wall clock does not affect a run.
class RunClock {
 public:
  using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;

  /// `origin` is the instant of time 0.
  explicit RunClock(Instant origin) : origin_(origin) {}

  static RunClock from_current_time(Time now) { return RunClock(get_instant() - now); }
  static RunClock from_start_time(std::chrono::sys_time<Duration> start_time) {
    return from_current_time(std::chrono::floor<Duration>(std::chrono::system_clock::now()) -
                             start_time);
  }

  Time get_time() const { return get_instant() - origin_; }
  Instant to_instant(Time time) const { return origin_ + time; }

 private:
  static Instant get_instant() {
    return std::chrono::floor<Duration>(std::chrono::steady_clock::now());
  }

  Instant origin_;
};

}  // namespace skylease::runtime

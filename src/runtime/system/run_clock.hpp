#pragma once

#include <chrono>

#include "core/time.hpp"
#include "runtime/system/clock_correction.hpp"

namespace skylease::runtime {

/// True time on one machine. It is monotonic, so setting the wall clock does not affect a run.
class RunClock {
 public:
  using Instant = MonotonicInstant;

  /// `origin` is the instant of time 0, before any `correction`.
  explicit RunClock(Instant origin, std::shared_ptr<const ClockCorrection> correction = nullptr)
      : origin_(origin), correction_(std::move(correction)) {}

  static RunClock from_current_time(Time now) { return RunClock(get_monotonic_instant() - now); }
  static RunClock from_start_time(std::chrono::sys_time<Duration> start_time) {
    return from_current_time(std::chrono::floor<Duration>(std::chrono::system_clock::now()) -
                             start_time);
  }

  Time get_time() const {
    return (correction_ ? correction_->get_corrected_instant() : get_monotonic_instant()) - origin_;
  }
  /// The result assumes that the correction stays as it is now.
  Instant to_instant(Time time) const {
    return correction_ ? get_monotonic_instant() - get_time() + time : origin_ + time;
  }
  Instant get_origin() const { return origin_; }
  /// Returns the instant of time 0 once the correction has reached its target.
  Instant get_corrected_origin() const {
    return correction_ ? origin_ - correction_->get_target() : origin_;
  }
  bool has_correction() const { return correction_ != nullptr; }

 private:
  Instant origin_;
  std::shared_ptr<const ClockCorrection> correction_;
};

}  // namespace skylease::runtime

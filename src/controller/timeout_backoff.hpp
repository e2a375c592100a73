#pragma once

#include <algorithm>

#include "core/time.hpp"

namespace skylease::controller {

/// Lengthens the retry delay of `commit_timeout` while a replica keeps sending many of them. Each
/// repeated request costs the hosts, access nodes and gateways whose overload can be the cause.
class TimeoutBackoff {
 public:
  /// Counts one timeout, and returns the factor for its retry delay.
  std::uint32_t add_timeout(Time now) {
    if (now >= window_end_) {
      const bool was_overloaded = count_ >= min_overload_count && now < window_end_ + window;
      overloaded_window_count_ = was_overloaded ? overloaded_window_count_ + 1 : 0;
      window_end_ = now + window;
      count_ = 0;
    }
    ++count_;
    return std::clamp(overloaded_window_count_, 1U, max_factor);
  }

 private:
  /// A burst that a leader can decide ends within two windows.
  static constexpr Duration window = 4s;
  static constexpr std::size_t min_overload_count = 4000;
  static constexpr std::uint32_t max_factor = 6;

  Time window_end_ = Time::min();
  std::size_t count_ = 0;  ///< In the current window.
  std::uint32_t overloaded_window_count_ = 0;
};

}  // namespace skylease::controller

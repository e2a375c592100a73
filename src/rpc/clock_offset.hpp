#pragma once

#include <algorithm>
#include <optional>

#include "core/time.hpp"

namespace skylease::rpc {

/// A lower bound of another clock minus this node's, from the readings in received messages. It is
/// too low by the shortest recent delay. Old samples are dropped, so drift does not accumulate.
class ClockOffset {
 public:
  /// `reading` was taken from the other clock no later than `now`.
  void add_sample(Time reading, Time now) {
    if (!current_ || now >= window_start_ + window_duration) {
      previous_ = now < window_start_ + 2 * window_duration ? current_ : std::nullopt;
      current_.reset();
      window_start_ = now;
    }
    current_ = std::max(current_, std::optional(reading - now));
  }

  /// Returns nothing before the first sample.
  std::optional<Duration> get_lower_bound() const { return std::max(current_, previous_); }

 private:
  static constexpr Duration window_duration = 10s;

  Time window_start_{};
  std::optional<Duration> current_;  ///< The highest sample since `window_start_`.
  std::optional<Duration> previous_;
};

}  // namespace skylease::rpc

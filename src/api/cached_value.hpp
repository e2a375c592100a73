#pragma once

#include <algorithm>
#include <chrono>
#include <functional>
#include <memory>
#include <mutex>

#include "core/time.hpp"

namespace skylease::api {

/// Computes a value on demand, at most once per `max_age` however many threads ask. The age
/// counts from the start of the computation. Callers that wait for one share its result.
template <typename Value>
class CachedValue {
 public:
  CachedValue(Duration max_age, std::function<Value()> compute_value)
      : max_age_(max_age), compute_value_(std::move(compute_value)) {}

  /// An exception of `compute_value` is passed on and not cached.
  std::shared_ptr<const Value> get_value() {
    const Clock::time_point call_time = Clock::now();
    const std::lock_guard lock(mutex_);
    if (!value_ || call_time >= expiry_) {
      const Clock::time_point start = Clock::now();
      value_ = std::make_shared<const Value>(compute_value_());
      expiry_ = std::max(start + max_age_, Clock::now());
    }
    return value_;
  }

 private:
  using Clock = std::chrono::steady_clock;

  const Duration max_age_;
  const std::function<Value()> compute_value_;
  std::mutex mutex_;
  std::shared_ptr<const Value> value_;
  Clock::time_point expiry_;
};

}  // namespace skylease::api

#pragma once

#include <algorithm>
#include <cstdint>

#include "core/time.hpp"

namespace skylease {

struct RateLimit {
  std::int64_t capacity;
  Duration interval;

  bool operator==(const RateLimit&) const = default;
};

/// Gains one token per `interval`, up to `capacity`. It starts full.
class TokenBucket {
 public:
  TokenBucket(std::int64_t capacity, Duration interval)
      : capacity_(capacity), interval_(interval) {}
  explicit TokenBucket(RateLimit limit) : TokenBucket(limit.capacity, limit.interval) {}

  /// Returns false, and takes nothing, if fewer than `reserved_count` tokens would remain.
  bool take_tokens(Time now, std::int64_t count, std::int64_t reserved_count = 0) {
    const Time full_time = std::max(full_time_, now) + count * interval_;
    if (full_time > now + (capacity_ - reserved_count) * interval_) return false;
    full_time_ = full_time;
    return true;
  }

 private:
  std::int64_t capacity_;
  Duration interval_;
  Time full_time_ = Time::min();
};

}  // namespace skylease

#pragma once

#include <chrono>
#include <cstdint>

namespace skylease {

using namespace std::chrono_literals;

using Duration = std::chrono::microseconds;
/// Time since the scenario's `run.start`. Negative while the cluster is starting.
using Time = std::chrono::microseconds;
/// Epoch k is the interval [100 k, 100 k + 100) ms.
using Epoch = std::int64_t;

inline constexpr Duration epoch_duration = 100ms;
inline constexpr Time infinite_time = Time::max();

constexpr Time get_epoch_start(Epoch epoch) { return epoch * epoch_duration; }

/// Returns the epoch that contains `time`.
constexpr Epoch get_epoch(Time time) {
  const Epoch quotient = time / epoch_duration;
  return get_epoch_start(quotient) > time ? quotient - 1 : quotient;
}

/// Stores an epoch in 32 bits, from 29 hours before the start for as long as tokens can name one.
class ShortEpoch {
 public:
  // NOLINTBEGIN(google-explicit-constructor): it stands for an `Epoch` in packed structures.
  constexpr ShortEpoch(Epoch epoch) : biased_epoch_(static_cast<std::uint32_t>(epoch + bias)) {}
  constexpr operator Epoch() const { return biased_epoch_ - bias; }
  // NOLINTEND(google-explicit-constructor)

 private:
  static constexpr Epoch bias = 1 << 20;

  std::uint32_t biased_epoch_;
};

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

constexpr Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace skylease

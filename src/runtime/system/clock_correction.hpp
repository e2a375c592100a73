#pragma once

#include <memory>

#include "core/time.hpp"
#include "runtime/system/posix.hpp"

namespace skylease::runtime {

using MonotonicInstant = std::chrono::time_point<std::chrono::steady_clock, Duration>;

inline MonotonicInstant get_monotonic_instant() {
  return std::chrono::floor<Duration>(std::chrono::steady_clock::now());
}

/// What all processes of a machine add to its monotonic clock, to keep the other machines' time.
/// It is in shared memory, and the corrected clock never moves back. Only one thread may change it.
class ClockCorrection {
 public:
  /// Creates the shared memory, with a correction of 0.
  ClockCorrection();
  /// Maps the memory of another process's `get_descriptor()`, for reading only.
  explicit ClockCorrection(const FileDescriptor& descriptor);

  int get_descriptor() const { return descriptor_.get(); }

  /// Returns the monotonic clock plus the correction.
  MonotonicInstant get_corrected_instant() const;
  /// Returns the correction at the end of the last slew.
  Duration get_target() const;

  /// Steps the clock forward by an `error` above `max_clock_error`, which nodes take for a pause.
  /// Otherwise it slews toward `error` for a short time. It does nothing during a slew.
  void correct_error(Duration error);

 private:
  struct Memory;

  FileDescriptor descriptor_;
  std::shared_ptr<Memory> memory_;
};

}  // namespace skylease::runtime

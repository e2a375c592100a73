#pragma once

#include <array>
#include <cstddef>

namespace skylease::terminal {

/// Limits a host's undecided first requests to one region, and so the rate of its admissions.
///
/// The input is the *overload*: 0 for the delays of an idle cluster, and 1 if one of them is at its
/// limit. Above 1 the window is closed, and shrinks. Below 1 it grows, the more slowly the
/// nearer the limit is, so the admitted load converges to that limit. Beyond a small size, only
/// decisions make it grow, so that it cannot outrun the measurement of its effect.
class RequestWindow {
 public:
  explicit RequestWindow(int initial_size) : initial_size_(initial_size), size_(initial_size) {}

  /// Call it once per epoch. `decided_count` requests have left the window since the last call, and
  /// `is_limiting` states that others have waited for it.
  void update_size(double overload, std::size_t decided_count, bool is_limiting);
  /// Returns 0 while the window is closed.
  std::size_t get_size() const;
  /// True unless the window has shrunk below its initial size, or is shrinking.
  bool is_open() const { return size_ >= initial_size_ && !is_closed_; }
  /// True if no recent overload has slowed its growth, so that its size is no measured limit.
  bool is_in_slow_start() const;
  /// Returns the median of the last samples, which a single pause does not change.
  double get_lasting_overload() const;

 private:
  double initial_size_;
  double size_;
  bool is_closed_ = false;
  double recent_overload_ = 0;  ///< 1 while it shrinks, and then decays.
  double peak_overload_ = 0;
  std::array<double, 5> samples_{};
  std::size_t sample_count_ = 0;
};

}  // namespace skylease::terminal

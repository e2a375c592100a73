#pragma once

#include <algorithm>
#include <cstdlib>

#include "core/time.hpp"

namespace skylease::runtime {

/// Detects a shortage of CPU time from how long the process waits for a CPU after its timeouts.
class CpuShortageDetector {
 public:
  void add_wake_up(Duration latency) {
    static const Duration max_prompt_latency(getenv("LAT") ? atoi(getenv("LAT")) : 1000000);
    score_ = std::clamp(score_ + (latency > max_prompt_latency ? 1 : -1), 0, max_score);
    if (score_ == 0 || score_ == max_score) has_shortage_ = score_ == max_score;
  }

  bool has_shortage() const { return has_shortage_; }

 private:
  static constexpr int max_score = 4;

  int score_ = 0;
  bool has_shortage_ = false;
};

}  // namespace skylease::runtime

#pragma once

#include <spdlog/common.h>

#include "runtime/system/task_thread.hpp"

namespace skylease::runtime {

/// While it exists, the default logger writes on `thread`. No other thread may log during its
/// construction or destruction.
class BackgroundLogging {
 public:
  explicit BackgroundLogging(TaskThread& thread);
  BackgroundLogging(const BackgroundLogging&) = delete;
  BackgroundLogging& operator=(const BackgroundLogging&) = delete;
  ~BackgroundLogging();

 private:
  spdlog::sink_ptr original_sink_;
};

}  // namespace skylease::runtime

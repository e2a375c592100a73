#pragma once

#include <condition_variable>
#include <mutex>

#include "core/time.hpp"

namespace skylease::api {

/// Counts the free streams. `std::counting_semaphore` of libstdc++ 12 can lose a wake-up.
class StreamSemaphore {
 public:
  explicit StreamSemaphore(std::size_t count) : count_(count) {}

  bool try_acquire_for(Duration timeout) {
    std::unique_lock lock(mutex_);
    if (!released_.wait_for(lock, timeout, [this] { return count_ > 0; })) return false;
    --count_;
    return true;
  }

  void release() {
    const std::lock_guard lock(mutex_);
    ++count_;
    released_.notify_one();
  }

 private:
  std::mutex mutex_;
  std::condition_variable released_;
  std::size_t count_;
};

}  // namespace skylease::api

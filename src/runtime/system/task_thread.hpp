#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <limits>
#include <mutex>
#include <thread>

#include "core/time.hpp"

namespace skylease::runtime {

/// Runs tasks in order, so that a stalled disk or a long computation does not stop a node's event
/// loop. Thread-safe. Destruction waits for the submitted tasks.
class TaskThread {
 public:
  /// Numbers the tasks from 1.
  using Sequence = std::uint64_t;

  explicit TaskThread(std::size_t max_backlog_bytes = std::numeric_limits<std::size_t>::max());

  /// `task` holds `byte_count` bytes and must not throw. Blocks while earlier tasks hold
  /// `max_backlog_bytes`.
  Sequence submit_task(std::size_t byte_count, std::function<void()> task);
  bool is_complete(Sequence sequence);
  void wait_for_task(Sequence sequence);
  void wait_for_task(Sequence sequence, Duration timeout);

 private:
  struct Task {
    std::size_t byte_count = 0;
    std::function<void()> function;
  };

  void run_thread(const std::stop_token& stop);

  std::size_t max_backlog_bytes_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<Task> tasks_;
  std::size_t backlog_bytes_ = 0;
  Sequence submitted_count_ = 0;
  Sequence completed_count_ = 0;
  std::jthread thread_;
};

}  // namespace skylease::runtime

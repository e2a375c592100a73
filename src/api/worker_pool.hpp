#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>

namespace skylease::api {

/// Runs tasks that block, in order of arrival. Unlike `asio::thread_pool`, it has threads only
/// while it has work. A thread inherits the signal mask of the caller of `post_task`.
class WorkerPool {
 public:
  explicit WorkerPool(std::size_t max_thread_count) : max_thread_count_(max_thread_count) {}
  /// Waits for the running tasks, and drops the others.
  ~WorkerPool();

  /// `task` must not throw. Throws std::system_error if the pool has no thread and can start none.
  void post_task(std::function<void()> task);

 private:
  void run_tasks();

  const std::size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable task_posted_;
  std::condition_variable thread_ended_;
  std::deque<std::function<void()>> tasks_;
  std::size_t thread_count_ = 0;
  std::size_t idle_thread_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace skylease::api

#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <limits>
#include <map>
#include <mutex>
#include <string>

namespace skylease::api {

/// Whose task it is, and how many of that client's tasks can run at once.
struct TaskQuota {
  std::string client;
  std::size_t max_running_count = std::numeric_limits<std::size_t>::max();
};

/// Runs tasks that block, in order of arrival. Unlike `asio::thread_pool`, it has threads only
/// while it has work. A thread inherits the signal mask of the caller of `post_task`.
class WorkerPool {
 public:
  explicit WorkerPool(std::size_t max_thread_count) : max_thread_count_(max_thread_count) {}
  /// Waits for the running tasks, and drops the others.
  ~WorkerPool();

  /// `task` must not throw. Throws std::system_error if the pool has no thread and can start none.
  /// A task beyond its `quota` holds no thread, and delays no other client's task.
  void post_task(std::function<void()> task, const TaskQuota& quota = {});

 private:
  struct Client {
    std::size_t admitted_count = 0;  ///< Running, or in `tasks_`.
    std::deque<std::function<void()>> waiting_tasks;
  };
  using Clients = std::map<std::string, Client>;

  void finish_task(Clients::iterator client);
  void run_tasks();

  const std::size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable task_posted_;
  std::condition_variable thread_ended_;
  Clients clients_;
  std::deque<std::pair<std::function<void()>, Clients::iterator>> tasks_;
  std::size_t thread_count_ = 0;
  std::size_t idle_thread_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace skylease::api

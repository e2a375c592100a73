#include "api/worker_pool.hpp"

#include <thread>

#include "core/time.hpp"

namespace skylease::api {
namespace {

constexpr Duration idle_thread_timeout = 5s;

}  // namespace

WorkerPool::~WorkerPool() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  task_posted_.notify_all();
  thread_ended_.wait(lock, [this] { return thread_count_ == 0; });
}

void WorkerPool::post_task(std::function<void()> task, const TaskQuota& quota) {
  std::unique_lock lock(mutex_);
  const auto client = clients_.try_emplace(quota.client).first;
  if (client->second.admitted_count >= quota.max_running_count)
    return client->second.waiting_tasks.push_back(std::move(task));
  if (tasks_.size() >= idle_thread_count_ && thread_count_ < max_thread_count_) {
    try {
      std::thread(&WorkerPool::run_tasks, this).detach();
      ++thread_count_;
    } catch (const std::system_error&) {
      if (thread_count_ == 0) throw;
    }
  }
  ++client->second.admitted_count;
  tasks_.emplace_back(std::move(task), client);
  lock.unlock();
  task_posted_.notify_one();
}

void WorkerPool::finish_task(Clients::iterator client) {
  auto& [admitted_count, waiting_tasks] = client->second;
  if (!waiting_tasks.empty()) {
    tasks_.emplace_back(std::move(waiting_tasks.front()), client);
    waiting_tasks.pop_front();
  } else if (--admitted_count == 0) {
    clients_.erase(client);
  }
}

void WorkerPool::run_tasks() {
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_thread_count_;
    task_posted_.wait_for(lock, idle_thread_timeout,
                          [this] { return is_stopping_ || !tasks_.empty(); });
    --idle_thread_count_;
    if (is_stopping_ || tasks_.empty()) break;
    auto [task, client] = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
    task = nullptr;
    lock.lock();
    finish_task(client);
  }
  --thread_count_;
  thread_ended_.notify_one();
}

}  // namespace skylease::api

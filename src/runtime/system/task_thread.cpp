#include "runtime/system/task_thread.hpp"

namespace skylease::runtime {

TaskThread::TaskThread(std::size_t max_backlog_bytes)
    : max_backlog_bytes_(max_backlog_bytes),
      thread_([this](const std::stop_token& stop) { run_thread(stop); }) {}

TaskThread::Sequence TaskThread::submit_task(std::size_t byte_count, std::function<void()> task) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return backlog_bytes_ < max_backlog_bytes_; });
  backlog_bytes_ += byte_count;
  tasks_.push_back({byte_count, std::move(task)});
  const Sequence sequence = ++submitted_count_;
  lock.unlock();
  changed_.notify_all();
  return sequence;
}

bool TaskThread::is_complete(Sequence sequence) {
  const std::lock_guard lock(mutex_);
  return completed_count_ >= sequence;
}

void TaskThread::wait_for_task(Sequence sequence) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return completed_count_ >= sequence; });
}

void TaskThread::wait_for_task(Sequence sequence, Duration timeout) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, timeout, [&] { return completed_count_ >= sequence; });
}

void TaskThread::run_thread(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [this] { return !tasks_.empty(); })) {
    const Task task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task.function();
    lock.lock();
    backlog_bytes_ -= task.byte_count;
    ++completed_count_;
    changed_.notify_all();
  }
}

}  // namespace skylease::runtime

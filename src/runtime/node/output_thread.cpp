#include "runtime/node/output_thread.hpp"

namespace skylease::runtime {

OutputThread::OutputThread(std::size_t max_backlog_bytes)
    : max_backlog_bytes_(max_backlog_bytes),
      thread_([this](const std::stop_token& stop) { run_thread(stop); }) {}

OutputThread::Sequence OutputThread::submit_write(std::size_t byte_count,
                                                  std::function<void()> write) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return backlog_bytes_ < max_backlog_bytes_; });
  backlog_bytes_ += byte_count;
  writes_.push_back({byte_count, std::move(write)});
  const Sequence sequence = ++submitted_count_;
  lock.unlock();
  changed_.notify_all();
  return sequence;
}

bool OutputThread::is_complete(Sequence sequence) {
  const std::lock_guard lock(mutex_);
  return completed_count_ >= sequence;
}

void OutputThread::wait_for_write(Sequence sequence) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return completed_count_ >= sequence; });
}

void OutputThread::wait_for_write(Sequence sequence, Duration timeout) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, timeout, [&] { return completed_count_ >= sequence; });
}

void OutputThread::run_thread(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [this] { return !writes_.empty(); })) {
    const Write write = std::move(writes_.front());
    writes_.pop_front();
    lock.unlock();
    write.function();
    lock.lock();
    backlog_bytes_ -= write.byte_count;
    ++completed_count_;
    changed_.notify_all();
  }
}

}  // namespace skylease::runtime

#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "core/time.hpp"

namespace skylease::runtime {

/// Runs a node's history and log writes in order, so that a stalled disk does not stop its event
/// loop. Thread-safe. Destruction
/// waits for the submitted writes.
class OutputThread {
 public:
  /// Numbers the writes from 1.
  using Sequence = std::uint64_t;

  explicit OutputThread(std::size_t max_backlog_bytes);

  /// `write` holds `byte_count` bytes and must not throw. Blocks while earlier writes hold
  /// `max_backlog_bytes`.
  Sequence submit_write(std::size_t byte_count, std::function<void()> write);
  bool is_complete(Sequence sequence);
  void wait_for_write(Sequence sequence);
  void wait_for_write(Sequence sequence, Duration timeout);

 private:
  struct Write {
    std::size_t byte_count = 0;
    std::function<void()> function;
  };

  void run_thread(const std::stop_token& stop);

  std::size_t max_backlog_bytes_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<Write> writes_;
  std::size_t backlog_bytes_ = 0;
  Sequence submitted_count_ = 0;
  Sequence completed_count_ = 0;
  std::jthread thread_;
};

}  // namespace skylease::runtime

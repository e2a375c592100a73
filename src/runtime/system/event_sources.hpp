// Adapters between the launcher's Asio event loop and its clock and descriptors.
#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/steady_timer.hpp>
#include <functional>
#include <memory>

#include "runtime/system/run_clock.hpp"

namespace skylease::runtime {

/// Runs handlers until `is_done()` or until `timeout` has passed. Returns `is_done()`.
template <typename Predicate>
bool run_until(asio::io_context& io, Duration timeout, Predicate is_done) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!is_done()) {
    if (io.run_one_until(deadline) == 0) return is_done();
  }
  return true;
}

/// Calls a function at the times that the function itself returns.
class RepeatingTimer {
 public:
  /// `callback` returns the time of its next call, or `infinite_time`. If it throws, the exception
  /// leaves the event loop, and the call is repeated after `retry_delay`.
  RepeatingTimer(asio::io_context& io, const RunClock& clock, std::function<Time()> callback)
      : timer_(io), clock_(clock), callback_(std::make_shared<Callback>(std::move(callback))) {}

  /// Replaces the time of the next call.
  void schedule_call(Time time) {
    if (time == infinite_time) return;
    timer_.expires_at(clock_.to_instant(time));
    timer_.async_wait([this, weak_callback = std::weak_ptr(callback_)](std::error_code error) {
      const auto callback = weak_callback.lock();
      if (!callback || error) return;
      try {
        schedule_call((*callback)());
      } catch (const std::exception&) {
        schedule_call(clock_.get_time() + retry_delay);
        throw;
      }
    });
  }

 private:
  using Callback = std::function<Time()>;

  static constexpr Duration retry_delay = 250ms;

  asio::steady_timer timer_;
  const RunClock& clock_;
  /// Asio cannot cancel a handler that is already queued, so handlers hold weak references.
  std::shared_ptr<Callback> callback_;
};

/// Waits for a descriptor that it does not own. No callback runs after its destruction.
class DescriptorWatcher {
 public:
  using WaitType = asio::posix::descriptor_base::wait_type;

  DescriptorWatcher(asio::io_context& io, int descriptor)
      : stream_(std::make_shared<asio::posix::stream_descriptor>(io, descriptor)) {}
  DescriptorWatcher(const DescriptorWatcher&) = delete;
  DescriptorWatcher& operator=(const DescriptorWatcher&) = delete;
  ~DescriptorWatcher() { stream_->release(); }

  /// Calls `callback` once.
  void wait_until_ready(WaitType type, std::function<void()> callback) {
    stream_->async_wait(type, [stream = std::weak_ptr(stream_),
                               callback = std::move(callback)](std::error_code error) {
      if (!error && !stream.expired()) callback();
    });
  }

 private:
  std::shared_ptr<asio::posix::stream_descriptor> stream_;
};

}  // namespace skylease::runtime

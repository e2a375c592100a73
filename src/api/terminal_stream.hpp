#pragma once

#include <condition_variable>

#include "api/cluster_view.hpp"
#include "api/http.hpp"

namespace skylease::api {

/// Counts the free streams. `std::counting_semaphore` of libstdc++ 12 can lose a wake-up.
class StreamSemaphore {
 public:
  explicit StreamSemaphore(std::size_t count) : count_(count) {}

  bool try_acquire_for(Duration timeout);
  void release();

 private:
  std::mutex mutex_;
  std::condition_variable released_;
  std::size_t count_;
};

/// Returns the `TerminalState` of openapi.yaml.
Json describe_terminal(const Deployment& deployment, const wire::UserSnapshot& snapshot);

/// The changes of one terminal as lines of JSON, starting with its current state.
class TerminalStream {
 public:
  /// Holds one unit of `semaphore`. Throws HttpError if none is left.
  TerminalStream(ClusterView& view, StreamSemaphore& semaphore, std::uint32_t user);

  /// See `HttpResponse::read_chunk`. After a failure, the last line is an error object.
  std::optional<std::string> read_chunk(const DisconnectWaiter& wait_for_disconnect);

 private:
  struct SemaphoreReleaser {
    void operator()(StreamSemaphore* semaphore) const { semaphore->release(); }
  };

  wire::HostAnswer poll_host();
  std::string wait_for_lines(const DisconnectWaiter& wait_for_disconnect);
  void append_line(const wire::UserSnapshot& snapshot);

  ClusterView& view_;
  std::unique_ptr<StreamSemaphore, SemaphoreReleaser> permit_;
  wire::HostQuery query_;
  std::string unread_lines_;
  bool has_failed_ = false;
};

}  // namespace skylease::api

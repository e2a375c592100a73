#pragma once

#include <condition_variable>
#include <deque>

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

/// For an admitted user, returns whether it is `unprotected` at the position and time of
/// `snapshot`. Otherwise returns the reason of its last answer.
AdmissionReason get_current_reason(forecast::ProtectionCache& protection,
                                   const wire::UserSnapshot& snapshot);

/// Returns the `TerminalState` of openapi.yaml.
Json describe_terminal(ClusterView& view, const wire::UserSnapshot& snapshot);

/// Throws the error 404 if the terminal of `snapshot` was deleted or never created.
void reject_missing_terminal(const wire::UserSnapshot& snapshot);

struct PollResult {
  google::protobuf::RepeatedPtrField<wire::UserSnapshot> snapshots;
  Duration next_poll_delay{};
};

/// Returns the states that are new since its last call.
using SnapshotPoller = std::function<PollResult()>;

/// The states that a poller returns, as lines of JSON.
class TerminalStream {
 public:
  /// Holds one unit of `semaphore`. Throws HttpError if none is left, and what the first poll
  /// throws.
  TerminalStream(ClusterView& view, StreamSemaphore& semaphore, SnapshotPoller poller);

  /// See `HttpResponse::read_chunk`. After a failure, the last line is an error object.
  std::optional<std::string> read_chunk(const DisconnectWaiter& wait_for_disconnect);

 private:
  struct SemaphoreReleaser {
    void operator()(StreamSemaphore* semaphore) const { semaphore->release(); }
  };

  void poll_snapshots();
  std::string wait_for_lines(const DisconnectWaiter& wait_for_disconnect);

  ClusterView& view_;
  std::unique_ptr<StreamSemaphore, SemaphoreReleaser> permit_;
  SnapshotPoller poller_;
  Duration next_poll_delay_{};
  std::deque<wire::UserSnapshot> unread_snapshots_;
  bool has_failed_ = false;
};

}  // namespace skylease::api

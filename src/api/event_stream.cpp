#include "api/event_stream.hpp"

#include <fmt/format.h>

#include <deque>

#include "api/cluster_view.hpp"

namespace skylease::api {
namespace {

/// Empty lines let both sides detect that the other has stopped.
constexpr Duration heartbeat_interval = 500ms;
/// A client's next request can overtake the end of the stream that it has just closed.
constexpr Duration permit_timeout = 500ms;

struct SemaphoreReleaser {
  void operator()(StreamSemaphore* semaphore) const { semaphore->release(); }
};

using Permit = std::unique_ptr<StreamSemaphore, SemaphoreReleaser>;

Permit acquire_permit(StreamSemaphore& semaphore, const std::string& error_message) {
  if (!semaphore.try_acquire_for(permit_timeout))
    throw HttpError(HttpStatus::too_many_requests, error_message);
  return Permit(&semaphore);
}

class EventStream {
 public:
  EventStream(ClusterView& view, const Permission& permission, EventPoller poller)
      : view_(view), poller_(std::move(poller)) {
    if (permission.is_fleet()) {
      fleet_permit_ =
          acquire_permit(view.get_fleet_streams(),
                         fmt::format("the server already has {} streams of fleets' tokens",
                                     max_fleet_stream_count));
    }
    permit_ = acquire_permit(view.get_streams(),
                             fmt::format("the server already has {} streams", max_stream_count));
    poll_events();
  }

  /// See `HttpResponse::read_chunk`.
  std::optional<std::string> read_chunk(const DisconnectWaiter& wait_for_disconnect) {
    if (has_failed_) return std::nullopt;
    try {
      return wait_for_lines(wait_for_disconnect);
    } catch (const std::exception& error) {
      has_failed_ = true;
      return make_error_response(HttpStatus::unavailable, error.what()).body;
    }
  }

 private:
  void poll_events() {
    EventBatch batch = poller_();
    if (view_.is_outdated())
      throw runtime::UnavailableError("the network has changed; open a new stream");
    next_poll_delay_ = batch.next_poll_delay;
    std::ranges::move(batch.events, std::back_inserter(unread_events_));
  }

  std::string wait_for_lines(const DisconnectWaiter& wait_for_disconnect) {
    const Time heartbeat_time = view_.get_control().get_time() + heartbeat_interval;
    while (unread_events_.empty()) {
      if (view_.get_control().get_time() >= heartbeat_time) return "\n";
      // A stopping server also closes the connection for reading.
      if (wait_for_disconnect(next_poll_delay_))
        throw runtime::UnavailableError(
            "the cluster has stopped or the client has closed the connection");
      poll_events();
    }
    // The first minimum in each tile needs a forecast, so one poll can take many chunks.
    std::string lines;
    do {
      lines += serialize_json(unread_events_.front()());
      unread_events_.pop_front();
    } while (!unread_events_.empty() && view_.get_control().get_time() < heartbeat_time);
    return lines;
  }

  ClusterView& view_;
  Permit fleet_permit_;
  Permit permit_;
  EventPoller poller_;
  Duration next_poll_delay_{};
  std::deque<std::function<Json()>> unread_events_;
  bool has_failed_ = false;
};

}  // namespace

HttpResponse open_event_stream(ClusterView& view, const Permission& permission,
                               EventPoller poller) {
  const auto stream = std::make_shared<EventStream>(view, permission, std::move(poller));
  return {.content_type = "application/x-ndjson",
          .read_chunk = std::bind_front(&EventStream::read_chunk, stream)};
}

}  // namespace skylease::api

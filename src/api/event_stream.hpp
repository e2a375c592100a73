// Responses that stream lines of JSON.
#pragma once

#include <vector>

#include "api/http.hpp"
#include "api/token_store.hpp"

namespace skylease::api {

class ClusterView;

struct EventBatch {
  /// Each is called when its line is due, since a description can need a forecast.
  std::vector<std::function<Json()>> events;
  Duration next_poll_delay{};
};

/// Returns the events that are new since its last call.
using EventPoller = std::function<EventBatch()>;

/// Holds one of the server's streams, of which fleets' tokens can have half. Throws HttpError if
/// none is left, and what the first poll throws. After a later failure, the last line is an error.
HttpResponse open_event_stream(ClusterView& view, const Permission& permission, EventPoller poller);

}  // namespace skylease::api

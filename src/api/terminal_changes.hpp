// Queries of terminals that hold no thread while they wait.
#pragma once

#include "api/cluster_view.hpp"
#include "api/http.hpp"

namespace skylease::api {

/// Gets one result per change, each with an error or one snapshot. Must not block or throw.
using ChangeHandler = std::function<void(std::vector<wire::HostAnswer>)>;

/// Throws InputError if a user or name occurs twice.
void reject_repetitions(const std::vector<wire::TerminalChange>& changes);

/// Derives the keys of `changes` from the `Idempotency-Key` of `request`, if it has one. Requests
/// that differ in method, path or body get different keys.
void set_idempotency_keys(const HttpRequest& request, std::vector<wire::TerminalChange>& changes);

/// Makes the API agent count the deadline of `query` from the arrival of `request`.
void set_arrival_instant(const HttpRequest& request, wire::HostQuery& query);

/// Has the registry apply each of `changes` independently, and returns at once. Calls `handler`
/// once, on any thread. `view` must be valid until then.
void send_changes(ClusterView& view, const HttpRequest& http_request,
                  std::vector<wire::TerminalChange> changes, ChangeHandler handler);

/// Returns the status of an `answer` that has an error.
HttpStatus get_error_status(const wire::HostAnswer& answer);
/// Returns the `Error` of openapi.yaml for the `result` of a change.
Json describe_change_error(const wire::HostAnswer& result);

}  // namespace skylease::api

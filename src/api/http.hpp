// Requests and responses, independent of the HTTP library.
#pragma once

#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "core/time.hpp"

namespace skylease::api {

using Json = nlohmann::ordered_json;

/// Each stream polls the terminal hosts, and has a thread.
inline constexpr std::size_t max_stream_count = 32;
inline constexpr std::size_t max_header_bytes = 1 << 16;
inline constexpr std::size_t max_body_bytes = 1 << 20;

enum class HttpStatus {
  ok = 200,
  created = 201,
  accepted = 202,
  bad_request = 400,
  unauthorized = 401,
  forbidden = 403,
  not_found = 404,
  method_not_allowed = 405,
  conflict = 409,
  content_too_large = 413,
  too_many_requests = 429,
  internal_error = 500,
  unavailable = 503
};

struct HttpRequest {
  std::string method;  ///< GET for HEAD too.
  std::string path;    ///< Percent-encoded, as it was sent.
  std::vector<std::string> path_segments;
  std::multimap<std::string, std::string> query_parameters;
  /// By lower-case name. The values of a repeated header are joined with commas.
  std::map<std::string, std::string, std::less<>> headers;
  std::string body;
  /// When this machine received its last byte. The deadline of a change counts from then.
  std::chrono::steady_clock::time_point arrival_instant = std::chrono::steady_clock::now();

  /// Returns an empty string if the header is absent.
  std::string get_header(std::string_view lower_case_name) const {
    const auto header = headers.find(lower_case_name);
    return header == headers.end() ? "" : header->second;
  }
};

/// Waits for at most the given time, and returns true as soon as the client has disconnected.
using DisconnectWaiter = std::function<bool(Duration)>;

struct HttpResponse {
  HttpStatus status = HttpStatus::ok;
  std::string content_type = "application/json";
  std::string body;
  /// The statuses 429 and 503 have `Retry-After: 1` unless this sets another value.
  std::map<std::string, std::string> headers;
  /// If set, replaces `body`. Blocks for at most a few seconds, and returns the next non-empty
  /// chunk, or nothing at the end. Does not throw.
  std::function<std::optional<std::string>(const DisconnectWaiter&)> read_chunk;
};

/// Completes one request, and does not block. Any thread can call it, also after the client has
/// disconnected or the server has stopped. Only the first call counts.
using HttpResponder = std::function<void(HttpResponse)>;

/// Runs on the server's only I/O thread, so it must not block. Does not throw.
using HttpHandler = std::function<void(HttpRequest, HttpResponder)>;

/// Thrown by a route's handler to answer with an error.
class HttpError : public std::runtime_error {
 public:
  HttpError(HttpStatus status, const std::string& message)
      : std::runtime_error(message), status_(status) {}
  HttpStatus get_status() const { return status_; }

 private:
  HttpStatus status_;
};

/// Names and messages can contain bytes that are not UTF-8.
inline std::string serialize_json(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

/// Returns null for an empty `text`.
inline Json encode_optional(std::string_view text) { return text.empty() ? Json() : Json(text); }

inline HttpResponse make_json_response(const Json& value, HttpStatus status = HttpStatus::ok) {
  return {.status = status, .body = serialize_json(value)};
}

inline Json describe_error(HttpStatus status, const std::string& message) {
  return {{"error", {{"status", status}, {"message", message}}}};
}

inline HttpResponse make_error_response(HttpStatus status, const std::string& message) {
  return make_json_response(describe_error(status, message), status);
}

}  // namespace skylease::api

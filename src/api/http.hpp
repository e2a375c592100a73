// Requests and responses, independent of the HTTP library.
#pragma once

#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <stdexcept>
#include <string>

#include "core/time.hpp"

namespace skylease::api {

using Json = nlohmann::ordered_json;

inline constexpr std::size_t max_connection_count = 64;
/// Further connections whose single change only waits for its copy. A commit across zones takes 40
/// to 150 ms, so `max_connection_count` alone would limit the rate of changes.
inline constexpr std::size_t max_exempt_connection_count = 320;
/// A stream occupies a connection for long, so streams may take only a part of them.
inline constexpr std::size_t max_stream_count = max_connection_count / 2;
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
  std::string method;
  std::string path;
  std::string authorization;
  std::string body;
  std::multimap<std::string, std::string> query_parameters;
};

/// Waits for at most the given time, and returns true as soon as the client has disconnected.
using DisconnectWaiter = std::function<bool(Duration)>;

struct HttpResponse {
  HttpStatus status = HttpStatus::ok;
  std::string content_type = "application/json";
  std::string body;
  std::map<std::string, std::string> headers;
  /// If set, replaces `body`. Blocks for at most a few seconds, and returns the next non-empty
  /// chunk, or nothing at the end. Does not throw.
  std::function<std::optional<std::string>(const DisconnectWaiter&)> read_chunk;
};

/// Called from several threads at once. Does not throw.
using HttpHandler = std::function<HttpResponse(const HttpRequest&)>;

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

#pragma once

#include <cstdint>
#include <vector>

#include "api/http.hpp"
#include "api/token_store.hpp"
#include "api/worker_pool.hpp"

namespace skylease::api {

inline constexpr std::size_t max_label_bytes = 128;

/// An authorized request that matched a route.
struct RouteRequest : HttpRequest {
  std::map<std::string, std::string> path_parameters;
  Permission permission;

  /// Returns the path parameter `name`. Throws HttpError unless it is an integer below `count`.
  std::uint32_t get_index(const std::string& name, std::uint32_t count) const;
  /// Returns the path parameter `fleet`. Throws HttpError if it is empty, too long, or not
  /// readable with `permission`.
  const std::string& get_fleet() const;
  /// Returns the fleet that a listing is limited to: `requested`, or that of the token. Throws
  /// HttpError if they differ.
  const std::string& select_fleet(const std::string& requested) const;
};

/// The optional parts of a request that a route honours. The router refuses any other.
struct RouteOptions {
  /// Each occurs at most once, and is UTF-8 that is not empty.
  std::vector<std::string_view> query_parameters;
  /// Lower-case names of headers that change a request's meaning, such as `if-match`.
  std::vector<std::string_view> headers;
  bool needs_token = true;
  /// The handler then reveals nothing but what `RouteRequest::permission` can read.
  bool permits_fleet_tokens = false;
  /// Selects the requests whose time and memory grow with the number of terminals or days. Only few
  /// of those run at once.
  bool (*is_bulk_request)(const HttpRequest&) = nullptr;
};

/// One pool for each blocking route, so that a route that waits for a silent node delays no other.
using RouteWorkers = std::map<std::string, WorkerPool>;

/// Returns the response for the exception that is being handled: the status of an HttpError, 400
/// for InputError, 503 for runtime::UnavailableError, and otherwise 500.
HttpResponse make_exception_response();

/// Serves assets to anybody, GET routes to callers with the read-only token, and all to those with
/// the full one. A fleet's token gets only the GET routes that permit it.
class Router {
 public:
  // Both kinds of handler can throw; see `make_exception_response`.
  /// Runs on a worker thread, and can block.
  using Handler = std::function<HttpResponse(const RouteRequest&)>;
  /// Runs on the I/O thread, and must not block. It holds no thread until it calls the responder.
  using AsyncHandler = std::function<void(RouteRequest, HttpResponder)>;

  /// `tokens` and `workers` must outlive the router, and the router every responder.
  Router(const TokenStore& tokens, RouteWorkers& workers) : tokens_(tokens), workers_(workers) {}

  /// `path` is an OpenAPI path template, such as `/v1/users/{user}`.
  void add_route(std::string method, std::string path, Handler handler, RouteOptions options = {});
  void add_async_route(std::string method, std::string path, AsyncHandler handler,
                       RouteOptions options = {});
  Json list_routes() const;
  /// See `HttpHandler`.
  void handle_request(HttpRequest request, const HttpResponder& respond) const;

 private:
  struct Route {
    std::string method;
    std::string path;
    std::vector<std::string> patterns;  ///< The segments of `path`.
    AsyncHandler handler;
    RouteOptions options;
  };

  void dispatch_request(HttpRequest request, const HttpResponder& respond) const;
  Permission check_access(const HttpRequest& request, bool permits_fleet_tokens) const;

  const TokenStore& tokens_;
  RouteWorkers& workers_;
  std::vector<Route> routes_;
};

}  // namespace skylease::api

#pragma once

#include <cstdint>
#include <vector>

#include "api/http.hpp"
#include "api/token_store.hpp"

namespace skylease::api {

/// An authenticated request that matched a route.
struct RouteRequest {
  std::map<std::string, std::string> path_parameters;
  std::string body;
  std::multimap<std::string, std::string> query_parameters;

  /// Returns the path parameter `name`. Throws HttpError unless it is an integer below `count`.
  std::uint32_t get_index(const std::string& name, std::uint32_t count) const;
};

/// Serves assets to anybody, and GET routes to callers with any token, and all to those with the
/// full one.
class Router {
 public:
  /// Can throw HttpError, InputError (400) and runtime::UnavailableError (503).
  using Handler = std::function<HttpResponse(const RouteRequest&)>;

  /// `tokens` must outlive the router.
  explicit Router(const TokenStore& tokens) : tokens_(tokens) {}

  /// `path` is an OpenAPI path template, such as `/v1/users/{user}`.
  void add_route(std::string method, std::string path, Handler handler);
  Json list_routes() const;
  HttpResponse handle_request(const HttpRequest& request) const;

 private:
  struct Route {
    std::string method;
    std::string path;
    Handler handler;
  };

  HttpResponse dispatch_request(const HttpRequest& request) const;

  const TokenStore& tokens_;
  std::vector<Route> routes_;
};

}  // namespace skylease::api

#include "api/router.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/split.hpp>
#include <charconv>

#include "api/assets.hpp"
#include "api/query_reader.hpp"
#include "core/errors.hpp"
#include "runtime/launcher/cluster_control.hpp"

namespace skylease::api {
namespace {

/// A commit across zones takes 40 to 150 ms, so fewer threads would limit the rate of changes.
constexpr std::size_t max_threads_per_route = 384;
constexpr std::size_t max_bulk_threads_per_route = 8;
constexpr Duration worker_timeout = 5s;

/// Each fleet is one client, and the operator's tokens are another.
TaskQuota get_quota(const Permission& permission, bool is_bulk) {
  if (permission.is_fleet()) return {permission.fleet, is_bulk ? 1U : 16U};
  return {"", is_bulk ? max_bulk_threads_per_route / 2 : max_threads_per_route};
}

bool is_parameter(const std::string& pattern) { return pattern.starts_with('{'); }

bool matches_segment(const std::string& pattern, const std::string& segment) {
  return is_parameter(pattern) || pattern == segment;
}

void check_headers(const HttpRequest& request, const RouteOptions& options) {
  const auto reject_headers = [&](std::initializer_list<std::string_view> names) {
    for (const std::string_view name : names) {
      if (!request.headers.contains(name) || std::ranges::count(options.headers, name) > 0)
        continue;
      throw InputError(
          fmt::format("header {}: not supported by {} {}", name, request.method, request.path));
    }
  };
  reject_headers({"if-match", "if-unmodified-since", "content-range", "x-http-method-override"});
  // No response has a validator, so a complete response to GET honours these.
  if (request.method != "GET")
    reject_headers({"if-none-match", "if-modified-since", "if-range", "range", "idempotency-key"});
}

void check_request(const HttpRequest& request, const RouteOptions& options) {
  check_query_parameters(request, options.query_parameters);
  check_headers(request, options);
  if ((request.method == "GET" || request.method == "DELETE") && !request.body.empty() &&
      request.body != "{}") {
    throw InputError(fmt::format("{} {} takes no request body", request.method, request.path));
  }
}

}  // namespace

std::uint32_t RouteRequest::get_index(const std::string& name, std::uint32_t count) const {
  const std::string& text = path_parameters.at(name);
  std::uint32_t index = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), index);
  if (error != std::errc() || end != text.data() + text.size() || index >= count) {
    throw HttpError(HttpStatus::not_found, fmt::format("{} = {}: expected an integer from 0 to {}",
                                                       name, text, count - 1));
  }
  return index;
}

const std::string& RouteRequest::get_fleet() const {
  const std::string& fleet = path_parameters.at("fleet");
  if (fleet.empty() || fleet.size() > max_label_bytes) {
    throw HttpError(HttpStatus::not_found,
                    fmt::format("fleet: expected a name of 1 to {} bytes", max_label_bytes));
  }
  return select_fleet(fleet);
}

const std::string& RouteRequest::select_fleet(const std::string& requested) const {
  if (requested.empty()) return permission.fleet;
  if (permission.can_read_fleet(requested)) return requested;
  throw HttpError(HttpStatus::forbidden,
                  fmt::format("fleet = {}: the token reads only {}", requested, permission.fleet));
}

HttpResponse make_exception_response() {
  try {
    throw;
  } catch (const HttpError& error) {
    HttpResponse response = make_error_response(error.get_status(), error.what());
    if (response.status == HttpStatus::unauthorized)
      response.headers["WWW-Authenticate"] = "Bearer";
    return response;
  } catch (const InputError& error) {
    return make_error_response(HttpStatus::bad_request, error.what());
  } catch (const runtime::UnavailableError& error) {
    return make_error_response(HttpStatus::unavailable, error.what());
  } catch (const std::exception& error) {
    return make_error_response(HttpStatus::internal_error, error.what());
  }
}

void Router::add_route(std::string method, std::string path, Handler handler,
                       RouteOptions options) {
  const std::string name = method + " " + path;
  WorkerPool& pool = workers_.try_emplace(name, max_threads_per_route).first->second;
  WorkerPool& bulk_pool =
      workers_.try_emplace(name + " bulk", max_bulk_threads_per_route).first->second;
  const auto post_request = [&pool, &bulk_pool, is_bulk_request = options.is_bulk_request,
                             handler = std::move(handler)](RouteRequest request,
                                                           HttpResponder respond) {
    const bool is_bulk = is_bulk_request && is_bulk_request(request);
    const TaskQuota quota = get_quota(request.permission, is_bulk);
    auto task = [&handler, request = std::move(request), respond = std::move(respond),
                 deadline = std::chrono::steady_clock::now() + worker_timeout] {
      try {
        if (std::chrono::steady_clock::now() >= deadline) {
          Json error = describe_error(
              HttpStatus::unavailable,
              fmt::format("earlier requests occupied this route for {} s; this one had no effect",
                          worker_timeout / 1s));
          if (request.method != "GET") error["error"]["may_take_effect"] = false;
          return respond(make_json_response(error, HttpStatus::unavailable));
        }
        respond(handler(request));
      } catch (const std::exception&) {
        respond(make_exception_response());
      }
    };
    (is_bulk ? bulk_pool : pool).post_task(std::move(task), quota);
  };
  add_async_route(std::move(method), std::move(path), post_request, std::move(options));
}

void Router::add_async_route(std::string method, std::string path, AsyncHandler handler,
                             RouteOptions options) {
  std::vector<std::string> patterns;
  boost::split(patterns, path.substr(1), [](char character) { return character == '/'; });
  routes_.push_back({std::move(method), std::move(path), std::move(patterns), std::move(handler),
                     std::move(options)});
}

Json Router::list_routes() const {
  Json routes = Json::array();
  for (const Route& route : routes_)
    routes.push_back({{"method", route.method}, {"path", route.path}});
  return {{"routes", std::move(routes)}};
}

void Router::handle_request(HttpRequest request, const HttpResponder& respond) const {
  try {
    dispatch_request(std::move(request), respond);
  } catch (const std::exception&) {
    respond(make_exception_response());
  }
}

Permission Router::check_access(const HttpRequest& request, bool permits_fleet_tokens) const {
  const auto permission = tokens_.find_permission(request.get_header("authorization"));
  if (!permission) {
    throw HttpError(HttpStatus::unauthorized,
                    "the header `Authorization: Bearer TOKEN` is missing, repeated or wrong");
  }
  if (permission->is_fleet() && !permits_fleet_tokens) {
    throw HttpError(HttpStatus::forbidden, fmt::format("{} {}: not permitted with a fleet's token",
                                                       request.method, request.path));
  }
  if (permission->access != Access::full && request.method != "GET") {
    throw HttpError(HttpStatus::forbidden,
                    fmt::format("method {}: the read-only token permits only GET", request.method));
  }
  return *permission;
}

void Router::dispatch_request(HttpRequest request, const HttpResponder& respond) const {
  std::vector<std::string_view> methods;
  for (const Route& route : routes_) {
    if (!std::ranges::equal(route.patterns, request.path_segments, matches_segment)) continue;
    if (route.method != request.method) {
      methods.emplace_back(route.method);
      continue;
    }
    Permission permission;
    if (route.options.needs_token)
      permission = check_access(request, route.options.permits_fleet_tokens);
    check_request(request, route.options);
    RouteRequest match{std::move(request), {}, std::move(permission)};
    for (std::size_t index = 0; index < route.patterns.size(); ++index) {
      if (const std::string& pattern = route.patterns[index]; is_parameter(pattern))
        match.path_parameters[pattern.substr(1, pattern.size() - 2)] = match.path_segments[index];
    }
    return route.handler(std::move(match), respond);
  }
  if (request.method == "GET") {
    if (std::optional<HttpResponse> asset = find_asset(request.path))
      return respond(std::move(*asset));
  }
  check_access(request, /*permits_fleet_tokens=*/false);
  if (methods.empty()) {
    throw HttpError(HttpStatus::not_found,
                    fmt::format("no route has the path {}; /v1 lists the routes", request.path));
  }
  const std::string allowed = fmt::format("{}", fmt::join(methods, ", "));
  HttpResponse response =
      make_error_response(HttpStatus::method_not_allowed,
                          fmt::format("method {}: expected {}", request.method, allowed));
  response.headers["Allow"] = allowed;
  respond(std::move(response));
}

}  // namespace skylease::api

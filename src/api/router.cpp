#include "api/router.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/split.hpp>
#include <charconv>

#include "api/assets.hpp"
#include "core/errors.hpp"
#include "runtime/launcher/cluster_control.hpp"

namespace skylease::api {
namespace {

std::vector<std::string> split_path(const std::string& path) {
  std::vector<std::string> segments;
  boost::split(segments, path, [](char character) { return character == '/'; });
  return segments;
}

std::optional<RouteRequest> match_path(const std::string& path_template,
                                       const std::vector<std::string>& segments) {
  const std::vector<std::string> patterns = split_path(path_template);
  if (patterns.size() != segments.size()) return std::nullopt;
  RouteRequest request;
  for (std::size_t index = 0; index < patterns.size(); ++index) {
    const std::string& pattern = patterns[index];
    if (pattern.starts_with('{')) {
      request.path_parameters[pattern.substr(1, pattern.size() - 2)] = segments[index];
    } else if (pattern != segments[index]) {
      return std::nullopt;
    }
  }
  return request;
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

void Router::add_route(std::string method, std::string path, Handler handler) {
  routes_.push_back({std::move(method), std::move(path), std::move(handler)});
}

Json Router::list_routes() const {
  Json routes = Json::array();
  for (const Route& route : routes_)
    routes.push_back({{"method", route.method}, {"path", route.path}});
  return {{"routes", std::move(routes)}};
}

HttpResponse Router::handle_request(const HttpRequest& request) const {
  try {
    return dispatch_request(request);
  } catch (const HttpError& error) {
    return make_error_response(error.get_status(), error.what());
  } catch (const InputError& error) {
    return make_error_response(HttpStatus::bad_request, error.what());
  } catch (const runtime::UnavailableError& error) {
    return make_error_response(HttpStatus::unavailable, error.what());
  } catch (const std::exception& error) {
    return make_error_response(HttpStatus::internal_error, error.what());
  }
}

HttpResponse Router::dispatch_request(const HttpRequest& request) const {
  if (request.method == "GET") {
    if (std::optional<HttpResponse> asset = find_asset(request.path)) return std::move(*asset);
  }
  const std::optional<Access> access = tokens_.find_access(request.authorization);
  if (!access) {
    HttpResponse response = make_error_response(
        HttpStatus::unauthorized, "the header `Authorization: Bearer TOKEN` is missing or wrong");
    response.headers["WWW-Authenticate"] = "Bearer";
    return response;
  }
  if (access != Access::full && request.method != "GET") {
    throw HttpError(HttpStatus::forbidden,
                    fmt::format("method {}: the read-only token permits only GET", request.method));
  }
  const std::vector<std::string> segments = split_path(request.path);
  std::vector<std::string_view> methods;
  for (const Route& route : routes_) {
    std::optional<RouteRequest> match = match_path(route.path, segments);
    if (!match) continue;
    if (route.method == request.method) {
      match->body = request.body;
      match->query_parameters = request.query_parameters;
      return route.handler(*match);
    }
    methods.emplace_back(route.method);
  }
  if (methods.empty()) {
    throw HttpError(HttpStatus::not_found,
                    fmt::format("no route has the path {}; /v1 lists the routes", request.path));
  }
  const std::string allowed = fmt::format("{}", fmt::join(methods, ", "));
  HttpResponse response =
      make_error_response(HttpStatus::method_not_allowed,
                          fmt::format("method {}: expected {}", request.method, allowed));
  response.headers["Allow"] = allowed;
  return response;
}

}  // namespace skylease::api

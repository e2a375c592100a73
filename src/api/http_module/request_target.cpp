#include "api/http_module/request_target.hpp"

#include <boost/url.hpp>

namespace skylease::api {

void parse_request_target(std::string_view target, HttpRequest& request) {
  // RFC 9112, section 3.2.2: a server also accepts the form that clients send to a proxy.
  const auto url = target.starts_with('/') ? boost::urls::parse_origin_form(target)
                                           : boost::urls::parse_absolute_uri(target);
  if (!url) {
    throw HttpError(HttpStatus::bad_request,
                    "request target \"" + std::string(target) +
                        "\": expected a path and a query, percent-encoded as in RFC 3986");
  }
  request.path = url->encoded_path();
  for (std::string segment : url->segments()) request.path_segments.push_back(std::move(segment));
  for (const auto& parameter : url->params()) {
    if (!parameter.key.empty() || parameter.has_value)
      request.query_parameters.emplace(parameter.key, parameter.value);
  }
}

}  // namespace skylease::api

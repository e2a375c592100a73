#pragma once

#include "api/http.hpp"

namespace skylease::api {

/// Sets the path and the query parameters of `request`. Throws HttpError for a malformed `target`.
void parse_request_target(std::string_view target, HttpRequest& request);

}  // namespace skylease::api

#pragma once

#include "api/http_module.hpp"

namespace skylease::api {

/// Returns a server that has one thread for all of its connections.
std::unique_ptr<HttpServer> make_server();

}  // namespace skylease::api

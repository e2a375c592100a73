// The interface of libskylease_http.so, which holds all uses of cpp-httplib and prometheus-cpp.
// Every node process executes the same program as the launcher, and would pay for relocating these
// libraries and OpenSSL if the program linked them. See journal/http-api.md.
#pragma once

#include <prometheus/metric_family.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

#include "api/http.hpp"

namespace skylease::api {

/// Its destructor closes all connections and waits for running handlers.
class HttpServer {
 public:
  virtual ~HttpServer() = default;

  /// Returns the bound port, which the system chooses if `port` is 0, or nothing on failure.
  virtual std::optional<std::uint16_t> bind_port(const std::string& address,
                                                 std::uint16_t port) = 0;
  /// Accepts connections on other threads from now on. `exempt_count` of them, up to
  /// `max_exempt_connection_count`, do not count toward `max_connection_count`.
  virtual void start_serving(HttpHandler handler, const std::atomic<std::size_t>& exempt_count) = 0;
};

struct HttpModule {
  std::unique_ptr<HttpServer> (*make_server)();
  /// Returns the Prometheus text format.
  std::string (*serialize_metrics)(const std::vector<prometheus::MetricFamily>& families);
};

/// Loads the module at the first call. Throws InputError if it is not installed.
const HttpModule& get_http_module();

}  // namespace skylease::api

/// The suffix is the version of this header and of http.hpp.
extern "C" const skylease::api::HttpModule skylease_http_module_2;

// The interface of libskylease_http.so, which holds all uses of Boost.Beast, Boost.URL, OpenSSL and
// prometheus-cpp. Every node process executes the same program as the launcher, and would pay for
// relocating these libraries if the program linked them. See journal/http-api.md.
#pragma once

#include <prometheus/metric_family.h>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <vector>

#include "api/http.hpp"

namespace skylease::api {

struct HttpLimits {
  std::size_t connection_count = 10'000;
  /// Of all requests and responses in progress.
  std::size_t total_body_bytes = 256 * max_body_bytes;
  /// Between requests, and for any progress of a stream.
  Duration idle_timeout = 60s;
  /// For a whole request, and for any progress of a response.
  Duration transfer_timeout = 5s;
  /// Until the call of a responder.
  Duration handler_timeout = 60s;
};

struct TlsFiles {
  std::filesystem::path certificate_path;
  std::filesystem::path key_path;
  /// Called on any thread, when the files have changed and are invalid.
  std::function<void(const std::string&)> report_error;
};

/// Its destructor writes the responses that complete within 1 s, and closes all connections.
class HttpServer {
 public:
  virtual ~HttpServer() = default;

  /// Returns the bound port, which the system chooses if `port` is 0, or nothing on failure.
  virtual std::optional<std::uint16_t> bind_port(const std::string& address,
                                                 std::uint16_t port) = 0;
  /// Makes the server speak only HTTPS. Throws `std::runtime_error` for invalid files.
  virtual void enable_tls(TlsFiles files) = 0;
  /// Accepts connections on another thread from now on.
  virtual void start_serving(HttpHandler handler, const HttpLimits& limits) = 0;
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
extern "C" const skylease::api::HttpModule skylease_http_module_4;

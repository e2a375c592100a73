// Serves the HTTP API, the metrics and the dashboard of a cluster. See docs/api.md.
#pragma once

#include <unistd.h>

#include <cstdint>
#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "runtime/launcher/launcher.hpp"

namespace skylease::api {

struct ApiOptions {
  bool is_disabled = false;
  std::string address = "127.0.0.1";
  std::uint16_t port = 0;            ///< 0: the system chooses.
  std::filesystem::path token_file;  ///< Empty: a new token is written to the output directory.
  std::filesystem::path read_token_file;       ///< Likewise.
  std::filesystem::path tls_certificate_file;  ///< Empty: plain HTTP.
  std::filesystem::path tls_key_file;
  /// A redirected stream is a log file, which others may be able to read. The default is evaluated
  /// before `up` forks the launcher, whose own standard error is a pipe to the caller.
  bool prints_token = ::isatty(STDERR_FILENO) != 0;
};

/// Returns the `Verdict` of openapi.yaml.
using RunChecker = std::function<nlohmann::ordered_json(const runtime::LaunchResult&)>;

/// As `runtime::launch_cluster`, and serves HTTP from time 0 until the cluster stops. Meanwhile
/// `api.json` in the output directory holds the URL and the paths of the token files. Throws
/// InputError, before any node starts, for a bad token or TLS file, or a port that cannot be bound.
/// With `check_run`, it serves until that has returned, and gives its result to waiting clients.
runtime::LaunchResult launch_with_api(const Deployment& deployment, runtime::LaunchOptions launch,
                                      const ApiOptions& options, const RunChecker& check_run = {});

/// Throws the InputError with which `launch_with_api` would refuse `options`.
void check_api_options(const std::filesystem::path& output_directory, const ApiOptions& options);

}  // namespace skylease::api

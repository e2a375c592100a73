#pragma once

#include <CLI/CLI.hpp>

#include "api/api_server.hpp"

namespace skylease {

inline void add_api_options(CLI::App& command, api::ApiOptions& options) {
  command
      .add_option("--http-address", options.address, "Address of the dashboard, API and metrics")
      ->capture_default_str();
  command.add_option("--http-port", options.port, "Their TCP port; by default, any free port");
  command.add_option("--token-file", options.token_file,
                     "File of mode 0600 with the API token; by default, a new token in api.token");
  command.add_option("--read-token-file", options.read_token_file,
                     "The same for the read-only token; by default, a new token in api.read-token");
  CLI::Option* certificate =
      command.add_option("--tls-certificate", options.tls_certificate_file,
                         "PEM file with the certificate and its chain; serve only HTTPS");
  certificate->needs(
      command.add_option("--tls-key", options.tls_key_file, "PEM file of mode 0600 with its key")
          ->needs(certificate));
  command.add_flag("--no-http", options.is_disabled, "Serve no dashboard, API or metrics");
}

}  // namespace skylease

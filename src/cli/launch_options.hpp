// The options that `run` and `up` share.
#pragma once

#include <CLI/App.hpp>

#include "api/api_server.hpp"

namespace skylease {

struct LaunchArguments {
  runtime::LaunchOptions options;
  api::ApiOptions api;
  std::optional<std::uint32_t> customer_host_count;
  runtime::HostOptions host;  ///< Parsing copies it to `options` if `--host` is given.

  runtime::LaunchResult launch_cluster(const Deployment& deployment,
                                       const api::RunChecker& check_run = {}) const;
};

/// `arguments` must outlive `command`.
void add_launch_options(CLI::App& command, LaunchArguments& arguments);

}  // namespace skylease

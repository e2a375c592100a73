// Requests to the launchers of all machines, through the local one.
#pragma once

#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>

#include "core/time.hpp"

namespace skylease::operations {

struct Host {
  std::string name;  ///< Empty in a cluster without `--host`.
  bool is_local = false;
  bool is_retired = false;
  bool is_unused = true;  ///< If it is retired: it has no node besides its API agent.
};

/// By host name.
using HostErrors = std::map<std::string, std::string>;

struct HostResults {
  std::map<std::string, nlohmann::json> results;
  HostErrors errors;
};

std::vector<Host> list_hosts(const std::filesystem::path& state_directory);

/// As `runtime::send_operator_request`, to the launcher of `host_name`.
nlohmann::json send_host_request(const std::filesystem::path& state_directory,
                                 const std::string& host_name, nlohmann::json request,
                                 Duration timeout);
/// Sends `request` to all of `hosts` at once. A retired host may have stopped for good, so its
/// error is omitted.
HostResults broadcast_request(const std::filesystem::path& state_directory,
                              const std::vector<Host>& hosts, const nlohmann::json& request,
                              Duration timeout);

/// Returns `host NAME: ERROR` for each entry, in one line.
std::string describe_host_errors(const HostErrors& errors);

}  // namespace skylease::operations

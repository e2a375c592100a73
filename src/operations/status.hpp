#pragma once

#include <nlohmann/json.hpp>

#include "operations/cluster_client.hpp"

namespace skylease::operations {

/// Returns why the cluster cannot serve the terminal hosts that run, or nothing if it can.
std::optional<std::string> find_network_blocker(const ClusterState& cluster);
/// Returns why the cluster does not serve, or nothing if it does.
std::optional<std::string> find_service_blocker(const ClusterState& cluster);

/// A user counts as admitted from its commit, and as served only on its terminal's evidence.
struct UserCounts {
  std::uint64_t admitted = 0;
  std::uint64_t unknown = 0;  ///< Those of `admitted` that no terminal host reports.
  std::uint64_t refused = 0;  ///< Those that terminal hosts report.
  std::uint64_t minimums = 0;
  std::uint64_t minimums_served = 0;
  std::uint64_t minimums_unknown = 0;
  /// False if the counts are lower bounds, for lack of both a leader and a terminal host.
  bool are_complete = true;
};

UserCounts count_users(const ClusterState& cluster);
/// Returns the machines on which no node has answered.
std::vector<std::string> list_silent_hosts(const ClusterState& cluster);

/// Returns what `skylease status --json` prints. docs/operations.md describes the keys.
nlohmann::ordered_json summarize_status(const ClusterState& cluster);
std::string render_status(const nlohmann::ordered_json& status);

}  // namespace skylease::operations

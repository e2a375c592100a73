// What a machine asks the other launchers before its nodes start.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "runtime/launcher/launcher.hpp"
#include "runtime/service/operator_socket.hpp"
#include "specification/parts.hpp"

namespace skylease::runtime {

/// Sends `request` to all `endpoints` at once. Returns a result for each, which is null unless that
/// launcher has answered within `timeout`. Rethrows an InputError of one. `io` runs meanwhile.
std::vector<nlohmann::json> call_launchers(asio::io_context& io,
                                           std::span<const Endpoint> endpoints,
                                           const std::vector<Key>& keys,
                                           const nlohmann::json& request, Duration timeout);

/// Stores the newer parts and the further customer hosts of the running machines, and loads them
/// into `scenario`. Returns false if no machine answers.
bool update_from_other_hosts(const LaunchOptions& options, Scenario& scenario);

/// Throws InputError if the machines that answer all have fewer than `host_count` customer hosts.
/// They would not know the customers of the others, and would disagree on ports.
void check_added_customer_hosts(const LaunchOptions& options, Scenario scenario,
                                std::uint32_t host_count);

/// As `update_from_other_hosts`, and makes the cluster add `host` unless it has.
/// Returns false if `host` had joined before the call.
bool join_cluster(const LaunchOptions& options, const HostSpec& host, Scenario& scenario);

}  // namespace skylease::runtime

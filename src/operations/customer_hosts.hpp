// The part of `status` that tells which instance of each customer host serves.
#pragma once

#include <nlohmann/json.hpp>

#include "operations/cluster_client.hpp"

namespace skylease::operations {

/// Whether `node` is an instance of a host with standbys, and has its radios on.
bool is_serving_instance(const NodeState& node);
/// Returns the terminal hosts, without standbys and instances that have missed their takeover.
Nodes list_current_instances(const Nodes& nodes);
/// Has one element for each host with standbys.
nlohmann::ordered_json summarize_customer_hosts(const Nodes& nodes);
/// Describes the hosts that instance 0 does not serve.
std::vector<std::string> list_takeovers(const nlohmann::ordered_json& customer_hosts);

}  // namespace skylease::operations

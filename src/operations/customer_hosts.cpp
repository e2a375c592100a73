#include "operations/customer_hosts.hpp"

#include <fmt/format.h>

#include "core/host_instances.hpp"

namespace skylease::operations {

using Json = nlohmann::ordered_json;

bool is_serving_instance(const NodeState& node) {
  return node.metrics.contains("standby") && !node.has_flag("standby");
}

Nodes list_current_instances(const Nodes& nodes) {
  Nodes instances = filter_nodes(nodes, Role::terminal_host);
  std::map<TerminalHostId, double> assignments;
  for (const NodeState& instance : filter_nodes(instances, is_serving_instance)) {
    double& assignment = assignments[get_host_id(instance.get_address())];
    assignment = std::max(assignment, instance.get_metric("assignment"));
  }
  std::erase_if(instances, [&](const NodeState& instance) {
    return instance.has_flag("standby") ||
           instance.get_metric("assignment") < assignments[get_host_id(instance.get_address())];
  });
  return instances;
}

Json summarize_customer_hosts(const Nodes& nodes) {
  std::map<TerminalHostId, Nodes> hosts;
  for (const NodeState& node : filter_nodes(nodes, Role::terminal_host))
    hosts[get_host_id(node.get_address())].push_back(node);
  Json summaries = Json::array();
  for (const auto& [host, instances] : hosts) {
    if (instances.size() == 1) continue;
    Json summary = {{"name", instances.front().name},
                    {"served_by", nullptr},
                    {"assignment", nullptr},
                    {"standbys", Json::array()}};
    for (const NodeState& instance : instances) {
      if (instance.has_flag("standby")) summary["standbys"].push_back(instance.name);
      const auto assignment = static_cast<Assignment>(instance.get_metric("assignment"));
      if (is_serving_instance(instance) && summary["assignment"] < assignment)
        summary.update({{"served_by", instance.name}, {"assignment", assignment}});
    }
    summaries.push_back(std::move(summary));
  }
  return summaries;
}

std::vector<std::string> list_takeovers(const Json& customer_hosts) {
  std::vector<std::string> takeovers;
  for (const Json& host : customer_hosts) {
    if (host["served_by"] == host["name"]) continue;
    takeovers.push_back(fmt::format(
        "{} by {}", host["name"].get<std::string>(),
        host["served_by"].is_null() ? "no instance yet" : host["served_by"].get<std::string>()));
  }
  return takeovers;
}

}  // namespace skylease::operations

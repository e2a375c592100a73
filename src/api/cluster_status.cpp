#include "api/cluster_status.hpp"

#include <ranges>

#include "deployment/nodes.hpp"

namespace skylease::api {

operations::ClusterState make_cluster_state(const Network& network, const StatusSamples& samples) {
  operations::ClusterState cluster;
  for (const auto& [node, answer] : samples | std::views::values | std::views::join) {
    cluster.is_resuming |= answer.is_resuming();
    operations::NodeState state{.key = to_filter_key(node),
                                .name = get_node_name(network, node),
                                .has_answered = !answer.metrics().empty(),
                                .metrics = {answer.metrics().begin(), answer.metrics().end()},
                                .status = answer.status()};
    if (node.role == Role::controller) {
      state.region = network.controllers[node.index].region;
      state.is_region_active = network.get_region(state.region).first_epoch != Region::inactive;
    }
    cluster.nodes.push_back(std::move(state));
  }
  return cluster;
}

}  // namespace skylease::api

#include "runtime/system/cpu_placement.hpp"

#include <algorithm>
#include <utility>

namespace skylease::runtime {
namespace {

std::ptrdiff_t get_replica_rank(const Network& network, NodeAddress node) {
  if (node.role != Role::controller) return 0;
  const auto& replicas = network.get_region(network.controllers[node.index].region).replicas;
  return std::ranges::find(replicas, to_id<ControllerId>(node.index)) - replicas.begin();
}

}  // namespace

std::vector<int> list_allowed_cpus(pid_t process) {
  cpu_set_t allowed{};
  if (::sched_getaffinity(process, sizeof allowed, &allowed) < 0) return {};
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &allowed)) cpus.push_back(cpu);
  }
  return cpus;
}

CpuPlacement place_nodes(const Network& network, std::vector<NodeAddress> nodes,
                         const std::vector<int>& cpus, std::size_t group_size) {
  if (group_size == 0 || cpus.size() / group_size < 2) return {};
  std::vector<cpu_set_t> groups(cpus.size() / group_size);
  for (std::size_t index = 0; index < cpus.size(); ++index) {
    CPU_SET(cpus[index], &groups[index * groups.size() / cpus.size()]);
  }
  // The replicas of rank 0 lead first and use the most CPU time, so they get different groups.
  std::ranges::stable_sort(nodes, {}, [&](NodeAddress node) {
    return std::pair(node.role, get_replica_rank(network, node));
  });
  CpuPlacement placement;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    placement[nodes[index]] = groups[index % groups.size()];
  }
  return placement;
}

}  // namespace skylease::runtime

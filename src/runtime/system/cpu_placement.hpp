// Confines each node process to a small group of CPUs. Left to the kernel, the many short wake-ups
// queue on some CPUs while others idle. See journal/process-runtime.md.
#pragma once

#include <sched.h>

#include <cstddef>
#include <map>
#include <vector>

#include "topology/network.hpp"

namespace skylease::runtime {

using CpuPlacement = std::map<NodeAddress, cpu_set_t>;

/// Returns the CPUs that this process may use.
std::vector<int> list_allowed_cpus(pid_t process = 0);

/// Divides `cpus` into groups of at least `group_size`, and distributes each role of the sorted
/// `nodes` evenly over them. The result is empty if `group_size` is 0 or there is only one group.
CpuPlacement place_nodes(const Network& network, std::vector<NodeAddress> nodes,
                         const std::vector<int>& cpus, std::size_t group_size);

}  // namespace skylease::runtime

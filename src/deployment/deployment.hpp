#pragma once

#include <cstddef>
#include <set>
#include <vector>

#include "scenario/scenario.hpp"

namespace skylease {

/// The `run.duration` of a cluster that keeps running. The checker holds epochs in 31 bits.
inline constexpr Duration unlimited_duration = std::chrono::years(6);

/// A scenario with everything that a runtime derives from it.
struct Deployment {
  explicit Deployment(Scenario loaded_scenario);

  /// Returns the index in `scenario.hosts` of the machine that runs `address`; 0 without hosts.
  /// Throws InputError if no host accepts the node.
  std::size_t get_host_index(NodeAddress address) const;
  /// Whether `node` is the API agent of a retired machine, which can stop for good.
  bool is_optional(NodeAddress node) const;
  /// Returns the terminal hosts that have identifiers of the population, ascending.
  std::vector<NodeAddress> list_terminal_hosts(std::size_t population_index) const;

  Scenario scenario;
  World world;
  Network network;
  /// The nodes to start, sorted. Satellites that stay far from all users are left out.
  std::vector<NodeAddress> nodes;
  /// Those that a launcher has removed from `nodes` at their `get_end_epoch`. No selector matches
  /// them.
  std::set<NodeAddress> retired_nodes;
};

/// Removes the faults, and the relay entries whose targets depend on the state of the cluster.
void remove_faults(Scenario& scenario);

}  // namespace skylease

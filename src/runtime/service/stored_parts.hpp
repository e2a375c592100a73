// A machine's cache of the specification: the network and layout in scenario.bin, the element
// catalogue, and the key phase in previous.keys.
#pragma once

#include "runtime/directories/state_directory.hpp"
#include "specification/parts.hpp"

namespace skylease::runtime {

/// A launcher has stopped its nodes, because it needs `adopt_parts`.
struct DivergedCacheError : std::runtime_error {
  explicit DivergedCacheError(specification::Parts newest_parts)
      : runtime_error("the registry has replaced changes that this host had, or moved their nodes"),
        parts(std::move(newest_parts)) {}

  specification::Parts parts;
};

/// `scenario` is the stored one.
specification::Parts read_parts(const ClusterDirectory& directory, const Scenario& scenario);

/// Loads those of `parts` that are newer into `scenario`. Returns the element catalogue if it has
/// loaded a network, and otherwise an empty string.
std::string load_newer_parts(const specification::Parts& parts, Scenario& scenario);

/// Returns those of `nodes` whose region a restored directory learns of from another machine's
/// backup. They have lost no log, and get an empty one.
std::vector<NodeAddress> list_restored_replicas(const StateDirectory& state,
                                                const Network& previous, const Network& next,
                                                std::span<const NodeAddress> nodes);

/// Stores the network and layout of `source`, after the catalogue and the logs that go with them.
void store_parts(const StateDirectory& state, const ClusterDirectory& directory,
                 const Scenario& source, const std::string& element_catalog,
                 std::span<const NodeAddress> restored_replicas);

/// Stores the newer ones of `parts`, and loads them into `scenario`. If they replace layout changes
/// that a recovery of the registry has lost, it first archives the disks and ends the drains of the
/// replicas that those added, because others take their indexes. No node may be running.
void adopt_parts(const specification::Parts& parts, const LaunchOptions& options,
                 Scenario& scenario);

}  // namespace skylease::runtime

// Procedures on Raft groups. See docs/operations.md.
#pragma once

#include <map>

#include "operations/cluster_client.hpp"

namespace skylease::operations {

/// The replicas of one region, or of the registry.
struct Group {
  Nodes replicas;

  /// Returns one replica per slot: during a move, the running one with the most up-to-date log.
  Nodes list_members() const;
  std::size_t get_majority_count() const { return list_members().size() / 2 + 1; }
  /// Returns the leader that accepts requests, or null.
  const NodeState* find_leader() const;
  /// Returns what a group without a leader waits for.
  std::string describe_wait() const;
};

/// Ignores the `nodes` that are not controllers.
std::map<RegionId, Group> group_by_region(const Nodes& nodes);
/// Returns the current state of the groups of `replicas`, among others.
std::map<GroupId, Group> query_groups(const ClusterClient& client, const Nodes& replicas);

/// `drain` permits stopping a replica at any later time, so it cannot rely on other drained ones.
enum class DrainedVoters : std::uint8_t { counted, excluded };

/// Describes why restarting one of `replicas` now would cost its group the quorum or, with an empty
/// `disk`, could lose committed entries.
std::optional<std::string> find_quorum_risk(const ClusterClient& client, const Nodes& replicas,
                                            RestartDisk disk, DrainedVoters drained_voters);

/// Restarts first those of `replicas` that are down, then one per group at a time, the leader
/// last, and waits until each votes again. Waits for the restarts of other commands that a quorum
/// could not spare too. Throws InputError if `find_quorum_risk` outlasts an election otherwise.
void restart_replicas(const ClusterClient& client, const Nodes& replicas, RestartDisk disk);

struct Recovery {
  std::string leader;
  Term term = 0;
  std::vector<std::string> absent_replicas;
};

/// Makes the running replicas of a group without a quorum continue from their most up-to-date
/// log. Unless `accepts_data_loss`, it changes nothing and throws an InputError with the risk.
Recovery recover_group(const ClusterClient& client, GroupId id, bool accepts_data_loss);

}  // namespace skylease::operations

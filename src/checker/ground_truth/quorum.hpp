#pragma once

#include <set>

#include "checker/containers/interval_set.hpp"
#include "checker/ground_truth/connectivity.hpp"
#include "history/run_history.hpp"

namespace skylease::checker {

/// A restarted replica votes again after this long in contact with the leader, or from an earlier
/// `VotingRecord` on. A move takes as long, and meanwhile its slot needs both replicas.
inline constexpr Duration replica_catch_up_time = 2s;

struct QuorumHistory {
  /// When several failures at once leave the region without a quorum.
  TimeSet excused_times;
  /// By rank: when that replica has a quorum.
  std::vector<TimeSet> eligible_times;
  /// The same, without the times in which only other replicas are recorded as leaders.
  std::vector<TimeSet> leader_times;
};

/// What the record files show of a group's leaders.
struct LeaderHistory {
  std::vector<TimeSet> leading_times;  ///< By rank.
  std::set<Time> term_starts;
};

/// Reads only what the run's faults make relevant. A term starts when an access node accepts it.
/// The result is indexed by region.
std::vector<LeaderHistory> read_region_leaders(const RunHistory& history, const Network& network);
LeaderHistory read_registry_leaders(const RunHistory& history, const Network& network);

/// A region has a quorum while a replica reaches a gateway and either a majority of voting replicas
/// or all replicas, unless a majority has lost its logs since the last start of a term. No time is
/// excused in which the failures are those of one node or, in a network with three or more zones,
/// of one zone. With `Role::registry` it is the registry's quorum, which needs no gateway.
QuorumHistory replay_quorum(const Network& network, const RunSummary& summary,
                            const Connectivity& connectivity, const Region& region,
                            const LeaderHistory& leaders, Role role = Role::controller);

/// Returns when `region` can decide no new or higher minimum, because several failures leave the
/// registry without a quorum, or cuts leave no path between the leaders of the two groups, not even
/// through a follower of the registry. While a group has no recorded leader, each replica with a
/// quorum counts as one.
TimeSet find_no_registry_times(const Connectivity& connectivity, const Region& region,
                               const QuorumHistory& quorum, const QuorumHistory& registry_quorum);

/// Returns when `region` has a quorum, but `access_node` has no path to any replica that has one.
TimeSet find_isolated_times(const Connectivity& connectivity, const Region& region,
                            const QuorumHistory& quorum, NodeAddress access_node);

/// Returns when a leader plans for `region` and lacks a quorum at most because of slow disks. Those
/// delay an election, but no plan.
TimeSet find_slow_quorum_times(const Network& network, const RunHistory& history,
                               const Region& region, const LeaderHistory& leaders);

}  // namespace skylease::checker

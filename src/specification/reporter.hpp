#pragma once

#include <set>
#include <span>

#include "specification/client.hpp"

namespace skylease::specification {

/// Reports a machine's status to the registry, and relays the approved replacements to its
/// replicas. It decides nothing, and performs no I/O.
class Reporter {
 public:
  using AnswerHandler = std::function<void(const wire::LayoutAnswer&)>;
  /// Calls the handler once, with an empty answer if the replica is dead.
  using ReplicaCaller = std::function<void(NodeAddress, const wire::LayoutQuery&, AnswerHandler)>;

  /// `scenario` is the one that the machine has deployed.
  Reporter(const Scenario& scenario, Client& client, ReplicaCaller caller)
      : scenario_(scenario), client_(client), caller_(std::move(caller)) {}

  /// Call every `status_interval`. It adds the answers of the leaders among `local_nodes`.
  void send_report(wire::MachineStatus status, std::span<const NodeAddress> local_nodes, Time now);
  /// Returns null unless the leader has recently described the cluster, with the network and layout
  /// that this machine has deployed.
  const wire::ClusterStatus* find_cluster_status(Time now) const;

 private:
  const Scenario& scenario_;
  Client& client_;
  ReplicaCaller caller_;
  std::uint64_t layout_version_ = 0;        ///< That the replicas had loaded for `answers_`.
  wire::MachineStatus answers_;             ///< Only with `leaders` and `time_us`.
  std::set<NodeAddress> queried_replicas_;  ///< Those whose answer is outstanding.
};

}  // namespace skylease::specification

#pragma once

#include <nlohmann/json_fwd.hpp>

#include "runtime/service/environment.hpp"

namespace skylease::runtime {

/// Restored machines can have backups from before and after a move. The new replica then has no
/// log, and the removed one has the log of its slot. This copies it, so that the group elects a
/// leader from the newest log of all slots.
class ReplicaSeeder {
 public:
  explicit ReplicaSeeder(const ServiceEnvironment& environment) : environment_(environment) {}

  void seed_replicas();
  /// Answers the request `read_removed_log` of another launcher. Only for the main loop.
  nlohmann::json read_removed_log(const nlohmann::json& request);

 private:
  std::vector<NodeAddress> list_removed_predecessors(NodeAddress replica) const;
  void request_log(NodeAddress replica, NodeAddress predecessor);
  void restart_with_log(NodeAddress replica, std::string log);

  const ServiceEnvironment& environment_;
  /// Later, a missing log is a lost one, which an older log must not hide.
  bool is_restored_ = environment_.state.is_restored() && environment_.setup.host;
  NodeSet settled_replicas_;  ///< They have or had a log.
  std::map<NodeAddress, std::string> received_logs_;
};

}  // namespace skylease::runtime

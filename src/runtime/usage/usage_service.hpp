#pragma once

#include "runtime/launcher/cluster_control.hpp"
#include "runtime/usage/usage_exchange.hpp"

namespace skylease::runtime {

/// Collects, replicates and expires a machine's service records on two threads of its own, so a
/// disk that hangs delays neither the launcher nor its exit.
class UsageService {
 public:
  /// `list_peers` runs as a task of `control`, and is empty without replication. See
  /// `UsageCollector` for `stop_time`.
  UsageService(std::shared_ptr<ClusterControl> control, const std::filesystem::path& directory,
               std::optional<Time> stop_time, std::function<UsagePeers()> list_peers);
  UsageService(const UsageService&) = delete;
  UsageService& operator=(const UsageService&) = delete;
  /// Requires that `control` is closed.
  ~UsageService();

  /// Stores the records up to now and gives them to another machine, for at most some seconds.
  /// Blocks, while the launcher's thread must run the tasks of `control`.
  void store_final_records();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace skylease::runtime

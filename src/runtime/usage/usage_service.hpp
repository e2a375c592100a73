#pragma once

#include "runtime/launcher/cluster_control.hpp"
#include "runtime/usage/usage_exchange.hpp"

namespace skylease::runtime {

/// Collects, replicates and expires a machine's service records on two threads of its own, so a
/// disk that hangs delays neither the launcher nor its exit.
class UsageService {
 public:
  /// `list_peers` runs as a task of `control`, and is empty without replication. See
  /// `UsageCollector` for `stop_time` and `restore_time`.
  UsageService(std::shared_ptr<ClusterControl> control, const std::filesystem::path& directory,
               std::optional<Time> stop_time, std::optional<Time> restore_time,
               std::function<UsagePeers()> list_peers);
  UsageService(const UsageService&) = delete;
  UsageService& operator=(const UsageService&) = delete;
  /// Requires that `control` is closed.
  ~UsageService();

  /// Call regularly. Machines that are cut off together have each other's records, but no others.
  void set_registry_contact(bool has_contact);

  // These block for as long as the work makes progress.
  /// Takes the records up to now from the terminal hosts, which can then stop. The launcher's
  /// thread must run the tasks of `control` meanwhile.
  void collect_final_records();
  /// Stores those records and gives them to another machine. Describes the ones that are lost.
  std::vector<std::string> store_final_records();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace skylease::runtime

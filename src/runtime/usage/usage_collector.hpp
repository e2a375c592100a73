#pragma once

#include <optional>

#include "runtime/launcher/cluster_control.hpp"
#include "runtime/usage/store_handle.hpp"

namespace skylease::runtime {

/// Moves the service records of this machine's terminal hosts into its store, and adds when they
/// did not run. Its calls block, so the launcher's thread must not make them.
class UsageCollector {
 public:
  /// `stop_time` is when an earlier launcher last ran the nodes, if that is known.
  UsageCollector(std::shared_ptr<ClusterControl> control, std::filesystem::path store_path,
                 std::optional<Time> stop_time)
      : control_(std::move(control)), store_(std::move(store_path)), stop_time_(stop_time) {}

  /// Throws DatabaseError, after which the hosts repeat their records. See `UsageQuery.is_final`.
  void collect_records(bool is_final);

 private:
  struct Host {
    std::uint64_t stored_batch_number = 0;
    std::optional<Time> stop_time;  ///< Set from when it is found stopped until it answers.
  };

  std::vector<NodeAddress> list_hosts() const;
  /// Returns the hosts that have more records.
  std::vector<NodeAddress> collect_batches(const std::vector<NodeAddress>& nodes, bool is_final);

  std::shared_ptr<ClusterControl> control_;
  StoreHandle store_;
  std::optional<Time> stop_time_;
  std::map<NodeAddress, Host> hosts_;
};

}  // namespace skylease::runtime

#pragma once

#include <optional>

#include "runtime/launcher/cluster_control.hpp"
#include "usage/usage_store.hpp"

namespace skylease::runtime {

/// Takes the service records of this machine's terminal hosts and registry replicas, and adds when
/// the hosts did not run. Its calls block, so the launcher's thread must not make them.
class UsageCollector {
 public:
  /// If it throws, the hosts repeat those records.
  using RecordHandler = std::function<void(usage::Records&&)>;

  /// `stop_time` is when an earlier launcher last ran the nodes, or 0 for a new directory. Without
  /// it, nothing shows that they were stopped. `restore_time` is when this launcher started from a
  /// backup, if it did.
  UsageCollector(std::shared_ptr<ClusterControl> control, std::optional<Time> stop_time,
                 std::optional<Time> restore_time)
      : control_(std::move(control)), stop_time_(stop_time), restore_time_(restore_time) {}

  /// Passes the available records to `handle_records`. Returns the running hosts that did not
  /// answer. See `UsageQuery.is_final`.
  std::vector<NodeAddress> collect_records(bool is_final, const RecordHandler& handle_records);

  static constexpr Duration final_query_timeout = 5s;

 private:
  struct Host {
    std::uint64_t stored_batch_number = 0;
    std::optional<Time>
        stop_time;  ///< Set from when it is found stopped or silent until it answers.
  };

  struct Round {
    std::vector<NodeAddress> unfinished_nodes;  ///< These have more records.
    std::vector<NodeAddress> silent_nodes;
  };

  std::vector<NodeAddress> list_sources(bool is_final) const;
  /// Takes one batch from each of `round.unfinished_nodes`.
  void collect_batches(bool is_final, Duration timeout, const RecordHandler& handle_records,
                       Round& round);

  std::shared_ptr<ClusterControl> control_;
  std::optional<Time> stop_time_;
  std::optional<Time> restore_time_;  ///< Until it is recorded.
  std::map<NodeAddress, Host> hosts_;
};

}  // namespace skylease::runtime

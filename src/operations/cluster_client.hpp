// Typed access to the launcher of a state directory.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/node.hpp"
#include "forecast/shortfall.hpp"
#include "runtime/system/posix.hpp"
#include "scenario/scenario.hpp"

namespace skylease::operations {

/// The Raft group of a region or, without one, that of the registry.
using GroupId = std::optional<RegionId>;
inline constexpr GroupId registry_group;

/// Returns `region N` or `the registry`.
std::string get_group_name(GroupId group);

struct NodeState {
  std::uint32_t key = 0;
  std::string name;
  std::string host;  ///< Empty without `--host`.
  bool is_local = false;
  bool is_running = false;  ///< Local, and neither dead nor paused.
  bool has_answered = false;
  std::vector<std::string> faults;  ///< The actions in effect, as far as this machine knows.
  Metrics metrics;
  RegionId region{};   ///< Of a controller.
  std::string status;  ///< Of a replica, like the rest.
  std::vector<Shortfall> shortfalls;
  std::size_t member_index = 0;
  std::size_t slot = 0;
  bool is_region_active = true;
  bool is_scheduled = false;  ///< The move that makes it a member is not due yet.

  NodeAddress get_address() const;
  /// Requires a replica.
  GroupId get_group() const;
  /// Returns 0 if the node has not answered.
  double get_metric(const std::string& metric_name) const;
  bool has_flag(const std::string& metric_name) const { return get_metric(metric_name) > 0; }
};

using Nodes = std::vector<NodeState>;

struct ClusterState {
  std::string scenario;
  double time_s = 0;
  std::string time;           ///< `run.start` plus `time_s`, in RFC 3339.
  std::int64_t start_us = 0;  ///< `run.start`, from 1970.
  bool is_resuming = false;  ///< Terminal hosts have restarted, and their users are not served yet.
  bool is_rotating_keys = false;
  std::vector<std::string> hosts_without_new_key;
  std::vector<std::string> host_differences;
  std::string write_error;  ///< Why the directory lacks the network that is in force, if it does.
  std::vector<RegionId> recovering_regions;  ///< Their terminals have not requested again yet.
  int launcher_pid = 0;
  Nodes nodes;
};

Nodes filter_nodes(Nodes nodes, const std::function<bool(const NodeState&)>& predicate);
Nodes filter_nodes(Nodes nodes, Role role);
/// Keeps the controllers and the registry replicas.
Nodes filter_replicas(Nodes nodes);
std::vector<std::string> list_names(std::span<const NodeState> nodes);
/// Returns the first names, and how many follow.
std::string describe_nodes(std::span<const NodeState> nodes);

/// Every call throws InputError if no cluster is running or the launcher rejects the request.
class ClusterClient {
 public:
  /// `timeout` applies to each call of `wait_for`.
  ClusterClient(std::filesystem::path state_directory, Duration timeout)
      : directory_(std::move(state_directory)), timeout_(timeout) {}

  const std::filesystem::path& get_directory() const { return directory_; }
  /// Returns a client whose requests go to the launcher of another machine, through the local one.
  /// Its first call must be `lock_operations`.
  ClusterClient make_host_client(std::string host_name) const;
  /// Until the client is destroyed, makes this call throw InputError in other processes.
  void lock_operations();
  /// Calls `operation` with the lock. If the launcher stops meanwhile, or nodes have restarted,
  /// the exception is no InputError, because earlier steps can have taken effect.
  void run_operation(const std::function<void()>& operation);

  ClusterState query_cluster() const;
  Nodes select_nodes(const SelectorList& selectors) const;
  Nodes refresh_nodes(std::span<const NodeState> nodes) const;
  Time get_time() const;
  // These return what is in force, even if the launcher could not write it.
  Scenario read_scenario() const;
  Network read_network() const;

  void set_draining(std::span<const NodeState> nodes, bool is_draining) const;
  /// These drains also end with the operation lock, and with the launcher.
  void drain_temporarily(std::span<const NodeState> nodes) const;
  /// See `runtime::RestartIntent`. Without `replicas`, it ends the intent.
  void set_restart_intent(std::span<const NodeState> replicas) const;
  /// Kills the nodes if they run, and starts them. Calls `find_blocker` shortly before, and again
  /// while that or a disk delays the restart. For replicas, it must call `set_restart_intent`.
  void restart_nodes(std::span<const NodeState> nodes, RestartDisk disk,
                     const std::function<std::optional<std::string>()>& find_blocker = {}) const;
  /// Deletes the files that a restart with `RestartDisk::empty` has kept.
  void delete_replaced_disks(std::span<const NodeState> replicas) const;
  /// Once a region has a leader, the launcher makes all of its terminals request again.
  void force_recovery(GroupId group, std::span<const NodeState> replicas, bool is_voting,
                      const std::vector<std::size_t>& members) const;
  /// Stops the replicas, and sets their disks aside.
  void retire_replicas(std::span<const NodeState> replicas) const;
  /// Returns once the rotation is complete, or with the hosts on which it must still be started.
  std::vector<std::string> rotate_keys() const;
  /// Returns the path of the token's file.
  std::string rotate_token(bool is_read_only, Duration grace_period) const;
  /// Returns once the launcher has exited.
  /// Describes the service records that the launcher could not save.
  std::vector<std::string> stop_cluster() const;

  /// Calls `find_blocker` until it returns nothing, and prints its result every few seconds. At
  /// the timeout, throws `std::runtime_error` with the last result. See also `run_interruptibly`.
  void wait_for(const std::function<std::optional<std::string>()>& find_blocker) const;

 private:
  class RemoteOperation;

  nlohmann::json send_request(nlohmann::json request) const;
  ClusterState describe_cluster(nlohmann::json selection) const;

  std::filesystem::path directory_;
  Duration timeout_;
  runtime::FileDescriptor lock_;
  std::shared_ptr<RemoteOperation> remote_;  ///< Null for the local launcher.
  /// Shared with the clients of other machines.
  std::shared_ptr<bool> has_restarted_nodes_ = std::make_shared<bool>(false);
};

/// Makes the running clusters among `directories` complete their current history segment. Returns
/// the state directories whose newest segment stays incomplete, as after a crash.
std::vector<std::filesystem::path> flush_live_histories(
    std::span<const std::filesystem::path> directories);

}  // namespace skylease::operations

// The directory of a cluster that keeps running. See docs/operations.md.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "deployment/node_set.hpp"
#include "runtime/directories/cluster_directory.hpp"
#include "runtime/launcher/launcher.hpp"
#include "runtime/network/keys.hpp"
#include "runtime/node/disk_writer.hpp"

namespace skylease::runtime {

/// In version 1, terminal hosts had other files, which they convert when they start. Version 3
/// added drains and restores, version 4 the regions' copies of terminals, and version 5 the
/// registry. In version 6, the registry's log has more than customers. Version 7 has log entries,
/// service records and histories that an earlier program would misread.
inline constexpr std::uint32_t state_version = 7;
inline constexpr std::uint32_t first_registry_state_version = 5;
/// Distinguishes a backup from a state directory.
inline constexpr const char* backup_manifest_name = "backup.json";
/// Held by a command that changes nodes. The launcher creates it, so that `drain` needs no write.
inline constexpr const char* operation_lock_name = "operation.lock";

/// Whether a launcher is using the state directory `root`.
bool is_launcher_running(const std::filesystem::path& root);

/// Creates `root` if needed. Throws InputError if it is a backup, or a launcher is using it.
FileDescriptor lock_state_directory(const std::filesystem::path& root);

std::filesystem::path get_state_path(const std::filesystem::path& root);
/// Throws InputError if the file is missing, damaged or of a newer version.
wire::ServiceState read_state(const std::filesystem::path& path);

/// Makes another machine's `state` that of `host_name`, whose disks are empty.
void reassign_state(const std::string& host_name, wire::ServiceState& state);

/// Exceeds every term of the cluster so far, whichever disks are lost: an election takes more
/// microseconds than it adds to the term.
Term get_term_bound(Time now);

/// A launcher's exclusive use of a state directory.
class StateDirectory {
 public:
  /// Creates the directory if needed. Only a first start needs `scenario_path`. Throws InputError
  /// if the directory is in use, or holds anything but the state of that scenario. With `host`, it
  /// defers a difference of the scenario file, because a missed `apply` can explain that.
  StateDirectory(const std::filesystem::path& root, const std::filesystem::path& scenario_path,
                 const std::optional<HostOptions>& host);

  /// If true, the caller must fetch the other hosts' network and then call `check_scenario_file`.
  bool has_scenario_difference() const { return has_scenario_difference_; }
  /// Throws InputError if `path` or its input files were edited, other than to match an `apply`.
  void check_scenario_file(const std::filesystem::path& path);

  /// Includes the changes that `store_scenario` has made, and has versions and an unlimited
  /// duration.
  Scenario read_scenario() const;
  /// Returns once the scenario is durable.
  void store_scenario(const Scenario& scenario) const;
  /// Identifies the scenario of the first start.
  const std::string& get_scenario_digest() const { return state_.scenario_digest(); }

  /// Returns the stored key of admission tokens. If there is none, it first stores `new_key`.
  Key load_or_store_token_key(const Key& new_key) const;
  void store_token_key(const Key& key) const;

  /// Whether an earlier program has written the directory, and `complete_upgrade` is due.
  bool needs_upgrade() const { return has_started() && state_.version() < state_version; }
  /// Stores the version. In a directory without a registry, it first creates the logs of the
  /// registry replicas among `local_nodes`. No node may be running.
  void complete_upgrade(std::span<const NodeAddress> local_nodes);

  /// True from a `restore` until `complete_restore`.
  bool is_restored() const { return state_.is_restored(); }
  void complete_restore() { state_.set_is_restored(false); }
  /// Exceeds every term before the last `restore`, or is 0.
  Term get_min_term() const { return state_.min_term(); }
  /// Stored with the next `record_time`.
  void record_recovery() { state_.set_has_recovered(true); }
  /// Whether a `restore` or `recover` can have left a log that lacks a completed move.
  bool may_have_lost_moves() const { return get_min_term() > 0 || state_.has_recovered(); }

  /// False until the first call of `record_start` in this directory.
  bool has_started() const { return state_.has_start_time_us(); }
  /// False also for a host that joins after time 0: the others have created the Raft groups.
  bool is_first_start(const std::optional<HostOptions>& host) const;
  /// Whether a first `up` of this host began here before time 0, and none has started a node. Its
  /// replicas have then lost no log.
  bool has_incomplete_first_start() const;
  /// Returns the last value of `record_time`, or 0.
  Time get_last_time() const { return Time(state_.last_time_us()); }
  /// As `get_last_time`, but also counts the calls of `record_time` whose writes have failed.
  Time read_last_running_time(Time now) const;
  /// Returns the wall-clock instant of time 0.
  UtcTime get_start_time() const { return UtcTime(Duration(state_.start_time_us())); }
  /// Throws InputError if a restart as `host_name` with `start_time` would not continue the state.
  void check_restart(const std::string& host_name, UtcTime start_time) const;
  /// Returns once the record is durable.
  void record_start(const std::string& host_name, UtcTime start_time);
  NodeSet get_drained_nodes() const;
  /// Returns once the record is durable, or with a warning if the write fails or stalls. Calls
  /// `poll_events` repeatedly while it waits.
  void record_drains(
      const NodeSet& nodes, bool is_drained, const std::function<void()>& poll_events = [] {});
  /// Stored with the next `record_time`.
  void forget_drains(const NodeSet& nodes);
  /// Records in the background that the cluster has reached `time`.
  void record_time(Time time);
  void wait_until_synced() { writer_->wait_until_idle(); }

 private:
  void record_input_digests(const std::filesystem::path& path);
  void reject_edits(const std::filesystem::path& path) const;
  void remove_first_start_marker() const;
  void lock_identity();
  void write_state();

  ClusterDirectory directory_;
  std::chrono::system_clock::time_point opening_time_ = std::chrono::system_clock::now();
  std::filesystem::path first_start_marker_path_;  ///< Empty on one machine.
  FileDescriptor lock_;
  FileDescriptor identity_lock_;
  wire::ServiceState state_;
  bool has_scenario_difference_ = false;
  std::optional<DiskWriter> writer_;
};

}  // namespace skylease::runtime

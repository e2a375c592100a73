#pragma once

#include <future>
#include <thread>

#include "runtime/service/environment.hpp"
#include "specification/parts.hpp"

namespace skylease::runtime {

/// Stores the deployed scenario, and the files that the nodes read, on another thread. While that
/// fails or stalls, the nodes get their files from memory, so that no disk delays a change.
class NodeFileWriter {
 public:
  explicit NodeFileWriter(const ServiceEnvironment& environment) : environment_(environment) {}

  /// Call after the deployment has changed from `previous`, and gained the local `added_nodes`.
  void record_deployment(const Network& previous, std::span<const NodeAddress> added_nodes,
                         const std::string& element_catalog);
  /// Call after the set of nodes or the keys have changed.
  void record_peers();

  /// Whether a node that starts or reloads now gets the current files.
  bool are_files_current() const { return published_count_ == change_count_; }
  /// Whether the directory has the deployed scenario.
  bool is_scenario_stored() const { return stored_count_ >= scenario_change_count_; }
  bool is_complete() const { return stored_count_ == change_count_; }
  /// Returns why the last write failed, or an empty string.
  const std::string& get_error() const { return error_; }

  bool has_work() const;
  void run_work();
  /// Waits for the write in progress and for those that it has delayed. Only for the main loop.
  void wait_until_idle();
  /// As `wait_until_idle`, and repeats a write that has failed.
  void flush_files();

 private:
  bool is_stalled() const;
  std::function<wire::NodeFiles(NodeAddress)> make_file_source() const;
  void start_write();
  void finish_write();

  const ServiceEnvironment& environment_;
  // These count changes.
  std::uint64_t change_count_ = 0;
  std::uint64_t scenario_change_count_ = 0;  ///< Up to the last one of the scenario.
  std::uint64_t peer_change_count_ = 0;
  std::uint64_t writing_count_ = 0;
  std::uint64_t stored_count_ = 0;
  std::uint64_t published_count_ = 0;
  std::string element_catalog_;
  std::vector<NodeAddress> empty_logs_;
  std::string error_;
  Time write_time_{};  ///< When the last write began.
  std::shared_future<void> result_;
  std::jthread thread_;
};

}  // namespace skylease::runtime

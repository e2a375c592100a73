// Runs a scenario in real time, with one process per node. See docs/running.md.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "deployment/deployment.hpp"
#include "history/run_summary.hpp"
#include "runtime/network/bundle.hpp"
#include "runtime/service/retention.hpp"

namespace skylease::runtime {

class ClusterControl;
class StateDirectory;

/// Selects one machine's share of a scenario with `[[hosts]]`.
struct HostOptions {
  std::string name;
  UtcTime start_time{};  ///< The wall-clock instant of time 0.
  std::filesystem::path key_file;
  std::uint16_t base_port = 10'000;
  /// The largest packet that datagrams between machines are bundled into. 0 disables bundling.
  std::size_t bundle_bytes = max_bundle_bytes;
  bool collects_history = false;  ///< After the run, all hosts send their results to the first.
};

/// Returns the time that `start = "now"` must stand for, so that all machines agree on it.
inline std::optional<UtcTime> find_start_time(const std::optional<HostOptions>& host) {
  return host ? std::optional(host->start_time) : std::nullopt;
}

struct LaunchOptions {
  std::filesystem::path output_directory;
  std::string policy = "joint";
  std::size_t cpu_group_size = 4;   ///< See cpu_placement.hpp. 0 sets no CPU affinity.
  std::optional<HostOptions> host;  ///< Absent: all nodes run here, on the loopback interface.
  /// Called once on the launcher's thread, when the nodes run and time 0 has passed.
  std::function<void(std::shared_ptr<ClusterControl>)> start_handler;
  /// Replaces the API's full or read-only token, and returns the path of its file. Empty without an
  /// API.
  std::function<std::filesystem::path(bool is_read_only, Duration grace_period)> rotate_token;
  /// Set for a cluster that keeps running, whose `LaunchResult` is empty. See
  /// runtime/service/service.hpp.
  StateDirectory* state = nullptr;
  RetentionLimits retention;  ///< Of `state`.
};

struct LaunchResult {
  RunSummary summary;
  bool was_interrupted = false;
  bool has_all_hosts = true;  ///< The output directory holds the results of every host.
};

/// Runs the scenario until its end, SIGINT, SIGTERM or the failure of a node, and completes the
/// output directory except for the report. No node process outlives the call or the caller.
LaunchResult launch_cluster(const Deployment& deployment, const LaunchOptions& options);

/// Writes the files that the node commands read, and starts no process.
void prepare_cluster(const Deployment& deployment, const LaunchOptions& options);

}  // namespace skylease::runtime

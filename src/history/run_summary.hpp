// What the launcher or the simulator records about a run as a whole.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/identifiers.hpp"
#include "core/time.hpp"

namespace skylease {

/// One fault on one resolved node, with the true times at which it took effect and ended.
struct FaultRecord {
  Time start{};
  /// The restart, resume or heal. `infinite_time` if permanent; `start` if instantaneous.
  Time end = infinite_time;
  std::string action;               ///< As in the scenario file, such as "kill" or "slow_disk".
  std::string node_name;            ///< Such as "satellite:main.3.7", or "population:ferries".
  std::optional<NodeAddress> node;  ///< Absent for `rerequest`.
  std::optional<RegionId> region;   ///< Present for controllers.
  std::vector<NodeAddress> peers;   ///< `cut` only. Empty means all other nodes.
  bool cuts_inbound = true;         ///< `cut` only: drops messages from `peers` to `node`.
  bool cuts_outbound = true;        ///< `cut` only: drops messages from `node` to `peers`.
  Duration sync_duration{};         ///< `slow_disk` only.
  bool empties_disk = false;        ///< `kill` only.

  bool operator==(const FaultRecord&) const = default;
};

/// The launcher saw that a replica voted again after its restart.
struct VotingRecord {
  Time time{};
  NodeAddress replica;
};

/// Mean number of busy cores between time 0 and the end of the run.
struct CpuCores {
  double controllers = 0;
  double access_nodes = 0;
  double gateways = 0;
  double terminal_hosts = 0;
};

/// One machine's share of a run. The checker merges the summaries of several machines.
struct RunSummary {
  /// Until when every node was left running: the scenario's duration, or less after an interrupt.
  Time end{};
  bool simulated = false;
  std::string policy;
  /// Why the run is invalid, one sentence each; empty if it is valid. The checker adds excessive
  /// load generator lag itself.
  std::vector<std::string> invalid_reasons;
  std::uint32_t process_count = 0;
  CpuCores cpu_cores;
  double peak_memory_mib = 0;
  std::vector<FaultRecord> faults;
  /// An upper bound of the difference between a machine's time and the first one's, at the end.
  double clock_error_ms = 0;

  // These are 0 except in a segment of a state directory.
  Time start{};  ///< From when every terminal host recorded into this segment.
  /// Consecutive segments of one session continue each other's record files.
  std::uint64_t session = 0;
  std::uint64_t history_bytes = 0;
  std::vector<VotingRecord> voting_replicas;

  bool models_cpu_time = false;  ///< A simulation in which nodes can be late for lack of CPU.
  /// The regions whose leader has `LedgerRecord` rows for all of its users.
  std::vector<RegionId> audited_regions;
  /// The `--host` of a segment's machine. A window has those of all passed machines.
  std::vector<std::string> machine_names;
  std::uint32_t terminal_host_count = 0;  ///< Those of a segment's machine.
};

std::string serialize_run_summary(const RunSummary& summary);
/// Throws InputError if `text` is not the result of `serialize_run_summary`.
RunSummary parse_run_summary(std::string_view text);
/// Adds another machine's share to `total`. Both machines can have recorded the same fault.
void merge_run_summary(const RunSummary& share, RunSummary& total);
/// Extends `total` by the next segment of the same machine.
void append_run_summary(const RunSummary& next, RunSummary& total);

}  // namespace skylease

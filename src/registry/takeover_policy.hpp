// Which instance of a customer host serves next. See journal/takeover.md.
#pragma once

#include <optional>
#include <vector>

#include "core/host_instances.hpp"
#include "core/time.hpp"

namespace skylease::registry {

/// Outlasts a host's search for a new leader, and the lateness that a congested host survives.
inline constexpr Duration instance_silence_timeout = 1500ms;
/// An instance does not poll while it starts its terminals.
inline constexpr Duration instance_start_timeout = 4s;
/// After a stall of the leader, all instances are silent. The first to poll must not take over.
inline constexpr Duration min_standby_readiness = 400ms;
/// Instance 0 takes its host back once it has been ready for this long. Each recent failure beyond
/// the first doubles that, so that an instance that fails whenever it serves does so ever less.
inline constexpr Duration min_return_delay = 3s;

struct InstanceStatus {
  /// Since its last poll, or since this leader began. The polls of an instance that is catching up
  /// after its start do not count, because it cannot serve.
  Duration silence{};
  Duration readiness{};  ///< For how long it has polled without a gap, after it had all rows.
  bool is_draining = false;
  bool has_detour = false;  ///< Its machine is cut off from that of the leader.
};

/// What a leader has observed of one host.
struct HostStatus {
  Assignment committed_assignment = 0;
  Assignment started_assignment = 0;  ///< The highest that any instance knows to have served.
  Duration assignment_age = Duration::max();
  int recent_failure_count = 0;  ///< Of instance 0.
  std::vector<InstanceStatus> instances;
};

bool has_assigned_instance_failed(const HostStatus& host);
/// Returns the assignment to commit, if any. A new one has at least `min_sequence`.
std::optional<Assignment> get_next_assignment(const HostStatus& host, std::uint64_t min_sequence);

}  // namespace skylease::registry

// Which instance of a host with standbys served when. See journal/takeover.md.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "checker/containers/interval_set.hpp"
#include "history/run_history.hpp"
#include "topology/network.hpp"

namespace skylease::checker {

/// The time in which one instance served under one assignment, including its restarts.
struct Tenure {
  const RecordFile* file = nullptr;
  Assignment assignment = 0;
  TimeSpan times;  ///< Without a recorded stop, until the instance's next tenure.
  /// The part of `times` before a higher assignment started. The duty to serve applies only then.
  TimeSpan duty;
  /// False if `times` starts with the file, whose first row only restates that the instance serves.
  bool is_takeover = false;
};

/// Has no entry for a host that recorded no tenure. Each vector ascends by start.
using Tenures = std::map<TerminalHostId, std::vector<Tenure>>;

/// The result refers to `history`.
Tenures read_tenures(const RunHistory& history, const Network& network);
TimeSet get_duty_times(std::span<const Tenure> tenures);
/// Returns the faults of each instance during its duty, and a `kill` wherever none has the duty.
std::vector<FaultRecord> list_duty_faults(std::span<const Tenure> tenures,
                                          const RunSummary& summary);
/// Returns the indexes of the hosts that can have served without history, ascending.
std::vector<std::uint32_t> list_unrecorded_hosts(const RunHistory& history, const Tenures& tenures);

}  // namespace skylease::checker

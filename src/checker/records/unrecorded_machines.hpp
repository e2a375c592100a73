// What the other machines' records show about a machine without history.
#pragma once

#include <string>
#include <vector>

#include "checker/records/recorded_run.hpp"

namespace skylease::checker {

/// Returns one sentence for each machine that runs nodes and is absent from `run.history`.
std::vector<std::string> describe_missing_machines(const RecordedRun& run);
/// Returns the terminal hosts of those machines.
std::vector<NodeAddress> list_hosts_of_missing_machines(const RecordedRun& run);

/// `outages` are those of `history.summary.faults` that only stand for a lack of history. Removes
/// from them the times in which a terminal held a link to the access node, which therefore ran.
void narrow_outages(std::span<const FaultRecord> outages, RunHistory& history);

}  // namespace skylease::checker

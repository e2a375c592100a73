#pragma once

#include "checker/promises/violations.hpp"
#include "checker/run_context.hpp"

namespace skylease::checker {

/// Counts as `overcommit` each period in which an access node grants more than its feeder link or
/// its leases carry, or the leases of a gateway exceed its capacity.
void check_backhaul(const RunContext& context, ViolationLog& log);

}  // namespace skylease::checker

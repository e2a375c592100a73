#pragma once

#include "checker/promises/violations.hpp"
#include "checker/records/user_timeline.hpp"

namespace skylease::checker {

/// Counts a `lost_admission` for each acknowledgement that states a later admission epoch, although
/// the user neither raised its minimum nor moved at that epoch, or is within an earlier booking.
void check_ranks(const UserTimeline& user, ViolationLog& log);

}  // namespace skylease::checker

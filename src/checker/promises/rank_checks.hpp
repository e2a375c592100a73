#pragma once

#include "checker/promises/violations.hpp"
#include "checker/records/user_timeline.hpp"

namespace skylease::checker {

/// Counts a `lost_admission` for each acknowledgement that states a later admission epoch, although
/// the user neither raised its minimum nor moved at that epoch, or is within an earlier booking.
void check_ranks(const UserTimeline& user, ViolationLog& log);

/// True if `row` is the first answer after a takeover, and no instance recorded a sequence number
/// before it. The registry can have used that number for a release or a higher minimum.
bool follows_unrecorded_change(const UserTimeline& user, const AdmissionRecord& row);

}  // namespace skylease::checker

#pragma once

#include "checker/promises/violations.hpp"
#include "checker/records/user_timeline.hpp"

namespace skylease::checker {

/// Checks that one user's grants ended after its release or refusal (`leaked_lease`), and that a
/// plan adopted or replaced each of its claims (`unadopted_claim`).
void check_leases(const UserTimeline& user, ViolationLog& log);

}  // namespace skylease::checker

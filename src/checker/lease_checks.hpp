#pragma once

#include "checker/user_timeline.hpp"
#include "checker/violations.hpp"

namespace skylease::checker {

/// Checks that one user's grants ended after its release or refusal (`leaked_lease`), and that a
/// plan adopted or replaced each of its claims (`unadopted_claim`).
void check_leases(const UserTimeline& user, ViolationLog& log);

}  // namespace skylease::checker

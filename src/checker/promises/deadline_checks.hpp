#pragma once

#include <vector>

#include "checker/promises/violations.hpp"
#include "checker/records/link_events.hpp"
#include "checker/records/user_timeline.hpp"

namespace skylease::checker {

/// Checks that one user's requests were answered, that its admission was kept, and that it had a
/// working grant soon after each of `drops`.
void check_deadlines(const UserTimeline& user, const std::vector<LinkDrop>& drops,
                     ViolationLog& log);

}  // namespace skylease::checker

#pragma once

#include "checker/promises/control_plane.hpp"
#include "checker/promises/violations.hpp"
#include "checker/records/host_history.hpp"
#include "checker/records/user_timeline.hpp"

namespace skylease::checker {

/// Checks the safety of one user's grants and links: their terms, their versions, the existence of
/// their units, the user's admission and its link limit. These bind every instance of its host, so
/// `records` has the user's rows of each tenure.
void check_grants(const UserTimeline& user, Visibility& visibility,
                  std::span<const TenureRecords> records, const AcceptedTerms& terms,
                  ViolationLog& log);

}  // namespace skylease::checker

#pragma once

#include "scheduler/candidates.hpp"

namespace skylease::scheduler {

/// Lowers the modulations of `candidate` to those at which a floor also carries the uplink minimum
/// of `user`. If there is none, the candidate has no room for a floor.
void size_for_uplink(const Network& network, const UserState& user, double fade_margin_db,
                     Candidate& candidate);

}  // namespace skylease::scheduler

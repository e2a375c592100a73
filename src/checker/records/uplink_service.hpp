// What a user's working grants carry on the uplink. See journal/uplink.md.
#pragma once

#include "checker/records/user_timeline.hpp"

namespace skylease::checker {

/// Requires the user's `admission`, `uplink_demand` and `service`.
std::vector<UplinkSpan> compute_uplink_service(const UserTimeline& user);

/// True if the grants of `span`, which the channel supports in `epoch`, would then carry the uplink
/// minimum.
bool carries_uplink_minimum(const UserTimeline& user, const ServiceSpan& span, Epoch epoch);

/// Returns the epochs in which `user.uplink_service` carries the uplink minimum that is owed.
EpochSet find_served_uplink_epochs(const UserTimeline& user);

}  // namespace skylease::checker

// The leases that an access node reports at the start of a session.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/lease.hpp"
#include "protocol/messages.pb.h"

namespace skylease {

/// Returns at least one serialized `wire::LeaseReport`. Each ends with the lease that reaches
/// `budget_bytes`. `leases` must ascend by user. With `lists_standbys`, a standby without terms
/// takes one or two bytes instead of a row.
std::vector<std::string> encode_lease_reports(std::span<const UserLease> leases,
                                              std::size_t budget_bytes, bool lists_standbys);
/// Returns the leases of `report` in both encodings, or nothing if one is malformed.
std::optional<std::vector<UserLease>> decode_reported_leases(const wire::LeaseReport& report);

}  // namespace skylease

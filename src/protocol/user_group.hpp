// The users of a group request or grant.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/identifiers.hpp"
#include "core/resources.hpp"
#include "protocol/messages.pb.h"
#include "protocol/packed_rows.hpp"

namespace skylease {

/// Keeps a group below half of a datagram.
inline constexpr std::size_t max_group_user_count = 128;
/// The tag and length of a group within its message.
inline constexpr std::size_t max_field_overhead_bytes = 3;
/// The modulation of every group grant.
inline constexpr Cqi group_cqi = 1;

/// `users` must be strictly ascending.
wire::UserGroup encode_group(BeamIndex beam, std::span<const UserId> users);
/// `deltas` has the first user, then the difference to each next one. Returns nothing unless the
/// users ascend strictly.
std::optional<std::vector<UserId>> decode_user_deltas(const PackedValues& deltas);
/// Returns the users in ascending order. Returns nothing if there is none, one repeats, or the beam
/// exists on no access node.
std::optional<std::vector<UserId>> decode_group(const wire::UserGroup& group);

}  // namespace skylease

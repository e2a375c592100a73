// The timings that let a terminal host answer reads from its cache. See docs/design.md.
#pragma once

#include "core/time.hpp"

namespace skylease::customer {

/// A lease lasts this long from when the host sent its poll.
inline constexpr Duration read_lease_duration = 700ms;
/// A leader grants a lease only if a quorum confirmed a round that it started at most this long
/// before the poll arrived.
inline constexpr Duration max_confirmation_age = 250ms;
/// No lease of a host that lacks a change outlasts the change's commit by more.
inline constexpr Duration max_lease_overlap = read_lease_duration + max_confirmation_age;
/// A leader answers a poll after this long even without a new row.
inline constexpr Duration max_poll_wait = 150ms;

}  // namespace skylease::customer

// How long a newcomer can wait for a leader that is short of CPU time. See journal/overload.md.
#pragma once

#include "core/timing.hpp"

namespace skylease::controller {

/// No newcomer is evaluated while a planning step with a deadline has waited this long...
inline constexpr Epoch max_deadline_wait_epochs = 3;
/// ...or a routine step of an admitted user this long.
inline constexpr Epoch max_routine_wait_epochs = 20;
/// A newcomer that is still not evaluated after this time gets a committed refusal.
inline constexpr Duration max_newcomer_wait = 7s;
/// A committed admission cannot be refused. If no pass reaches its user in this time, as when no
/// access node responds, it is acknowledged so that the terminal can claim units.
inline constexpr Duration max_first_plan_wait = 10s;
/// Best effort that exceeds its region's share of the room is evaluated again at this interval...
inline constexpr Epoch share_retry_epochs = 2;
/// ...and refused after this time.
inline constexpr Duration max_share_wait = 4s;
/// An increase blocks the moves and transfers of its user, so it waits this long for a hold.
inline constexpr Duration max_increase_wait = 2s;

/// A terminal is owed a committed answer this long after its first `commit_timeout`.
inline constexpr Duration decision_deadline = 20s;
static_assert(max_newcomer_wait + reservation_timeout_epochs * epoch_duration +
                  max_first_plan_wait + max_round_trip <
              decision_deadline);
// A failover repeats the wait.
static_assert(fits_deadline(2 * max_newcomer_wait + max_election_duration, decision_deadline));

}  // namespace skylease::controller

// A terminal's requests, releases and answers, and the `admissions` history.
#pragma once

#include "terminal/group_state.hpp"

namespace skylease::terminal {

/// A request whose answer was lost is still repeated in time for another within 5 s.
inline constexpr Duration max_leader_backlog = 2s;

/// Makes a request due now: the same one again, or a new one if the last was refused or released.
void start_request(GroupState& state, Terminal& terminal);
void start_release(GroupState& state, Terminal& terminal);

/// Returns the request that is due, records its transmission and schedules the retransmission.
AdmissionRequest transmit_request(GroupState& state, Terminal& terminal,
                                  const TerminalReport& report);
/// Extends the timeout of the request transmitted at `sent`, which the leader has received.
void handle_request_receipt(const GroupState& state, Terminal& terminal, Time sent);
/// Shortens the timeout of an unanswered request, which the previous leader may have lost.
void handle_leader_change(Terminal& terminal);
void handle_answer(GroupState& state, Terminal& terminal, RegionId sender, const Answer& answer);
/// Records the rows from which a reader derives the current state without the earlier rows.
void record_admission_state(GroupState& state, const Terminal& terminal);
/// True if the leader should refuse the transmitted request unless it can commit an answer soon.
bool is_request_overdue(const GroupState& state, const Terminal& terminal);

}  // namespace skylease::terminal

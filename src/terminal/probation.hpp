// The terminal's side of the probation of a new minimum. See docs/admission.md.
#pragma once

#include "terminal/assessment.hpp"

namespace skylease::terminal {

/// Ends the probation, and queues a report, once a grant is known to have worked or at a timeout.
void update_probation(GroupState& state, Terminal& terminal, const Assessment& assessment);

}  // namespace skylease::terminal

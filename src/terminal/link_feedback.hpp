// Tells access nodes in a shortage which links of minimums carry nothing.
//
// A real access node observes this: it decodes no transmission on the link's units. The host, which
// stands for the radio channel, reports the same fact, also for a terminal that has no signal.
#pragma once

#include "terminal/group_state.hpp"

namespace skylease::terminal {

/// Applies the `shortage` flag of a complete map, and answers it with the node's unused links.
void handle_shortage_flag(GroupState& state, AccessNodeId node, bool shortage);

/// Updates `NodeState::unused_links` for the links of `terminal`.
void update_unused_links(GroupState& state, const Terminal& terminal);

/// A fade voids the grants of a minimum, so their replacement need not block a probationary link.
/// This queues such a user for the answer to the map.
void note_link_change(GroupState& state, const Terminal& terminal, AccessNodeId node);
/// Asks the terminal's access nodes in a shortage for one unit, even if floors fill the beam.
void request_loan(GroupState& state, const Terminal& terminal);
void send_queued_feedback(GroupState& state, AccessNodeId node, Epoch map_epoch);

/// True if the terminal has a link on an access node in a shortage.
bool is_in_shortage(GroupState& state, const Terminal& terminal);

}  // namespace skylease::terminal

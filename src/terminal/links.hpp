// The links of one terminal: adoption, the link limit, and the `links` and `grants` history.
#pragma once

#include "terminal/group_state.hpp"

namespace skylease::terminal {

/// The origin of a change to a link.
struct MapHeader {
  AccessNodeId node{};
  Epoch epoch = 0;
  Time sent{};
};

/// Returns the first epoch that a map for `map_epoch` gives a right to if it arrives at `now`.
constexpr Epoch get_first_usable_epoch(Epoch map_epoch, Time now) {
  return std::max(map_epoch, get_epoch(now - 1us) + 1);
}

/// Makes `grant` the link's new version, or records it as discarded if it is not newer.
void apply_grant(GroupState& state, const MapHeader& map, Grant grant, Term term);
/// Records `grant` as discarded, without a change to the link.
void discard_grant(GroupState& state, const MapHeader& map, Grant grant, Term term);
void remove_link(GroupState& state, Terminal& terminal, const MapHeader& map);
/// Ends a grant row at each lapse that interrupted a right of the terminal.
void record_lapses(GroupState& state, Terminal& terminal);
/// Adopts the link that `map` renews, if the terminal has a signal and a slot for it.
void adopt_waiting_link(GroupState& state, Terminal& terminal, const MapHeader& map);

/// Ends the links whose node does not serve, whose signal is lost or whose user has released.
void drop_unusable_links(GroupState& state, Terminal& terminal);
/// Makes the terminal ask for a grant, even if it is idle, until it has had one that works.
void start_recovery(GroupState& state, Terminal& terminal);
/// True if the node of a held link sends maps.
bool has_announcing_link(GroupState& state, const Terminal& terminal);
/// True if, in addition, restores are enabled.
bool has_restorable_link(GroupState& state, const Terminal& terminal);
/// Makes the next report name the held links whose nodes send no maps as lost, but keeps them.
void report_silent_links(GroupState& state, Terminal& terminal);
/// Starts a recovery if a held link's node stopped serving and returned since the last call.
void recover_interrupted_links(GroupState& state, Terminal& terminal);
/// Forgets old removals. Call it periodically, or each satellite that has set keeps its last ones.
void expire_removals(NodeState& node, Time now);
/// Starts a recovery for each user whose link `node` may have removed after it lost its gateways.
void recover_removed_links(GroupState& state, NodeState& node);
/// Registers the links that the terminal could adopt now with their access nodes' next maps.
void register_waiting_links(GroupState& state, Terminal& terminal);
/// Records the rows that are open when recording stops.
void record_open_links(GroupState& state, Terminal& terminal);

/// Requests an urgent review of the users of `node` that have units on it or recent demand.
/// If lateness is expected, only minimums and the terminals that have reacted to an alert.
void review_active_users(GroupState& state, const NodeState& node);

}  // namespace skylease::terminal

// What the API shows of a customer: its row, and the live state that only its terminal host has.
#pragma once

#include "core/time.hpp"
#include "customer/host_queries.pb.h"

namespace skylease::customer {

/// The most versions in the answer to `HostQuery.row_history`.
inline constexpr int max_history_count = 250;
/// For a terminal that is absent or unreadable by a stale cache. It must not tell which.
inline constexpr const char* stale_absence_message =
    "no terminal host's cache has the terminal, and the registry does not answer";

/// Returns the snapshot without live state.
wire::UserSnapshot describe_row(const wire::Customer& row, Time now);
/// Returns the snapshot of an identifier that has no terminal.
wire::UserSnapshot describe_absent_user(std::uint32_t user, Time now);
/// Whether a terminal host can add to `snapshot`.
bool can_have_live_state(const wire::UserSnapshot& snapshot);
/// Adds to `snapshot` what still applies of the host's `live` one, which can be of another
/// revision.
void add_live_state(const wire::UserSnapshot& live, wire::UserSnapshot& snapshot);
/// Returns `snapshot` without the parts that change in every epoch, which must produce no event.
wire::UserSnapshot clear_continuous_parts(wire::UserSnapshot snapshot);
/// Tests the fleet and the state. Whether deleted terminals count is for the caller.
bool matches_filters(const wire::UserSnapshot& snapshot, const wire::TerminalListing& listing);

wire::HostAnswer make_error(wire::HostAnswer::Error error, std::string message);

}  // namespace skylease::customer

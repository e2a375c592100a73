// Where users lack service now, for the dashboard's list of the worst tiles.
#pragma once

#include "customer/host_queries.pb.h"
#include "terminal/terminal_group.hpp"

namespace skylease::terminal_host {

/// Groups the terminals that lack service by tile and cause, and returns the worst groups.
wire::TileProblems find_tile_problems(const terminal::TerminalGroup& terminals,
                                      terminal::Radio& radio);

/// Adds up the entries of the same tile and cause, and returns the `max_count` worst: those of
/// admitted users first, then by user count.
wire::TileProblems merge_tile_problems(const wire::TileProblems& problems, std::size_t max_count);

}  // namespace skylease::terminal_host

#pragma once

#include <functional>

#include "core/prefetch.hpp"
#include "terminal/group_state.hpp"

namespace skylease::terminal {

/// Overlaps the cache misses of the terminals `get_user(row)`, which would otherwise be serial.
template <typename Rows, typename UserGetter = std::identity>
void prefetch_terminals(GroupState& state, const Rows& rows, UserGetter get_user = {}) {
  for (const auto& row : rows) {
    prefetch_object(state.get_terminal(std::invoke(get_user, row)));
    state.review_timers.prefetch_timer(state.get_index(std::invoke(get_user, row)));
  }
  for (const auto& row : rows) state.radio.prefetch_user(std::invoke(get_user, row));
  for (const auto& row : rows) {
    for (const Link& link : state.get_terminal(std::invoke(get_user, row)).links) {
      prefetch_object(link);
    }
  }
}

}  // namespace skylease::terminal

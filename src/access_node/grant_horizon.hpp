// How far an access node's grants reach, which is what its next incarnation must wait for.
#pragma once

#include <algorithm>

#include "core/timing.hpp"
#include "core/tunables.hpp"
#include "protocol/epoch_clock.hpp"

namespace skylease::access_node {

/// Returns the bound on a grant's renewal plus the *earliness* of its map: the time by which the
/// node's clock can be ahead of cluster time, and the map's advance.
constexpr Duration get_grant_horizon(const Tunables& tunables) {
  const Epoch renewal_epochs =
      std::max(tunables.min_rate_grant_epochs, tunables.best_effort_grant_epochs);
  return std::max<Duration>(renewal_epochs * epoch_duration + max_unshortened_earliness,
                            epoch_duration + max_clock_error);
}

/// Returns the longest renewal within the horizon. `earliness` is at most `max_clock_error`.
constexpr std::uint8_t get_max_renewal_epochs(const Tunables& tunables, Duration earliness) {
  const Duration margin = std::clamp(earliness, max_unshortened_earliness, max_clock_error);
  return static_cast<std::uint8_t>((get_grant_horizon(tunables) - margin) / epoch_duration);
}

}  // namespace skylease::access_node

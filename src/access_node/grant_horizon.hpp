// How far an access node's grants reach, which is what its next incarnation must wait for.
#pragma once

#include <algorithm>

#include "core/timing.hpp"
#include "core/tunables.hpp"
#include "protocol/epoch_clock.hpp"

namespace skylease::access_node {

constexpr std::uint8_t get_max_renewal_epochs(const Tunables& tunables) {
  return static_cast<std::uint8_t>(
      std::max(tunables.min_rate_grant_epochs, tunables.best_effort_grant_epochs));
}

/// Returns the bound on a grant's renewal plus the *earliness* of its map: the time by which the
/// node's clock can be ahead of cluster time, and the map's advance. A late node advances its maps,
/// and needs the full renewals most, so the bound allows for both.
constexpr Duration get_grant_horizon(const Tunables& tunables) {
  return get_max_renewal_epochs(tunables) * epoch_duration + max_clock_error;
}

}  // namespace skylease::access_node

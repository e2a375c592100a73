#pragma once

#include <algorithm>
#include <array>

#include "protocol/capacity_lease.hpp"

namespace skylease::access_node {

/// The highest value of the tunables `min_rate_grant_epochs` and `best_effort_grant_epochs`.
inline constexpr std::size_t max_renewal_epoch_count = 5;

/// What the feeder link and the gateway leases of an access node carry, as of one map.
struct RateBudget {
  /// The limit of all grants in the epoch of the map, and in the further ones that it can renew.
  std::array<std::int64_t, max_renewal_epoch_count> rates_bps{};
  /// No grant of the map lasts longer, because a later epoch lacks the rate of the held floors.
  std::uint8_t max_renewal_epochs = UINT8_MAX;
  /// The expected `get_min_bps()` of the next map.
  std::int64_t next_bps = 0;
  /// The lowest expected rate of the next epochs. Floors beyond it get a notice.
  std::int64_t expected_bps = 0;
  /// What further floors can rely on. Where gateways are nearly full of floors, it is only what
  /// they have leased for floors.
  std::int64_t secured_bps = 0;
  /// The feeder link or a full gateway sets the limit. Otherwise it soon follows the demand.
  bool is_scarce = false;
  /// A gateway with floors of the node has not answered its last request in time.
  bool has_silent_gateway = false;

  std::int64_t get_min_bps() const { return std::ranges::min(rates_bps); }

  /// Ends the renewals before the first later epoch whose rate is below `floor_bps`. Those floors
  /// then last until that epoch, for which another gateway can still lease a rate.
  void shorten_renewals(std::int64_t floor_bps) {
    const auto end = std::find_if(
        rates_bps.begin() + 1, rates_bps.end(),
        [&](std::int64_t rate_bps) { return rate_bps < std::min(floor_bps, rates_bps.front()); });
    max_renewal_epochs = static_cast<std::uint8_t>(end - rates_bps.begin());
    std::fill(end, rates_bps.end(), unlimited_bps);
  }
};

/// A notice of a falling budget leaves its floor this many maps.
inline constexpr Epoch budget_notice_epochs = 2;

}  // namespace skylease::access_node

// What access nodes and gateways both know about leases of capacity. See docs/backhaul.md.
#pragma once

#include <cstdint>

#include "core/time.hpp"

namespace skylease {

/// A lease ends at most this many epochs after the start of the gateway's current one.
inline constexpr Epoch gateway_lease_epochs = 1s / epoch_duration;

/// The rate of an unlimited link. The sum of one for each possible gateway still fits 63 bits.
inline constexpr std::int64_t unlimited_bps = 100'000'000'000'000;

/// What an access node needs from a gateway, in descending order of precedence.
struct CapacityDemand {
  std::int64_t first_unit_bps = 0;
  std::int64_t minimum_bps = 0;
  /// For minimums after another gateway's failure, and one unit per link.
  std::int64_t standby_bps = 0;
  std::int64_t elastic_bps = 0;
  double weight = 0;  ///< Of `elastic_bps`.

  std::int64_t get_floor_bps() const { return first_unit_bps + minimum_bps; }
};

}  // namespace skylease

// What access nodes and gateways both know about leases of capacity. See journal/backhaul.md.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "core/service.hpp"
#include "core/time.hpp"

namespace skylease {

/// A lease ends at most this many epochs after the start of the gateway's current one.
inline constexpr Epoch gateway_lease_epochs = 1s / epoch_duration;
/// Only floors get this many last epochs of a lease. A node can therefore turn a share into a floor
/// at once: its request usually arrives before other nodes get the epochs after that share.
inline constexpr Epoch floor_only_epochs = 2;

/// The rate of an unlimited link. The sum of one for each possible gateway still fits 63 bits.
inline constexpr std::int64_t unlimited_bps = 100'000'000'000'000;

/// Element `index` refers to the minimums with a priority above `index`.
using PriorityRates = std::array<std::int64_t, max_priority>;

/// Returns the elements of `rates_bps` with `default_bps` for those that it lacks.
PriorityRates decode_priority_rates(const auto& rates_bps, std::int64_t default_bps) {
  PriorityRates result;
  for (int index = 0; index < max_priority; ++index) {
    result[index] =
        index < rates_bps.size()
            ? static_cast<std::int64_t>(std::min<std::uint64_t>(rates_bps[index], unlimited_bps))
            : default_bps;
  }
  return result;
}

/// What an access node needs from a gateway, in descending order of precedence.
struct CapacityDemand {
  std::int64_t first_unit_bps = 0;
  std::int64_t minimum_bps = 0;
  /// For minimums after another gateway's failure, and one unit per link.
  std::int64_t standby_bps = 0;
  std::int64_t elastic_bps = 0;
  double weight = 0;             ///< Of `elastic_bps`.
  PriorityRates priority_bps{};  ///< Parts of `minimum_bps`.
  /// The part of `minimum_bps` for copies, and for floors that no map has yet.
  std::int64_t requested_bps = 0;
  /// For the requested floors at the node's other gateways. It follows `standby_bps`.
  std::int64_t startup_bps = 0;

  std::int64_t get_floor_bps() const { return first_unit_bps + minimum_bps; }
  std::int64_t get_held_bps() const {
    return get_floor_bps() - std::min(requested_bps, minimum_bps);
  }
  /// Returns the rate of the floors that precede the minimums of `priority`.
  std::int64_t get_preceding_bps(int priority) const {
    return first_unit_bps + std::min(priority_bps[priority], minimum_bps);
  }
};

/// What gateways can give the floors of one access node, once other leases have expired.
struct FloorCapacity {
  std::int64_t unpreempted_bps = unlimited_bps;
  PriorityRates preempting_bps{};  ///< If the other nodes' lower priorities yield.

  /// Returns the most that the floors of `demand` get.
  std::int64_t compute_rate_bps(const CapacityDemand& demand) const {
    std::int64_t rate_bps = unpreempted_bps;
    for (int index = 0; index < max_priority; ++index)
      rate_bps =
          std::max(rate_bps, std::min(preempting_bps[index], demand.get_preceding_bps(index)));
    return rate_bps;
  }
};

}  // namespace skylease

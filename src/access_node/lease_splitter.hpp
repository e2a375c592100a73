// Divides the demand of an access node among its gateways.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/identifiers.hpp"
#include "protocol/capacity_lease.hpp"

namespace skylease::access_node {

/// What a node knows about a gateway that it uses.
struct GatewayOffer {
  ZoneId zone{};
  std::int64_t floor_capacity_bps = 0;
  std::int64_t floor_bps = 0;      ///< As last requested.
  double elastic_portion = 1;      ///< Relative to the other gateways.
  PriorityRates preempting_bps{};  ///< See `FloorCapacity`.
  std::int64_t held_bps = 0;       ///< The part of `floor_bps` that was held.
  bool has_partial_standby = false;
};

/// Raises the floor capacities of `offers` by what the priorities of `demand` need of other nodes'
/// lower ones.
void add_preempted_capacity(const CapacityDemand& demand, std::span<GatewayOffer> offers);

/// Returns one demand for each of `offers`. Floors stay where they fit, because nodes that all
/// moved to the same free capacity would lose what they had. Further floors go in proportion to
/// that capacity. With `balances_floors`, a few leave each gateway that has much less of it than
/// another, or too little for all standby capacity.
///
/// The others have standby capacity for the held floors of any one zone or, with one zone, of any
/// one gateway.
std::vector<CapacityDemand> split_demand(const CapacityDemand& demand,
                                         std::span<const GatewayOffer> offers,
                                         bool balances_floors);

/// Returns the factor by which the portion of a gateway with `level_bps` changes in one epoch, so
/// that the levels of a node's gateways meet. An absent level is that of a gateway that is not
/// full.
double get_portion_factor(std::optional<double> level_bps, std::optional<double> mean_level_bps);

}  // namespace skylease::access_node

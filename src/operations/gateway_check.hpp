// Tests whether the admitted minimums can do without some gateways. See docs/operations.md.
#pragma once

#include "operations/cluster_client.hpp"

namespace skylease::operations {

/// The rates of minimums, by the ascending gateways that they can reach.
using GatewayDemands = std::map<std::vector<GatewayId>, std::int64_t>;

/// Returns the part of `demands_bps` that no assignment to gateways carries. A gateway without an
/// entry in `capacities_bps` carries nothing.
std::int64_t compute_uncarried_bps(const GatewayDemands& demands_bps,
                                   const std::map<GatewayId, std::int64_t>& capacities_bps);

/// Throws InputError if a drain of the gateways among `nodes` would suspend minimums now, because
/// the other gateways that answer and are not drained lack the capacity.
void check_gateway_drain(const ClusterClient& client, const Nodes& nodes);

}  // namespace skylease::operations

// The return carriers of a network. See docs/network-model.md.
#pragma once

#include <vector>

#include "radio/uplink.hpp"
#include "topology/network.hpp"

namespace skylease {

ReturnCarrier get_return_carrier(const Payload& payload);
/// Returns the distinct carriers of `payloads` and `satellites`, and at least one.
std::vector<ReturnCarrier> list_return_carriers(std::span<const Payload> payloads,
                                                std::span<const Satellite> satellites);
/// Returns the argument of `ServiceTerms::set_rates`: the highest ratio among `payloads`.
double get_uplink_ratio(std::span<const Payload> payloads);

/// `rain_loss_db` applies only if `node` is a satellite.
UplinkChannel make_uplink_channel(const Network& network, AccessNodeId node, Cqi downlink_cqi,
                                  double antenna_loss_db, double rain_loss_db);

}  // namespace skylease

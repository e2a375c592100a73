#pragma once

#include <string>
#include <vector>

#include "scenario/scenario.hpp"

namespace skylease {

/// Describes each zone without which the gateways cannot carry all requested minimums, as admission
/// control charges them, or that all gateways cannot carry them with their dedicated copies.
/// Capacities add up, which overestimates what bent pipes can use.
std::vector<std::string> find_gateway_shortages(const Network& network, const World& world,
                                                const Tunables& tunables);

}  // namespace skylease

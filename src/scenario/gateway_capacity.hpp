#pragma once

#include <string>
#include <vector>

#include "scenario/scenario.hpp"

namespace skylease {

/// Describes each zone without which the gateways cannot carry all requested minimums and their
/// dedicated copies. Any access node can use any gateway, so capacities add up.
std::vector<std::string> find_gateway_shortages(const Scenario& scenario, const Network& network,
                                                const World& world);

}  // namespace skylease

#pragma once

#include <cstdint>
#include <string>

#include "core/resources.hpp"

namespace skylease::fault_search {

/// Gives the shells of the scenario `toml` payloads, and its gateways capacities, from below the
/// requested minimums to above all demand. Its draws are independent of all others. Each limit
/// carries at least about 50 units of `max_bandwidth`.
std::string add_backhaul_limits(const std::string& toml, std::uint64_t seed,
                                Bandwidth max_bandwidth = {});

}  // namespace skylease::fault_search

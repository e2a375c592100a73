#pragma once

#include <cstdint>
#include <string>

namespace skylease::fault_search {

/// Gives the shells of the scenario `toml` payloads, and its gateways capacities, from below the
/// requested minimums to above all demand. Its draws are independent of all others.
std::string add_backhaul_limits(const std::string& toml, std::uint64_t seed);

}  // namespace skylease::fault_search

#pragma once

#include <cstdint>
#include <string>

namespace skylease::fault_search {

/// Gives the populations of the scenario `toml` uplink terms, uplink demand and weaker
/// transmitters, and changes some uplink minimums. Its draws are independent of all others.
std::string add_uplink_terms(const std::string& toml, std::uint64_t seed);

}  // namespace skylease::fault_search

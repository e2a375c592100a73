#pragma once

#include <cstdint>
#include <string>

namespace skylease::fault_search {

/// Returns a scenario in which stationary users in clear sky fill one area with unusual contracts,
/// until it refuses them. With `has_fault`, one node of the same scenario then fails.
std::string generate_contract_scenario(std::uint64_t seed, bool has_fault);

}  // namespace skylease::fault_search

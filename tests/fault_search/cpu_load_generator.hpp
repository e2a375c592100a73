// Scenarios in which computation, not the spectrum, is scarce.
#pragma once

#include <cstdint>
#include <string>

namespace skylease::fault_search {

/// Returns the TOML of a scenario in which up to 50,000 users arrive while some nodes lack CPU.
std::string generate_starved_scenario(std::uint64_t seed, int max_fault_count);

/// Returns the TOML of a scenario with 6,000 to 24,000 satellites over hundreds of tiles, in which
/// the leader is lost and no node lacks CPU.
std::string generate_dense_scenario(std::uint64_t seed, int max_fault_count);

}  // namespace skylease::fault_search

#pragma once

#include <cstdint>
#include <string>

namespace skylease::fault_search {

/// Returns the TOML of the small network of `seed` with a chain of faults: nodes restart with wrong
/// wall clocks, stay isolated for up to 30 s, rejoin in parts, and meet access nodes that restart
/// repeatedly. Keeps only the first `max_fault_count` faults.
std::string generate_clock_scenario(std::uint64_t seed, int max_fault_count);

}  // namespace skylease::fault_search

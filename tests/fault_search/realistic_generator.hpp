#pragma once

#include <cstdint>
#include <string>

#include "fault_search/realistic_faults.hpp"

namespace skylease::fault_search {

/// Returns the TOML of a scenario with 1,200 satellites, default tunables and 2,000 to 40,000
/// users, whose minimums usually exceed the capacity of their area. Keeps only the first
/// `max_fault_count` faults; apart from them, only the duration depends on that parameter.
std::string generate_realistic_scenario(std::uint64_t seed, FaultMode mode, int max_fault_count);

}  // namespace skylease::fault_search

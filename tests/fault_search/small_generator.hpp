#pragma once

#include <cstdint>
#include <string>

namespace skylease::fault_search {

/// Returns the TOML of a random network with up to 300 users, tunables, relay impairments and
/// faults. Keeps only the first `max_fault_count` faults; nothing else depends on that parameter.
std::string generate_small_scenario(std::uint64_t seed, int max_fault_count);

}  // namespace skylease::fault_search

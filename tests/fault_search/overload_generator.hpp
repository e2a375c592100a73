#pragma once

#include <cstdint>
#include <string>

namespace skylease::fault_search {

/// Returns the TOML of a scenario in which some roles share a CPU that suffices for the admitted
/// users, and a burst of arrivals or a short fade overloads it. Without `has_trigger`, the burst or
/// the fade is left out.
std::string generate_overload_scenario(std::uint64_t seed, bool has_trigger);

}  // namespace skylease::fault_search

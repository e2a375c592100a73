#pragma once

#include <cstdint>
#include <string>

namespace skylease::fault_search {

/// With `probability`, returns `[[changes]]` entries for the scenario `toml`: moves and splits,
/// most of which begin shortly before one of its faults.
std::string generate_layout_changes(const std::string& toml, std::uint64_t seed,
                                    double probability);

}  // namespace skylease::fault_search

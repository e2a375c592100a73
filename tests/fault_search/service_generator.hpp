#pragma once

#include <cstdint>
#include <string>

namespace skylease::fault_search {

/// For a fifth of the seeds, gives the populations of the scenario `toml` service classes, and
/// changes of terms that end by `last_change_s`. Its draws are independent of all others.
std::string add_service_classes(const std::string& toml, std::uint64_t seed, double last_change_s);

}  // namespace skylease::fault_search

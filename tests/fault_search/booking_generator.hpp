#pragma once

#include <cstdint>
#include <string>

namespace skylease::fault_search {

/// Makes most moving populations of `toml` book their routes, and adds booked vehicles around the
/// first population. They cross tiles within the run.
std::string add_booked_routes(const std::string& toml, std::uint64_t seed);

}  // namespace skylease::fault_search

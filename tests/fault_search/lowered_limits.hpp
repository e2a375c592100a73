// `LoadLimits` has no scenario keys, so a scenario lowers a limit in a comment line:
// `# divide NAME by DIVISOR`.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "core/load_limits.hpp"

namespace skylease::fault_search {

inline constexpr std::string_view divisor_prefix = "\n# divide ";

/// Returns comment lines that lower a random subset of the limits.
std::string generate_limit_divisors(std::uint64_t seed);

/// Returns the default limits, lowered by the comment lines of `toml`. Throws `InputError` for an
/// unknown name or a divisor below 1.
LoadLimits parse_load_limits(const std::string& toml);

}  // namespace skylease::fault_search

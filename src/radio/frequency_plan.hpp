#pragma once

#include <cstdint>
#include <string_view>

namespace skylease {

/// The values are stored.
enum class FrequencyPlan : std::uint8_t {
  orthogonal,     ///< No beam interferes with another.
  eight_colours,  ///< Four channels and two polarisations.
  one_colour,     ///< A fault: all beams share one colour, while planning assumes eight.
};
/// Indexed by `FrequencyPlan`.
inline constexpr std::string_view frequency_plan_names[] = {"orthogonal", "eight_colours",
                                                            "one_colour"};

}  // namespace skylease

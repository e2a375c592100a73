#pragma once

#include "radio/link_budget.hpp"

namespace skylease {

/// Smaller floors leave about this much of each beam free in a full area. A floor of more units is
/// *large*: it finds room only if the planner moves others.
inline constexpr int large_floor_units = units_per_beam / 20;

/// `cqi` is at least 1.
constexpr bool is_large_floor(std::uint32_t rate_bps, Cqi cqi, Bandwidth bandwidth) {
  return get_required_units(rate_bps, cqi, bandwidth) > large_floor_units;
}

}  // namespace skylease

#pragma once

#include "core/resources.hpp"

namespace skylease {

/// A beam holds so few floors of this size that a change of one usually needs the units of others.
inline constexpr int large_floor_units = units_per_beam / 20;

}  // namespace skylease

#pragma once

#include <cmath>
#include <cstdint>

#include "core/identifiers.hpp"
#include "core/time.hpp"

namespace skylease {

/// At `epoch`, `excess_count` of the `minimum_count` minimums around `tile` do not fit.
struct Shortfall {
  /// The subtraction keeps a rounding error from adding a user.
  std::uint32_t round_excess_count() const { return std::ceil(excess_count - 1e-6); }

  TileId tile{};
  Epoch epoch = 0;
  double excess_count = 0;
  std::uint32_t minimum_count = 0;
};

}  // namespace skylease

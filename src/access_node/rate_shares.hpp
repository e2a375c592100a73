// Divides a rate among the links of all beams of one access node.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "core/resources.hpp"

namespace skylease::access_node {

/// One link that is no shared copy.
struct RateShare {
  BeamIndex beam = 0;
  int unit_rate_bps = 0;
  int min_units = 0;  ///< The floor, or one unit.
  int cap_units = 0;
  float weight = 1;
  float beam_units = 0;  ///< Its share of the beam, without a rate limit.
  float fair_units = 0;  ///< Its share under the limit.
  int unit_count = 0;    ///< Before `balance_rates`, the previous result.

  std::int64_t get_rate_bps(int units) const { return std::int64_t{unit_rate_bps} * units; }
};

/// Returns the rate that `shares` take at a common level of `level_units`.
double sum_rates_at_level(std::span<const RateShare> shares, float level_units);

/// Sets the unit counts, which take at most `rate_bps`. The `min_units` fit that rate. All beams
/// meet at one level, which is the result: `units_per_beam` if the rate does not bind.
///
/// A count within `tolerance` of its fair share changes only if the rate is exceeded or unused.
/// Corrections begin at `start_index`, modulo the size.
float balance_rates(std::span<RateShare> shares, std::int64_t rate_bps, float tolerance,
                    std::size_t start_index);

}  // namespace skylease::access_node

// The on/off process behind `World::start_demand` and `World::advance_demand`.
#pragma once

#include <cstdint>

#include "core/random.hpp"
#include "core/time.hpp"
#include "world/specs.hpp"

namespace skylease {

/// The offered rate of one user. It ignores `UserProfile::departure`.
struct DemandState {
  Random random{0};
  /// When to call `World::advance_demand`; `infinite_time` if the rate is final.
  Time next_change = infinite_time;
  std::uint32_t rate_bps = 0;  ///< The greater of the next two.
  std::uint32_t burst_bps = 0;
  std::uint32_t min_rate_bps = 0;
  std::uint16_t population_index = 0;
  bool is_on = false;
};

namespace traffic {

/// Rounds to the nearest bit/s and saturates.
std::uint32_t to_rate_bps(double rate_kbps);

/// Sets `is_on`, `rate_bps` and `next_change` for a user that arrives at `time`.
void start_first_interval(const PopulationSpec& spec, Time time, DemandState& demand);
/// Sets the same members for the interval that starts at `demand.next_change`.
void start_next_interval(const PopulationSpec& spec, DemandState& demand);
/// The uplink has the bursts of the downlink, in the proportion of their mean rates.
std::uint32_t get_uplink_burst_bps(const PopulationSpec& spec, const DemandState& demand);

}  // namespace traffic
}  // namespace skylease

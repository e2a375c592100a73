// Which machine's time a launcher adopts.
#pragma once

#include <optional>
#include <vector>

#include "core/time.hpp"

namespace skylease::runtime {

/// Another machine's clock minus this one's. The error is at most half of `round_trip`.
struct ClockEstimate {
  Duration offset{};
  Duration round_trip{};
  bool is_in_use = false;  ///< That machine's nodes run on it.
};

/// By host index. This machine has an estimate, and one that has never answered has none.
using ClockEstimates = std::vector<std::optional<ClockEstimate>>;

/// Returns the first host of the largest group of agreeing clocks that are in use. Of two such
/// groups, it selects the one nearer to this machine's clock. The first host with an estimate
/// decides instead if it is starting too, and that group has one host or under half of all.
std::size_t select_clock_source(const ClockEstimates& estimates);
/// Whether a majority of all hosts runs on a time that differs from this machine's.
bool is_clock_outvoted(const ClockEstimates& estimates);

}  // namespace skylease::runtime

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

/// Another machine's clock minus this one's, as the latest probe proves it.
struct ClockBounds {
  Duration low{};
  Duration high{};
  Duration min_delay{};  ///< Half of the shortest round trip so far.
};

/// Returns what this machine's clock must gain to reach the median of `clocks`, or 0 unless they
/// prove an error. They are the clocks that are or were in use, in the order of the hosts, without
/// a value for a silent machine. Of two halves, that of the first host counts, or the later one
/// after a suspension. A large error needs the votes of half of `host_count`.
Duration estimate_clock_error(const std::vector<std::optional<ClockBounds>>& clocks,
                              std::size_t host_count);

}  // namespace skylease::runtime

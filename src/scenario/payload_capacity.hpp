#pragma once

#include <vector>

#include "topology/network.hpp"

namespace skylease {

struct PayloadCapacity {
  std::size_t satellite_count = 0;
  /// What the beams of its first satellite carry together at time 0, up to the feeder rate: in
  /// clear sky, for default terminals that are spread evenly over the footprint and get equal
  /// units.
  double rate_bps = 0;
};

/// Returns one entry for each of `network.payloads`.
std::vector<PayloadCapacity> estimate_payload_capacities(const Network& network);

}  // namespace skylease

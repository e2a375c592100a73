#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "core/random.hpp"
#include "scenario/scenario.hpp"

namespace skylease::fault_search {

enum class FaultMode : std::uint8_t {
  none,
  single,   ///< One node or zone fails at a time, and the network recovers before the next fault.
  several,  ///< Faults overlap, and one fault can have many targets.
};

/// What a scenario's selectors can name. Populations are `p0`, `p1`, ... and cells `c0`, `c1`, ...
struct FaultTargets {
  int population_count = 0;
  int cell_count = 0;
  int terminal_host_count = 0;
  std::vector<GatewayInput> gateways;
};

struct GeneratedFaults {
  std::string toml;
  /// The last start or end of a fault, or the expiry of the leases after a permanent one.
  double last_event_s = 0;
};

GeneratedFaults generate_realistic_faults(Random random, FaultMode mode,
                                          const FaultTargets& targets, int max_fault_count);

}  // namespace skylease::fault_search

#pragma once

#include <optional>

#include "core/node.hpp"
#include "core/random.hpp"
#include "topology/relay_paths.hpp"

namespace skylease {

/// The geometric delays of the relay paths that start at one node.
class PathDelays {
 public:
  PathDelays(const Network& network, Random random, topology::SatelliteMeshCache* mesh_cache)
      : network_(&network), random_(random), mesh_cache_(mesh_cache) {}

  /// Returns the end-to-end delay without jitter. `envelope.source` is the same in all calls, and
  /// neither end is a terminal host.
  Duration get_delay(const Envelope& envelope, Time now);

 private:
  Time draw_expiry(Time now);

  const Network* network_;
  Random random_;
  topology::SatelliteMeshCache* mesh_cache_;  ///< Can be null.
  std::optional<AccessLegCache> access_legs_;
  Time access_legs_expiry_{};
};

}  // namespace skylease

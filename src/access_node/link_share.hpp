#pragma once

#include <cstdint>

#include "core/floor.hpp"
#include "core/service.hpp"

namespace skylease::access_node {

/// The terms in force on one link, which the link table hands to placement.
struct LinkShare {
  RegionId region{};
  BeamIndex beam = 0;
  Cqi cqi = 0;
  std::uint16_t cap_units = 0;  ///< 0 for a standby.
  GrantOrigin origin = GrantOrigin::plan;
  /// The link gets `cap_units` while its beam has spare units, and otherwise nothing.
  bool is_copy = false;
  FloorStatus floor;
  std::uint8_t weight = 1;
};

}  // namespace skylease::access_node

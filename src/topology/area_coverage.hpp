// A conservative test of whether an access node covers some areas within minutes or hours.
#pragma once

#include <span>

#include "topology/network.hpp"

namespace skylease {

/// A spherical cap on the Earth's surface.
struct UserArea {
  Vec3 centre;
  double radius_km = 0;
};

/// Returns false only if `node` covers no point of `areas` between `start` and `end`.
bool may_cover_areas(const Network& network, AccessNodeId node, Time start, Time end,
                     std::span<const UserArea> areas);

}  // namespace skylease

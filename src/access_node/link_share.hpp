// What the lease table hands to placement.
#pragma once

#include <cstdint>
#include <optional>

#include "core/identifiers.hpp"
#include "core/service.hpp"

namespace skylease::access_node {

/// The terms in force on one link, after restores and arbitration between regions.
struct LinkShare {
  RegionId region{};
  BeamIndex beam = 0;
  Cqi cqi = 0;
  /// The part of `requested_floor_units` that the beam has room for.
  std::uint16_t floor_units = 0;
  std::uint16_t requested_floor_units = 0;
  std::uint16_t cap_units = 0;  ///< 0 for a standby.
  GrantOrigin origin = GrantOrigin::plan;
  /// The link gets `cap_units` while its beam has spare units, and otherwise nothing.
  bool is_copy = false;
  bool probationary = false;
  /// The units that would carry the user's whole minimum, or an upper bound. 0 without a minimum.
  std::uint16_t minimum_units = 0;
};

struct LinkUpdate {
  UserId user{};
  std::optional<LinkShare> share;  ///< Absent if the link has ended.
};

}  // namespace skylease::access_node

#pragma once

#include <cstdint>

#include "core/floor.hpp"
#include "core/identifiers.hpp"
#include "core/resources.hpp"

namespace skylease {

/// What a leader gives one link. The link's share is the level of its beam times `weight`,
/// clamped to [floor_units, cap_units]. A lease with `cap_units` 0 is a standby.
struct Lease {
  BeamIndex beam = 0;
  Cqi cqi = 0;  ///< 0 only on a standby without `reserve_units`.
  std::uint16_t floor_units = 0;
  std::uint16_t cap_units = 0;
  /// Failure headroom: the floor that this link needs if `protected_node` fails.
  std::uint16_t reserve_units = 0;
  AccessNodeId protected_node{};
  /// A reservation for an admission that is not committed yet. It is never announced.
  bool tentative : 1 = false;
  /// The link carries a copy of the minimum: its floor if it has one, else `reserve_units` taken
  /// from the units that other leases leave at `Tunables::copy_level_units`.
  bool protection : 1 = false;
  std::uint8_t weight : 5 = 1;  ///< That of a shared copy holds its `CopyOptions`.

  /// Returns an empty floor on beam 0 if the lease has none.
  Floor get_floor() const { return floor_units > 0 ? Floor{beam, cqi, floor_units} : Floor{}; }
  bool operator==(const Lease&) const = default;
};

struct UserLease {
  UserId user{};
  Lease lease;

  bool operator==(const UserLease&) const = default;
};

struct BeamLevel {
  BeamIndex beam = 0;
  std::uint16_t level_units = 0;
};

/// The use of one beam by all regions but one. At level L they take
/// `fixed_units + elastic_count * L` units, of which `floor_units` cannot be taken from them.
struct ForeignLoad {
  BeamIndex beam = 0;
  std::uint16_t floor_units = 0;
  std::uint16_t fixed_units = 0;
  std::uint32_t elastic_count = 0;  ///< A lease counts as often as its weight.

  bool operator==(const ForeignLoad&) const = default;
};

}  // namespace skylease

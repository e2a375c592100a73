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
};

struct LinkUpdate {
  UserId user{};
  std::optional<LinkShare> share;  ///< Absent if the link has ended.
};

/// Returns the memory of a hash table that is mostly empty, as after a pass over a city.
template <typename HashTable>
void shrink_sparse_table(HashTable& table) {
  if (table.size() < table.bucket_count() / 8) table.rehash(0);
}

}  // namespace skylease::access_node

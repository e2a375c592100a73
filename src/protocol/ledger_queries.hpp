#pragma once

#include "core/random.hpp"
#include "protocol/ledger_queries.pb.h"

namespace skylease {

/// No row is added to a query or answer of this size. A copy has up to 430 bytes.
inline constexpr std::size_t ledger_query_budget_bytes = 800;

inline std::uint64_t hash_copy(std::uint32_t user, std::int64_t revision) {
  return mix_bits(mix_bits(std::uint64_t{user} + 1) + revision);
}

}  // namespace skylease

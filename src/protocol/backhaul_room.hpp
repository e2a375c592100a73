// What the backhaul of an access node leaves for floors. See journal/backhaul.md.
#pragma once

#include <optional>
#include <vector>

#include "protocol/capacity_lease.hpp"
#include "protocol/claim_rows.hpp"
#include "protocol/messages.pb.h"

namespace skylease {

/// The sum of the rates of all floors up to a rank, rounded down.
struct RankedRate {
  Rank rank;
  std::uint32_t rate_kbps = 0;
};

SKYLEASE_DECLARE_ROW_CODEC(RankedRate, 5);

struct BackhaulRoom {
  std::int64_t free_bps = unlimited_bps;
  std::vector<RankedRate> lowest_ranks;  ///< Ascending.

  /// Returns the rate that a floor of `rank` gets if it preempts all lower ranks.
  std::int64_t get_obtainable_bps(const Rank& rank) const;
};

wire::BackhaulRoom encode_backhaul_room(const BackhaulRoom& room);
/// Returns nothing if `message` is malformed.
std::optional<BackhaulRoom> decode_backhaul_room(const wire::BackhaulRoom& message);

}  // namespace skylease

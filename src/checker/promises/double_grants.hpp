#pragma once

#include <cstdint>
#include <span>

#include "checker/containers/node_windows.hpp"
#include "checker/promises/violations.hpp"
#include "core/records.hpp"

namespace skylease::checker {

/// The units of one grant row, in 16 bytes.
struct Holding {
  static constexpr Epoch max_epoch_count = (1 << 26) - 1;  ///< 77 days.

  std::int32_t get_end_epoch() const {
    return start_epoch + static_cast<std::int32_t>(epoch_count);
  }

  UserId user;
  std::int32_t start_epoch;
  std::uint32_t epoch_count : 26;
  std::uint32_t beam : 6;
  std::uint16_t first_unit;
  std::uint16_t end_unit;
};
static_assert(max_beams_per_node <= 1 << 6 && sizeof(Holding) == 16);

/// By access node and the window of `start_epoch`.
using UnitHoldings = SpilledRows<Holding>;

/// Discarded grants count too: the access node cannot know that the terminal does not use them.
void add_holdings(std::span<const GrantRecord> grants, UnitHoldings::Writer& writer);

/// Counts each grant row at `node` that shares a unit and an epoch with a row of another user that
/// started no later.
void check_double_grants(const UnitHoldings& holdings, AccessNodeId node, ViolationLog& log);

}  // namespace skylease::checker

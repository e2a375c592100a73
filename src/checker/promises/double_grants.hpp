#pragma once

#include <cstdint>
#include <span>

#include "checker/containers/node_windows.hpp"
#include "checker/promises/violations.hpp"
#include "core/records.hpp"

namespace skylease::checker {

/// The units of one grant row, in 16 bytes.
struct Holding {
  UserId user;
  std::int32_t start_epoch;
  std::int32_t end_epoch;
  std::uint32_t beam : 4;
  std::uint32_t first_unit : 14;
  std::uint32_t end_unit : 14;
};
static_assert(beams_per_satellite <= 1 << 4 && units_per_beam < 1 << 14);

/// By access node and the window of `start_epoch`.
using UnitHoldings = SpilledRows<Holding>;

/// Discarded grants count too: the access node cannot know that the terminal does not use them.
void add_holdings(std::span<const GrantRecord> grants, UnitHoldings::Writer& writer);

/// Counts each grant row at `node` that shares a unit and an epoch with a row of another user that
/// started no later.
void check_double_grants(const UnitHoldings& holdings, AccessNodeId node, ViolationLog& log);

}  // namespace skylease::checker

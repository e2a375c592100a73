// The units that can justify a preemption: those granted for minimums, whether or not they work,
// and the first units of users that lost a link.
#pragma once

#include "checker/containers/node_windows.hpp"
#include "checker/records/link_events.hpp"

namespace skylease::checker {

/// A first unit ranks above every minimum.
inline constexpr int first_unit_priority = 256;

struct HeldUnits {
  EpochSpan epochs;
  Rank rank;
  BeamId beam;
  int unit_count = 0;
  std::uint32_t unit_rate_bps = 0;

  std::int64_t get_rate_bps() const { return std::int64_t{unit_rate_bps} * unit_count; }
};

/// By access node and window. A row is in every window that it overlaps.
using HeldUnitStore = SpilledRows<HeldUnits>;

/// Returns the epochs from each loss of a link, true or perceived, to 2 s after the next working
/// grant.
EpochSet find_recovery_epochs(const UserTimeline& user, const std::vector<LinkDrop>& drops);

void add_held_units(const UserTimeline& user, const std::vector<LinkDrop>& drops,
                    HeldUnitStore::Writer& writer);

}  // namespace skylease::checker

#include "access_node/floor_rates.hpp"

#include <ranges>

namespace skylease::access_node {
namespace {

/// The list of 65,000 floors then still fits a datagram.
constexpr std::size_t exact_rank_count = 40;

}  // namespace

void FloorRates::count_floors(const Rank& rank, Floor held, Floor requested, bool is_guaranteed,
                              int sign) {
  const Rates rates{get_floor_bps(held), std::max(get_floor_bps(held), get_floor_bps(requested)),
                    is_guaranteed};
  if (rates.total_bps == 0) return;
  held_bps_ += sign * rates.held_bps;
  // A copy is redundant, so it yields to the minimums that other nodes hold.
  demand_.requested_bps +=
      sign * (rates.total_bps - (rank.kind == FloorKind::copy ? 0 : rates.held_bps));
  (rank.kind == FloorKind::first_unit ? demand_.first_unit_bps : demand_.minimum_bps) +=
      sign * rates.total_bps;
  for (int index = 0; rank.kind == FloorKind::confirmed && index < rank.priority; ++index)
    demand_.priority_bps[index] += sign * rates.total_bps;
  if (sign > 0) {
    rates_by_rank_.emplace(rank, rates);
  } else {
    rates_by_rank_.erase(rank);
  }
}

bool FloorRates::can_keep(FloorKind kind, Floor held, Floor floor, bool has_units) const {
  const std::int64_t added_bps = get_floor_bps(floor) - get_floor_bps(held);
  std::int64_t limit_bps = kind == FloorKind::first_unit ? expected_bps : secured_bps;
  if (has_units && (held.is_empty() || held.cqi == floor.cqi))
    limit_bps = std::max(limit_bps, get_retention_limit_bps());
  return added_bps <= 0 || held_bps_ + added_bps <= limit_bps;
}

std::int64_t FloorRates::get_foreign_bps(const Rank& rank) const {
  if (rank.kind != FloorKind::confirmed || rank.priority == 0) return 0;
  return std::max<std::int64_t>(capacity.preempting_bps[rank.priority - 1] - get_capacity_bps(), 0);
}

bool FloorRates::can_obtain(const Rank& rank, std::int64_t rate_bps, bool may_preempt) const {
  // A gateway takes a first unit from the minimums of other nodes, if need be.
  if (rate_bps <= 0 || (may_preempt && rank.kind == FloorKind::first_unit)) return true;
  std::int64_t obtainable_bps = get_free_bps();
  if (!may_preempt) return obtainable_bps >= rate_bps;
  for (const auto& [other_rank, rates] : rates_by_rank_) {
    if (obtainable_bps >= rate_bps || other_rank >= rank) break;
    if (rates.is_guaranteed) return false;
    obtainable_bps += rates.total_bps;
  }
  return obtainable_bps + get_foreign_bps(rank) >= rate_bps;
}

std::vector<UserId> FloorRates::list_cuts(std::int64_t limit_bps, bool includes_requests) const {
  std::int64_t free_bps = limit_bps - (includes_requests ? get_total_bps() : held_bps_);
  std::vector<std::pair<UserId, std::int64_t>> lowest_floors;
  for (const auto& [rank, rates] : rates_by_rank_) {
    if (free_bps >= 0) break;
    lowest_floors.emplace_back(rank.user, includes_requests ? rates.total_bps : rates.held_bps);
    free_bps += lowest_floors.back().second;
  }
  std::vector<UserId> cuts;
  for (const auto& [user, rate_bps] : lowest_floors | std::views::reverse) {
    if (rate_bps <= free_bps) {
      free_bps -= rate_bps;
    } else {
      cuts.push_back(user);
    }
  }
  return cuts;
}

void FloorRates::add_foreign_rates(BackhaulRoom& room, const std::optional<Rank>& end) const {
  std::vector<RankedRate>& rows = room.lowest_ranks;
  std::int64_t listed_bps = 0;
  for (std::uint8_t priority = 0; priority < max_priority; ++priority) {
    const Rank highest_rank{FloorKind::confirmed, priority};
    const std::int64_t foreign_bps = std::min<std::int64_t>(
        get_foreign_bps({FloorKind::confirmed, static_cast<std::uint8_t>(priority + 1)}),
        UINT32_MAX);
    if (foreign_bps <= listed_bps || (end && *end <= highest_rank)) continue;
    auto row = std::ranges::upper_bound(rows, highest_rank, std::less{}, &RankedRate::rank);
    row = rows.insert(row, {highest_rank, row == rows.begin() ? 0 : std::prev(row)->rate_kbps});
    for (; row != rows.end(); ++row) row->rate_kbps += (foreign_bps - listed_bps) / 1000;
    listed_bps = foreign_bps;
  }
}

BackhaulRoom FloorRates::describe_room() const {
  BackhaulRoom room{get_free_bps()};
  // No minimum exceeds this, so none needs to preempt.
  if (room.free_bps > UINT32_MAX) return room;
  std::size_t floor_count = 0;
  std::size_t next_listed_count = 1;
  std::int64_t sum_bps = 0;
  std::optional<Rank> guaranteed_rank;
  for (const auto& [rank, rates] : rates_by_rank_) {
    if (rates.is_guaranteed) {
      guaranteed_rank = rank;
      break;
    }
    sum_bps += rates.total_bps;
    if (++floor_count < next_listed_count && floor_count < rates_by_rank_.size()) continue;
    room.lowest_ranks.push_back({rank, static_cast<std::uint32_t>(sum_bps / 1000)});
    next_listed_count += floor_count < exact_rank_count ? 1 : floor_count / 2;
  }
  add_foreign_rates(room, guaranteed_rank);
  return room;
}

}  // namespace skylease::access_node

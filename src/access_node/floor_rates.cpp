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
  total_bps_ += sign * rates.total_bps;
  if (rank.kind == FloorKind::first_unit) first_unit_bps_ += sign * rates.total_bps;
  if (sign > 0) {
    rates_by_rank_.emplace(rank, rates);
  } else {
    rates_by_rank_.erase(rank);
  }
}

bool FloorRates::can_keep(FloorKind kind, Floor held, Floor floor) const {
  const std::int64_t added_bps = get_floor_bps(floor) - get_floor_bps(held);
  return added_bps <= 0 ||
         held_bps_ + added_bps <= (kind == FloorKind::first_unit ? expected_bps : secured_bps);
}

bool FloorRates::can_obtain(const Rank& rank, std::int64_t rate_bps, bool may_preempt) const {
  // A gateway takes a first unit from the minimums of other nodes, if need be.
  if (rate_bps <= 0 || (may_preempt && rank.kind == FloorKind::first_unit)) return true;
  std::int64_t obtainable_bps = get_free_bps();
  for (const auto& [other_rank, rates] : rates_by_rank_) {
    if (!may_preempt || obtainable_bps >= rate_bps || other_rank >= rank || rates.is_guaranteed)
      break;
    obtainable_bps += rates.total_bps;
  }
  return obtainable_bps >= rate_bps;
}

std::vector<UserId> FloorRates::list_cuts(std::int64_t limit_bps, bool includes_requests) const {
  std::int64_t free_bps = limit_bps - (includes_requests ? total_bps_ : held_bps_);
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

BackhaulRoom FloorRates::describe_room() const {
  BackhaulRoom room{get_free_bps()};
  // No minimum exceeds this, so none needs to preempt.
  if (room.free_bps > UINT32_MAX) return room;
  std::size_t floor_count = 0;
  std::size_t next_listed_count = 1;
  std::int64_t sum_bps = 0;
  for (const auto& [rank, rates] : rates_by_rank_) {
    if (rates.is_guaranteed) break;
    sum_bps += rates.total_bps;
    if (++floor_count < next_listed_count && floor_count < rates_by_rank_.size()) continue;
    room.lowest_ranks.push_back({rank, static_cast<std::uint32_t>(sum_bps / 1000)});
    next_listed_count += floor_count < exact_rank_count ? 1 : floor_count / 2;
  }
  return room;
}

}  // namespace skylease::access_node

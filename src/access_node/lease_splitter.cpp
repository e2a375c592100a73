#include "access_node/lease_splitter.hpp"

#include <algorithm>
#include <boost/container/flat_map.hpp>
#include <cmath>
#include <numeric>

namespace skylease::access_node {
namespace {

/// A level answers a request two epochs later, so larger steps would oscillate.
constexpr double max_portion_step = 1.1;
constexpr double portion_gain = 0.1;
/// Floors move to a gateway with this many times the room, by this fraction per request.
constexpr std::int64_t min_room_ratio = 4;
constexpr std::int64_t move_divisor = 16;

std::int64_t scale_rate(std::int64_t rate_bps, double share) {
  return static_cast<std::int64_t>(std::ceil(static_cast<double>(rate_bps) * share));
}

std::vector<std::int64_t> split_floors(std::int64_t floor_bps,
                                       std::span<const GatewayOffer> offers) {
  std::vector<std::int64_t> parts_bps(offers.size());
  const auto get_room = [&](std::size_t index) {
    return offers[index].floor_capacity_bps - parts_bps[index];
  };
  // The added bit keeps the shares defined while no gateway has room.
  double room_sum = 0;
  for (std::size_t index = 0; index < offers.size(); ++index) {
    parts_bps[index] = std::min(offers[index].floor_bps, offers[index].floor_capacity_bps);
    floor_bps -= parts_bps[index];
    room_sum += static_cast<double>(get_room(index) + 1);
  }
  std::vector<std::size_t> indexes(offers.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::stable_sort(indexes, {}, get_room);
  for (const std::size_t index : indexes) {
    const auto room = static_cast<double>(get_room(index) + 1);
    // Rounding up would assign a bit to a full gateway, and the floors would never be leased.
    const auto share_bps =
        static_cast<std::int64_t>(static_cast<double>(floor_bps) * room / room_sum);
    const std::int64_t added_bps =
        floor_bps < 0 ? std::max(floor_bps, -parts_bps[index])
                      : (index == indexes.back() ? floor_bps : std::min(share_bps, floor_bps));
    parts_bps[index] += added_bps;
    floor_bps -= added_bps;
    room_sum = std::max(room_sum - room, 1.0);
  }
  return parts_bps;
}

/// A bent pipe can have no other gateway for its floors, or for their standby capacity.
void balance_floors(std::span<const GatewayOffer> offers, std::vector<std::int64_t>& floors_bps) {
  const bool has_full_standby = !std::ranges::all_of(offers, &GatewayOffer::has_partial_standby);
  const auto get_room = [&](std::size_t index) {
    return has_full_standby && offers[index].has_partial_standby
               ? 0
               : offers[index].floor_capacity_bps - floors_bps[index];
  };
  std::vector<std::size_t> indexes(offers.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  for (const std::size_t source : indexes) {
    const std::size_t target = std::ranges::max(indexes, {}, get_room);
    if (get_room(target) <= min_room_ratio * get_room(source)) continue;
    const std::int64_t moved_bps =
        std::clamp<std::int64_t>(get_room(target), 0, floors_bps[source]) / move_divisor;
    floors_bps[source] -= moved_bps;
    floors_bps[target] += moved_bps;
  }
}

/// Returns the parts of `floors_bps` that are held. Like floors, they stay where they are.
std::vector<std::int64_t> split_held_floors(const CapacityDemand& demand,
                                            std::span<const GatewayOffer> offers,
                                            const std::vector<std::int64_t>& floors_bps) {
  if (demand.requested_bps == 0) return floors_bps;
  std::vector<GatewayOffer> parts;
  for (std::size_t index = 0; index < offers.size(); ++index)
    parts.push_back({.floor_capacity_bps = floors_bps[index], .floor_bps = offers[index].held_bps});
  std::vector<std::int64_t> held_bps = split_floors(demand.get_held_bps(), parts);
  std::ranges::transform(held_bps, floors_bps, held_bps.begin(), std::ranges::min);
  return held_bps;
}

}  // namespace

void add_preempted_capacity(const CapacityDemand& demand, std::span<GatewayOffer> offers) {
  for (int index = 0; index < max_priority; ++index) {
    const auto get_gain = [&](const GatewayOffer& offer) {
      return std::max<std::int64_t>(offer.preempting_bps[index] - offer.floor_capacity_bps, 0);
    };
    std::int64_t missing_bps = demand.get_preceding_bps(index);
    std::int64_t gain_bps = 0;
    for (const GatewayOffer& offer : offers) {
      missing_bps -= offer.floor_capacity_bps;
      gain_bps += get_gain(offer);
    }
    if (missing_bps <= 0) return;
    const double share =
        static_cast<double>(missing_bps) / static_cast<double>(std::max(gain_bps, missing_bps));
    for (GatewayOffer& offer : offers)
      offer.floor_capacity_bps += scale_rate(get_gain(offer), share);
  }
}

std::vector<CapacityDemand> split_demand(const CapacityDemand& demand,
                                         std::span<const GatewayOffer> offers,
                                         bool balances_floors) {
  if (offers.empty()) return {};
  const bool has_one_zone = std::ranges::all_of(
      offers, [&](const GatewayOffer& offer) { return offer.zone == offers.front().zone; });
  const auto get_domain = [&](std::size_t index) {
    return has_one_zone ? index : std::size_t{to_index(offers[index].zone)};
  };
  struct Domain {
    double capacity = 0;
    std::int64_t floor_bps = 0;
  };
  std::vector<std::int64_t> floors_bps = split_floors(demand.get_floor_bps(), offers);
  if (balances_floors) balance_floors(offers, floors_bps);
  const std::vector<std::int64_t> held_bps = split_held_floors(demand, offers, floors_bps);
  // Standby capacity must be where `split_floors` would move the floors of a failed gateway.
  const auto get_capacity = [&](std::size_t index) {
    return static_cast<double>(
        std::max<std::int64_t>(offers[index].floor_capacity_bps - held_bps[index], 0) + 1);
  };
  double capacity_sum = 0;
  double portion_sum = 0;
  boost::container::flat_map<std::size_t, Domain> domains;
  for (std::size_t index = 0; index < offers.size(); ++index) {
    capacity_sum += get_capacity(index);
    portion_sum += offers[index].elastic_portion;
    domains[get_domain(index)].capacity += get_capacity(index);
    domains[get_domain(index)].floor_bps += held_bps[index];
  }

  std::vector<CapacityDemand> parts(offers.size());
  for (std::size_t index = 0; index < offers.size(); ++index) {
    std::int64_t standby_bps = 0;
    for (const auto& [key, domain] : domains) {
      if (key == get_domain(index)) continue;
      standby_bps = std::max(
          standby_bps,
          scale_rate(domain.floor_bps, get_capacity(index) / (capacity_sum - domain.capacity)));
    }
    const std::int64_t first_unit_bps = std::min(
        floors_bps[index],
        scale_rate(demand.first_unit_bps,
                   static_cast<double>(floors_bps[index]) /
                       static_cast<double>(std::max<std::int64_t>(demand.get_floor_bps(), 1))));
    const double portion = offers[index].elastic_portion / portion_sum;
    parts[index] = {.first_unit_bps = first_unit_bps,
                    .minimum_bps = floors_bps[index] - first_unit_bps,
                    .standby_bps = standby_bps + scale_rate(demand.standby_bps,
                                                            get_capacity(index) / capacity_sum),
                    .elastic_bps = scale_rate(demand.elastic_bps, portion),
                    .weight = demand.weight * portion};
    parts[index].requested_bps = floors_bps[index] - held_bps[index];
    parts[index].startup_bps =
        std::max<std::int64_t>(demand.requested_bps - parts[index].requested_bps, 0);
    const double minimum_share = static_cast<double>(parts[index].minimum_bps) /
                                 static_cast<double>(std::max<std::int64_t>(demand.minimum_bps, 1));
    std::ranges::transform(
        demand.priority_bps, parts[index].priority_bps.begin(),
        [&](std::int64_t rate_bps) { return scale_rate(rate_bps, minimum_share); });
  }
  return parts;
}

double get_portion_factor(std::optional<double> level_bps, std::optional<double> mean_level_bps) {
  if (!level_bps) return mean_level_bps ? max_portion_step : 1;
  if (!mean_level_bps) return 1 / max_portion_step;
  return std::clamp(std::pow((*level_bps + 1) / (*mean_level_bps + 1), portion_gain),
                    1 / max_portion_step, max_portion_step);
}

}  // namespace skylease::access_node

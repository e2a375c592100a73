#include "access_node/lease_splitter.hpp"

#include <algorithm>
#include <boost/container/flat_map.hpp>
#include <cmath>

namespace skylease::access_node {
namespace {

/// A level answers a request two epochs later, so larger steps would oscillate.
constexpr double max_portion_step = 1.1;
constexpr double portion_gain = 0.2;

std::int64_t scale_rate(std::int64_t rate_bps, double share) {
  return static_cast<std::int64_t>(std::ceil(static_cast<double>(rate_bps) * share));
}

}  // namespace

std::vector<CapacityDemand> split_demand(const CapacityDemand& demand,
                                         std::span<const GatewayOffer> offers) {
  const bool has_one_zone = std::ranges::all_of(
      offers, [&](const GatewayOffer& offer) { return offer.zone == offers.front().zone; });
  const auto get_domain = [&](std::size_t index) {
    return has_one_zone ? index : std::size_t{to_index(offers[index].zone)};
  };
  // The added bit keeps the shares defined while no gateway has capacity.
  const auto get_capacity = [&](std::size_t index) {
    return static_cast<double>(offers[index].floor_capacity_bps + 1);
  };
  double capacity_sum = 0;
  double portion_sum = 0;
  boost::container::flat_map<std::size_t, double> domain_capacities;
  for (std::size_t index = 0; index < offers.size(); ++index) {
    capacity_sum += get_capacity(index);
    portion_sum += offers[index].elastic_portion;
    domain_capacities[get_domain(index)] += get_capacity(index);
  }

  std::vector<CapacityDemand> parts(offers.size());
  for (std::size_t index = 0; index < offers.size(); ++index) {
    const double share = get_capacity(index) / capacity_sum;
    double standby_share = 0;
    for (const auto& [domain, capacity] : domain_capacities) {
      if (domain == get_domain(index)) continue;
      standby_share = std::max(standby_share, share * capacity / (capacity_sum - capacity));
    }
    const double portion = offers[index].elastic_portion / portion_sum;
    parts[index] = {.first_unit_bps = scale_rate(demand.first_unit_bps, share),
                    .minimum_bps = scale_rate(demand.minimum_bps, share),
                    .standby_bps = scale_rate(demand.standby_bps, share) +
                                   scale_rate(demand.get_floor_bps(), standby_share),
                    .elastic_bps = scale_rate(demand.elastic_bps, portion),
                    .weight = demand.weight * portion};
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

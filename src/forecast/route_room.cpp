#include "forecast/route_room.hpp"

#include <numeric>

#include "forecast/water_filling.hpp"

namespace skylease::forecast {

boost::container::small_vector<GatewayId, 16> list_gateways(TileLinks links) {
  boost::container::small_vector<GatewayId, 16> gateways;
  for (const TileLink& link : links) {
    for (const GatewayId gateway : links.get_route(link).gateways) {
      const auto next = std::ranges::lower_bound(gateways, gateway);
      if (next == gateways.end() || *next != gateway) gateways.insert(next, gateway);
    }
  }
  return gateways;
}

void RouteRoom::visit_gateways(std::size_t link_index, std::size_t failed_index,
                               const auto& visit) const {
  std::size_t index = 0;
  for (const GatewayId gateway : links_.get_route(links_[link_index]).gateways) {
    while (gateways_[index] != gateway) ++index;
    if (index != failed_index) visit(index);
  }
}

double RouteRoom::sum_gateway_parts(std::size_t link_index, std::size_t failed_index) const {
  if (links_.get_route(links_[link_index]).gateways.empty())
    return std::numeric_limits<double>::infinity();
  double sum = 0;
  visit_gateways(link_index, failed_index,
                 [&](std::size_t index) { sum += gateway_parts_[index]; });
  return sum;
}

void RouteRoom::divide_gateways() {
  boost::container::small_vector<int, 16> link_counts(gateways_.size());
  for (std::size_t link_index = 0; link_index < links_.size(); ++link_index)
    visit_gateways(link_index, no_failure, [&](std::size_t index) { ++link_counts[index]; });
  for (std::size_t index = 0; index < gateways_.size(); ++index)
    gateway_parts_[index] /= link_counts[index];
  for (std::size_t index = 0; index < links_.size(); ++index)
    capacities_[index] = std::min(capacities_[index], sum_gateway_parts(index, no_failure));
}

std::size_t RouteRoom::count_gateway_failures() const {
  const bool has_alternative =
      gateways_.size() > 1 || std::ranges::any_of(links_, [&](const TileLink& link) {
        return links_.get_route(link).gateways.empty();
      });
  return constraint_ == Constraint::minimums && has_alternative ? gateways_.size() : 0;
}

double RouteRoom::get_capacity() const {
  double capacity = std::accumulate(capacities_.begin(), capacities_.end(), 0.0);
  if (constraint_ == Constraint::minimums && links_.size() > 1)
    capacity -= std::ranges::max(capacities_);
  for (std::size_t failed_index = count_gateway_failures(); failed_index-- > 0;) {
    double remaining = 0;
    for (std::size_t index = 0; index < links_.size(); ++index)
      remaining += std::min(capacities_[index], sum_gateway_parts(index, failed_index));
    capacity = std::min(capacity, remaining);
  }
  return capacity;
}

void RouteRoom::raise_gateway_loads(std::span<const float> link_loads, std::size_t failed_index,
                                    Loads& loads) const {
  boost::container::small_vector<double, 16> gateway_loads(gateways_.size());
  for (std::size_t link_index = 0; link_index < links_.size(); ++link_index) {
    if (link_loads[link_index] <= 0) continue;
    const double used_share = link_loads[link_index] / sum_gateway_parts(link_index, failed_index);
    visit_gateways(link_index, failed_index, [&](std::size_t index) {
      gateway_loads[index] += used_share * gateway_parts_[index];
    });
  }
  for (std::size_t index = 0; index < gateways_.size(); ++index)
    loads.by_gateway[index] = std::max(loads.by_gateway[index], gateway_loads[index]);
}

RouteRoom::Loads RouteRoom::divide_load(double load) const {
  Loads loads{{capacities_.begin(), capacities_.end()}};
  loads.by_gateway.resize(gateways_.size());
  if (constraint_ == Constraint::minimums && links_.size() > 1) {
    divide_by_water_filling(loads.by_link, static_cast<float>(load));
  } else {
    const double share = load / std::accumulate(capacities_.begin(), capacities_.end(), 0.0);
    for (float& part : loads.by_link) part = static_cast<float>(share * part);
  }
  // A failed satellite keeps its leases for a while, so its part counts beside its replacement.
  raise_gateway_loads(loads.by_link, no_failure, loads);
  boost::container::small_vector<float, 32> limits(links_.size());
  boost::container::small_vector<float, 32> flows(links_.size());
  for (std::size_t failed_index = count_gateway_failures(); failed_index-- > 0;) {
    double reserved = 0;
    double room = 0;
    for (std::size_t index = 0; index < links_.size(); ++index) {
      limits[index] =
          static_cast<float>(std::min(capacities_[index], sum_gateway_parts(index, failed_index)));
      flows[index] = std::min(loads.by_link[index], limits[index]);
      reserved += flows[index];
      room += limits[index] - flows[index];
    }
    // The load first takes what the links have reserved already.
    for (std::size_t index = 0; index < links_.size(); ++index) {
      flows[index] = static_cast<float>(reserved >= load || room <= 0
                                            ? flows[index] * load / reserved
                                            : flows[index] + (limits[index] - flows[index]) *
                                                                 (load - reserved) / room);
      loads.by_link[index] = std::max(loads.by_link[index], flows[index]);
    }
    raise_gateway_loads({flows.data(), flows.size()}, failed_index, loads);
  }
  return loads;
}

}  // namespace skylease::forecast

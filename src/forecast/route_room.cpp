#include "forecast/route_room.hpp"

#include <numeric>

#include "forecast/water_filling.hpp"

namespace skylease::forecast {

namespace {

/// Returns the gateways in order of appearance. Calls `visit` for each gateway of each link, with
/// the gateway's index in the result.
boost::container::small_vector<GatewayId, 16> number_gateways(TileLinks links, const auto& visit) {
  boost::container::small_vector<GatewayId, 16> gateways;
  boost::container::small_vector<std::uint16_t, 128> numbers(
      links.routes->network->gateways.size());
  for (const TileLink& link : links) {
    for (const GatewayId gateway : links.get_route(link).gateways) {
      std::uint16_t& number = numbers[to_index(gateway)];
      if (number == 0) {
        gateways.push_back(gateway);
        number = static_cast<std::uint16_t>(gateways.size());
      }
      visit(static_cast<std::uint16_t>(number - 1));
    }
  }
  return gateways;
}

}  // namespace

boost::container::small_vector<GatewayId, 16> list_gateways(TileLinks links) {
  return number_gateways(links, [](std::uint16_t) {});
}

boost::container::small_vector<GatewayId, 16> RouteRoom::index_gateways() {
  offsets_.push_back(0);
  for (const TileLink& link : links_)
    offsets_.push_back(offsets_.back() + links_.get_route(link).gateways.size());
  return number_gateways(links_, [&](std::uint16_t index) { gateway_indexes_.push_back(index); });
}

double RouteRoom::sum_gateway_parts(std::size_t link_index, std::size_t failed_index) const {
  const auto indexes = get_gateway_indexes(link_index);
  const bool loses_gateway = std::ranges::find(indexes, failed_index) != indexes.end();
  return part_sums_[link_index] - (loses_gateway ? gateway_parts_[failed_index] : 0);
}

void RouteRoom::divide_gateways() {
  boost::container::small_vector<int, 16> link_counts(gateway_parts_.size());
  for (const std::uint16_t index : gateway_indexes_) ++link_counts[index];
  for (std::size_t index = 0; index < gateway_parts_.size(); ++index)
    gateway_parts_[index] /= link_counts[index];
  for (std::size_t link_index = 0; link_index < links_.size(); ++link_index) {
    const auto indexes = get_gateway_indexes(link_index);
    double sum = indexes.empty() ? std::numeric_limits<double>::infinity() : 0;
    for (const std::uint16_t index : indexes) sum += gateway_parts_[index];
    part_sums_.push_back(sum);
    capacities_[link_index] = std::min(capacities_[link_index], sum);
  }
}

std::size_t RouteRoom::count_gateway_failures() const {
  const bool has_alternative =
      gateway_parts_.size() > 1 ||
      std::ranges::any_of(part_sums_, [](double sum) { return std::isinf(sum); });
  return constraint_ == Constraint::minimums && has_alternative ? gateway_parts_.size() : 0;
}

double RouteRoom::get_capacity() const {
  const double total = std::accumulate(capacities_.begin(), capacities_.end(), 0.0);
  double max_loss =
      constraint_ == Constraint::minimums && links_.size() > 1 ? std::ranges::max(capacities_) : 0;
  boost::container::small_vector<double, 16> losses(count_gateway_failures());
  for (std::size_t link_index = 0; !losses.empty() && link_index < links_.size(); ++link_index) {
    for (const std::uint16_t index : get_gateway_indexes(link_index)) {
      const double remaining = part_sums_[link_index] - gateway_parts_[index];
      losses[index] += std::max(0.0, capacities_[link_index] - remaining);
      max_loss = std::max(max_loss, losses[index]);
    }
  }
  return total - max_loss;
}

void RouteRoom::raise_gateway_loads(std::span<const float> link_loads, std::size_t failed_index,
                                    Loads& loads) const {
  boost::container::small_vector<double, 16> gateway_loads(gateway_parts_.size());
  for (std::size_t link_index = 0; link_index < links_.size(); ++link_index) {
    if (link_loads[link_index] <= 0) continue;
    const double used_share = link_loads[link_index] / sum_gateway_parts(link_index, failed_index);
    for (const std::uint16_t index : get_gateway_indexes(link_index)) {
      if (index != failed_index) gateway_loads[index] += used_share * gateway_parts_[index];
    }
  }
  for (std::size_t index = 0; index < gateway_parts_.size(); ++index)
    loads.by_gateway[index] = std::max(loads.by_gateway[index], gateway_loads[index]);
}

RouteRoom::Loads RouteRoom::divide_load(double load) const {
  Loads loads{{capacities_.begin(), capacities_.end()}};
  loads.by_gateway.resize(gateway_parts_.size());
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

// What a tile's links carry through feeders and gateways. See journal/forecast-backhaul.md.
#pragma once

#include <boost/container/small_vector.hpp>

#include "forecast/links.hpp"

namespace skylease::forecast {

/// Returns the distinct gateways of the bent pipes among `links`. Requires routes.
boost::container::small_vector<GatewayId, 16> list_gateways(TileLinks links);

/// The room of each beam, feeder and gateway for one tile, in its reference units. The links that
/// see a gateway have equal parts of its room, so any use of those parts is feasible.
class RouteRoom {
 public:
  /// In reference units.
  struct Loads {
    std::vector<float> by_link;
    boost::container::small_vector<double, 16> by_gateway;  ///< Parallel to `list_gateways`.
  };

  /// `get_beam_units` and `get_feeder_kbps` take a link, and `get_gateway_kbps` takes a gateway.
  /// `links` have routes.
  RouteRoom(TileLinks links, const Efficiency& efficiency, Constraint constraint,
            const auto& get_beam_units, const auto& get_feeder_kbps, const auto& get_gateway_kbps)
      : links_(links), constraint_(constraint) {
    const double units_per_kbps = 1 / std::max<double>(efficiency.kbps_per_unit, 1e-3);
    const double units_per_feeder_kbps =
        1 / std::max<double>(efficiency.feeder_kbps_per_unit, 1e-3);
    for (const TileLink& link : links) {
      capacities_.push_back(std::min<double>(
          get_beam_units(link) * efficiency[link.snr_bin] * links.get_route(link).bandwidth_scale,
          get_feeder_kbps(link) * units_per_feeder_kbps));
    }
    for (const GatewayId gateway : index_gateways())
      gateway_parts_.push_back(get_gateway_kbps(gateway) * units_per_kbps);
    divide_gateways();
  }

  /// Returns the load that fits under the constraint. The failure of the only satellite or gateway
  /// does not count.
  double get_capacity() const;
  /// Returns what each link and gateway carries of `load` in the failure that is worst for it.
  /// `load` is positive, and at most `get_capacity()`.
  Loads divide_load(double load) const;

 private:
  /// The index of no gateway.
  static constexpr std::size_t no_failure = std::numeric_limits<std::size_t>::max();

  /// Fills the indexes, and returns the result of `list_gateways`.
  boost::container::small_vector<GatewayId, 16> index_gateways();
  void divide_gateways();
  /// Returns the number of gateways whose failure counts: all or none.
  std::size_t count_gateway_failures() const;
  std::span<const std::uint16_t> get_gateway_indexes(std::size_t link_index) const {
    return {gateway_indexes_.data() + offsets_[link_index],
            gateway_indexes_.data() + offsets_[link_index + 1]};
  }
  /// Returns the sum of a link's parts of its gateways, without the one at `failed_index`.
  double sum_gateway_parts(std::size_t link_index, std::size_t failed_index) const;
  void raise_gateway_loads(std::span<const float> link_loads, std::size_t failed_index,
                           Loads& loads) const;

  TileLinks links_;
  Constraint constraint_;
  /// Those of link i are from `offsets_[i]` to `offsets_[i + 1]`.
  boost::container::small_vector<std::uint16_t, 256> gateway_indexes_;
  boost::container::small_vector<std::uint32_t, 33> offsets_;
  boost::container::small_vector<double, 32> part_sums_;  ///< By link; infinite without gateways.
  boost::container::small_vector<double, 16> gateway_parts_;  ///< For each link that sees it.
  boost::container::small_vector<double, 32> capacities_;     ///< By link, without a failure.
};

}  // namespace skylease::forecast

// A tile's links to satellites at one instant, and the backhaul of those satellites.
#pragma once

#include <vector>

#include "forecast/units.hpp"
#include "topology/avoidance.hpp"

namespace skylease::forecast {

/// The two conditions of admission. The forecast of the whole network tests the first, and that of
/// a region the second.
enum class Constraint : std::uint8_t {
  minimums,  ///< The minimums fit after the loss of any one access node or gateway.
  floors,    ///< The minimums and the best-effort floors fit, without a failure.
};

/// Stands for a limit that a scenario omits. It is finite, so that differences are defined.
inline constexpr double unlimited_kbps = 1e13;

/// Returns the usable part of `limit_bps`.
inline double to_limit_kbps(std::optional<std::uint64_t> limit_bps) {
  return limit_bps ? usable_backhaul_fraction * *limit_bps / 1000 : unlimited_kbps;
}

/// The backhaul and bandwidth of one satellite in one avoidance interval.
struct Route {
  double feeder_kbps = unlimited_kbps;
  /// Loads are in units of the default bandwidth, and a unit of this satellite is so many of them.
  double bandwidth_scale = 1;
  /// Those that a bent pipe sees, ascending. Other satellites have none, and use the `GatewayPool`.
  std::vector<GatewayId> gateways;
};

/// Returns true if satellites can differ in their routes.
bool has_routes(const Network& network);
/// Returns nothing for a bent pipe that sees no gateway.
std::optional<Route> find_route(const Network& network, const SatelliteMotion& motion);

struct Routes {
  /// Returns null for a network without routes.
  const Routes* get_pointer() const { return by_slot.empty() ? nullptr : this; }

  const Network* network = nullptr;
  std::uint32_t beams_per_slot = network ? network->get_max_beam_count() : default_beam_count;
  std::vector<Route> by_slot;
};

/// A tile's link to one satellite.
struct TileLink {
  /// `slot * beams_per_slot + beam`. Slots number the satellites that one sample has used.
  std::uint32_t beam_index : 24 = 0;
  std::uint32_t snr_bin : 8 = 0;
};

struct TileLinks : std::span<const TileLink> {
  TileLinks() = default;
  TileLinks(std::span<const TileLink> links, const Routes& instant_routes)
      : span(links), routes(instant_routes.get_pointer()) {}

  /// Requires `routes`, like the next two.
  std::uint32_t get_slot(const TileLink& link) const {
    return link.beam_index / routes->beams_per_slot;
  }
  const Route& get_route(const TileLink& link) const { return routes->by_slot[get_slot(link)]; }
  double get_gateway_kbps(GatewayId gateway) const {
    return to_limit_kbps(routes->network->get_gateway(gateway).capacity_bps);
  }
  /// Returns the gateway on which `link` depends alone, if there is one.
  std::optional<GatewayId> find_sole_gateway(const TileLink& link) const;
  /// Returns one more than the links that remain after the worst failure of a satellite or gateway,
  /// or 0 without links. Without bent pipes, that is the number of links.
  std::size_t count_paths() const;

  const Routes* routes = nullptr;
};

/// Several lists of links in one allocation.
class LinkLists {
 public:
  /// `append_links` appends the links of the new list to its argument.
  void add_list(const auto& append_links) {
    append_links(links_);
    end_offsets_.push_back(links_.size());
  }
  void shrink_to_fit() { links_.shrink_to_fit(); }
  std::size_t get_link_count() const { return links_.size(); }
  std::size_t get_list_count() const { return end_offsets_.size(); }
  /// The result is valid until the next call of another method above.
  TileLinks get_list(std::size_t index, const Routes& routes) const {
    return {{links_.begin() + (index > 0 ? end_offsets_[index - 1] : 0),
             links_.begin() + end_offsets_[index]},
            routes};
  }

 private:
  std::vector<TileLink> links_;
  std::vector<std::uint32_t> end_offsets_;
};

/// The reference units of a tile's load that one unit of a beam carries, by SNR bin.
struct Efficiency : std::array<float, snr_bin_count> {
  /// Returns the entry for `link`, one of `links`, in units of its own bandwidth.
  double get_link_efficiency(TileLinks links, const TileLink& link) const {
    return (*this)[link.snr_bin] *
           (links.routes != nullptr ? links.get_route(link).bandwidth_scale : 1);
  }

  float kbps_per_unit = 0;         ///< What one reference unit takes of gateways.
  float feeder_kbps_per_unit = 0;  ///< The same of feeder links.
};

/// See the members of `UserCost`.
struct BackhaulRates {
  double gateway_kbps = 0;
  double feeder_kbps = 0;
};

/// Returns the efficiency of a load of `reference_units`, which takes `profile` and `rates`.
Efficiency make_efficiency(const UnitProfile& profile, double reference_units,
                           const BackhaulRates& rates, double derating = 1);

}  // namespace skylease::forecast

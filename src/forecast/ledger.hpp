// The unreserved units of satellite beams, and the use of their backhaul, at one instant.
#pragma once

#include "forecast/route_room.hpp"

namespace skylease::forecast {

/// Returns the reference units that `links` carry under `constraint` with `get_units(link)` each,
/// whatever their backhaul.
template <typename GetUnits>
double sum_capacity(TileLinks links, const Efficiency& efficiency, Constraint constraint,
                    GetUnits get_units) {
  double total = 0;
  double largest = 0;
  for (const TileLink& link : links) {
    double capacity = get_units(link) * efficiency[link.snr_bin];
    if (links.routes != nullptr) capacity *= links.get_route(link).bandwidth_scale;
    total += capacity;
    largest = std::max(largest, capacity);
  }
  return constraint == Constraint::minimums && links.size() > 1 ? total - largest : total;
}

/// Returns the reference units that `links` carry under `constraint` when their beams are empty.
double get_empty_capacity(TileLinks links, const Efficiency& efficiency, Constraint constraint);

/// Has entries only up to the highest `beam_index` that was reserved. Other beams are empty.
class BeamLedger {
 public:
  explicit BeamLedger(Constraint constraint);

  Constraint get_constraint() const { return constraint_; }
  /// Returns the reference units that can still be reserved over `links`. If there are none,
  /// returns the negated load by which their beams are overdrawn.
  double get_free_capacity(TileLinks links, const Efficiency& efficiency) const;

  /// Reserves units that carry `load` under the constraint. A load that does not fit overdraws the
  /// beams. `reservation` is empty, or gets `get_reservation_size(links)` values. Each beam counts
  /// as having `slack_units` more than it has, and the backhaul likewise.
  void reserve_load(TileLinks links, const Efficiency& efficiency, double load,
                    std::span<float> reservation = {}, float slack_units = 0);
  void release_reservation(TileLinks links, std::span<const float> reservation);
  /// A reservation has the units of each link, and with routes the rate of each link and gateway.
  static std::size_t get_reservation_size(TileLinks links) {
    return links.routes == nullptr ? links.size() : 2 * links.size() + list_gateways(links).size();
  }
  /// True if that holds for any beam, feeder or gateway of `links`.
  bool is_reserved_above(TileLinks links, float fraction) const;
  /// Returns the `slack_units` with which no beam, feeder or gateway of `links` is overdrawn.
  float get_overdraft_units(TileLinks links) const;
  /// Returns what keeps `load` more reference units from fitting, without an epoch.
  Bottleneck find_bottleneck(TileLinks links, const Efficiency& efficiency, double load) const;

 private:
  double get_free_units(const TileLink& link) const { return std::max(get_balance(link), 0.0F); }
  /// Returns the free units, which are negative if the beam is overdrawn.
  float get_balance(const TileLink& link) const {
    return link.beam_index < free_units_.size() ? free_units_[link.beam_index] : empty_beam_units_;
  }
  void add_free_units(const TileLink& link, float units) {
    if (link.beam_index >= free_units_.size())
      free_units_.resize(link.beam_index + default_beam_count, empty_beam_units_);
    free_units_[link.beam_index] += units;
  }

  // These require routes. A balance is negative if more than `usable_fraction` is reserved.
  double get_feeder_balance_kbps(TileLinks links, const TileLink& link,
                                 double usable_fraction) const;
  double get_gateway_balance_kbps(TileLinks links, GatewayId gateway, double usable_fraction) const;
  RouteRoom find_room(TileLinks links, const Efficiency& efficiency, float slack_units) const;
  /// In reference units.
  double get_backhaul_overdraft(TileLinks links, const Efficiency& efficiency) const;
  void reserve_routed_load(TileLinks links, const Efficiency& efficiency, double load,
                           std::span<float> reservation, float slack_units);
  void add_backhaul_use(TileLinks links, std::span<const float> reservation, int sign);
  float get_backhaul_overdraft_units(TileLinks links) const;
  bool has_backhaul_reserved_above(TileLinks links, float fraction) const;

  Constraint constraint_;
  float empty_beam_units_;
  std::vector<float> free_units_;
  std::vector<double> used_feeder_kbps_;  ///< By slot.
  std::vector<double> used_gateway_kbps_;
  std::vector<float> link_loads_;  ///< A buffer of `reserve_load`.
};

}  // namespace skylease::forecast

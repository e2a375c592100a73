#include "forecast/ledger.hpp"

#include "forecast/water_filling.hpp"

namespace skylease::forecast {
namespace {

/// Water-filling is worth its cost once a beam is reserved above this fraction.
constexpr float busy_fraction = 0.25F;

}  // namespace

double get_empty_capacity(TileLinks links, const Efficiency& efficiency, Constraint constraint) {
  const auto get_units = [](const TileLink&) { return double{units_per_beam}; };
  if (links.routes == nullptr) return sum_capacity(links, efficiency, constraint, get_units);
  return RouteRoom(
             links, efficiency, constraint, get_units,
             [&](const TileLink& link) { return links.get_route(link).feeder_kbps; },
             [&](GatewayId gateway) { return links.get_gateway_kbps(gateway); })
      .get_capacity();
}

BeamLedger::BeamLedger(Constraint constraint)
    : constraint_(constraint),
      empty_beam_units_(units_per_beam *
                        (constraint == Constraint::minimums ? 1 - sampling_margin : 1)) {}

double BeamLedger::get_free_capacity(TileLinks links, const Efficiency& efficiency) const {
  const double free_capacity =
      links.routes != nullptr
          ? find_room(links, efficiency, 0).get_capacity()
          : sum_capacity(links, efficiency, constraint_,
                         [&](const TileLink& link) { return get_free_units(link); });
  if (free_capacity > 0) return free_capacity;
  const double beam_overdraft =
      sum_capacity(links, efficiency, constraint_,
                   [&](const TileLink& link) { return std::max(-get_balance(link), 0.0F); });
  return -std::max(beam_overdraft,
                   links.routes != nullptr ? get_backhaul_overdraft(links, efficiency) : 0);
}

void BeamLedger::reserve_load(TileLinks links, const Efficiency& efficiency, double load,
                              std::span<float> reservation, float slack_units) {
  if (load <= 0 || links.empty()) {
    return;
  }
  if (links.routes != nullptr)
    return reserve_routed_load(links, efficiency, load, reservation, slack_units);
  link_loads_.resize(links.size());
  float total = 0;
  float largest = 0;
  float min_balance = empty_beam_units_;
  for (std::size_t index = 0; index < links.size(); ++index) {
    const float balance = get_balance(links[index]);
    min_balance = std::min(min_balance, balance);
    link_loads_[index] = std::max(balance + slack_units, 0.0F) * efficiency[links[index].snr_bin];
    total += link_loads_[index];
    largest = std::max(largest, link_loads_[index]);
  }
  const bool survives_failure = constraint_ == Constraint::minimums && links.size() > 1;
  const double usable = survives_failure ? total - largest : total;
  auto fraction = static_cast<float>(load <= usable ? load / usable : 1);
  if (survives_failure &&
      (fraction > busy_fraction || min_balance < (1 - busy_fraction) * units_per_beam)) {
    divide_by_water_filling(link_loads_, static_cast<float>(load));
    fraction = 1;
  }
  const auto overdraft_units =
      static_cast<float>(load <= usable ? 0
                                        : units_per_beam * (load - usable) /
                                              get_empty_capacity(links, efficiency, constraint_));
  for (std::size_t index = 0; index < links.size(); ++index) {
    const float units =
        fraction * link_loads_[index] / efficiency[links[index].snr_bin] + overdraft_units;
    if (!reservation.empty()) reservation[index] = units;
    add_free_units(links[index], -units);
  }
}

void BeamLedger::release_reservation(TileLinks links, std::span<const float> reservation) {
  for (std::size_t index = 0; index < links.size(); ++index) {
    add_free_units(links[index], reservation[index]);
  }
  if (links.routes != nullptr) add_backhaul_use(links, reservation, -1);
}

float BeamLedger::get_overdraft_units(TileLinks links) const {
  float units = links.routes != nullptr ? get_backhaul_overdraft_units(links) : 0;
  for (const TileLink& link : links) units = std::max(units, -get_balance(link));
  return units;
}

bool BeamLedger::is_reserved_above(TileLinks links, float fraction) const {
  if (links.routes != nullptr && has_backhaul_reserved_above(links, fraction)) return true;
  return std::ranges::any_of(links, [&](const TileLink& link) {
    return get_balance(link) < (1 - fraction) * units_per_beam;
  });
}

}  // namespace skylease::forecast

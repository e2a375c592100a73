#include "forecast/ledger.hpp"

#include "forecast/water_filling.hpp"

namespace skylease::forecast {
namespace {

/// Water-filling is worth its cost once a beam is reserved above this fraction.
constexpr float busy_fraction = 0.25F;

}  // namespace

double get_empty_capacity(TileLinks links, const Efficiency& efficiency, Constraint constraint) {
  return sum_capacity(links, efficiency, constraint,
                      [](const TileLink&) { return double{units_per_beam}; });
}

BeamLedger::BeamLedger(Constraint constraint)
    : constraint_(constraint),
      empty_beam_units_(units_per_beam *
                        (constraint == Constraint::minimums ? 1 - sampling_margin : 1)) {}

double BeamLedger::get_free_capacity(TileLinks links, const Efficiency& efficiency) const {
  const double free_capacity = sum_capacity(
      links, efficiency, constraint_, [&](const TileLink& link) { return get_free_units(link); });
  if (free_capacity > 0) return free_capacity;
  return -sum_capacity(links, efficiency, constraint_,
                       [&](const TileLink& link) { return std::max(-get_balance(link), 0.0F); });
}

void BeamLedger::reserve_load(TileLinks links, const Efficiency& efficiency, double load,
                              std::span<float> reserved_units, float slack_units) {
  if (load <= 0 || links.empty()) {
    return;
  }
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
    if (!reserved_units.empty()) reserved_units[index] = units;
    add_free_units(links[index], -units);
  }
}

void BeamLedger::release_units(TileLinks links, std::span<const float> reserved_units) {
  for (std::size_t index = 0; index < links.size(); ++index) {
    add_free_units(links[index], reserved_units[index]);
  }
}

bool BeamLedger::has_beam_reserved_above(TileLinks links, float fraction) const {
  return std::ranges::any_of(links, [&](const TileLink& link) {
    return get_balance(link) < (1 - fraction) * units_per_beam;
  });
}

PerConstraint<BeamLedger> make_empty_ledgers() {
  return {BeamLedger(Constraint::minimums), BeamLedger(Constraint::floors)};
}

}  // namespace skylease::forecast

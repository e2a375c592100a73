#include "forecast/ledger.hpp"

namespace skylease::forecast {
namespace {

/// Water-filling is worth its cost once a beam is reserved above this fraction.
constexpr float busy_fraction = 0.25F;
constexpr int bisection_step_count = 8;

/// A link carries the part of its free capacity that lies between the two levels.
struct WaterLevels {
  double get_load(double capacity) const {
    return std::max(0.0, std::min(capacity, upper) - lower);
  }

  double lower = 0;
  double upper = 0;
};

/// Returns the lower level at which all links but the first carry `load`; negative if they cannot.
double find_lower_level(std::span<const double> capacities, double upper, double load) {
  double total = 0;
  for (std::size_t count = 1;; ++count) {
    total += std::min(capacities[count], upper);
    if (count + 1 == capacities.size() || total - load >= count * capacities[count + 1]) {
      return (total - load) / count;
    }
  }
}

/// Returns the levels that carry `load` without any one link and maximize the product of the beams'
/// free units. `capacities` has two or more values, in descending order.
WaterLevels find_water_levels(std::span<const double> capacities, double load) {
  WaterLevels levels{std::max(0.0, find_lower_level(capacities, capacities[1], load)),
                     capacities[1]};
  double min_upper = 0;
  for (int step = 0; step < bisection_step_count && levels.lower > 0; ++step) {
    const double upper = (min_upper + levels.upper) / 2;
    const double lower = find_lower_level(capacities, upper, load);
    // A higher level moves load to the links above it, and costs as much in failure headroom.
    double gain = 0;
    for (std::size_t index = 0; lower > 0 && gain <= 1 && index < capacities.size(); ++index) {
      const double excess = capacities[index] - upper;
      if (excess <= 0) break;
      gain += excess / (excess + lower);
    }
    if (lower <= 0 || gain > 1) {
      min_upper = upper;
    } else {
      levels = {lower, upper};
    }
  }
  return levels;
}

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
  const auto get_units = [&](const TileLink& link) { return get_free_units(link, slack_units); };
  const double usable = sum_capacity(links, efficiency, constraint_, get_units);
  const double fraction = load <= usable ? load / usable : 1;
  if (reserved_units.empty()) {
    link_units_.resize(std::max(link_units_.size(), links.size()));
    reserved_units = std::span(link_units_).first(links.size());
  }
  if (constraint_ == Constraint::minimums && links.size() > 1 &&
      (fraction > busy_fraction || has_beam_reserved_above(links, busy_fraction))) {
    divide_by_water_filling(links, efficiency, load, slack_units, reserved_units);
  } else {
    std::ranges::transform(links, reserved_units.begin(), [&](const TileLink& link) {
      return static_cast<float>(fraction * get_units(link));
    });
  }
  const double overdraft_units =
      load <= usable
          ? 0
          : units_per_beam * (load - usable) / get_empty_capacity(links, efficiency, constraint_);
  for (std::size_t index = 0; index < links.size(); ++index) {
    reserved_units[index] += static_cast<float>(overdraft_units);
    add_free_units(links[index], -reserved_units[index]);
  }
}

void BeamLedger::divide_by_water_filling(TileLinks links, const Efficiency& efficiency, double load,
                                         float slack_units, std::span<float> units) {
  const auto get_capacity = [&](const TileLink& link) {
    return get_free_units(link, slack_units) * efficiency[link.snr_bin];
  };
  sorted_capacities_.resize(links.size());
  std::ranges::transform(links, sorted_capacities_.begin(), get_capacity);
  std::ranges::sort(sorted_capacities_, std::greater());
  const WaterLevels levels = find_water_levels(sorted_capacities_, load);
  std::ranges::transform(links, units.begin(), [&](const TileLink& link) {
    return static_cast<float>(levels.get_load(get_capacity(link)) / efficiency[link.snr_bin]);
  });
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

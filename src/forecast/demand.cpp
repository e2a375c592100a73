#include "forecast/demand.hpp"

namespace skylease::forecast {
namespace {

/// Sums below this are the rounding residue of additions and removals.
constexpr double negligible_units = 1e-4;

double drop_residue(double units) { return units < negligible_units ? 0 : units; }

/// Without `__restrict` the loop does not vectorize.
void add_scaled(UnitProfile& __restrict profile, std::span<const double, snr_bin_count> units,
                double scale) {
  for (int bin = 0; bin < snr_bin_count; ++bin) {
    profile[bin] += scale * units[bin];
  }
}

const UnitProfile& get_units_per_kbps() {
  static const UnitProfile profile = make_clear_sky_profile(1);
  return profile;
}

double compute_capacity_ratio(const SnrHistogram& links, const UnitProfile& profile,
                              double foreign_kbps) {
  const UnitProfile& units_per_kbps = get_units_per_kbps();
  const auto get_own_units = [&](int bin) {
    return drop_residue(profile[bin] - foreign_kbps * units_per_kbps[bin]);
  };
  const double reference_units = get_own_units(reference_bin);
  double clear_sky_capacity = 0;
  double own_capacity = 0;
  for (int bin = 0; reference_units > 0 && bin < snr_bin_count; ++bin) {
    if (links[bin] == 0) continue;
    clear_sky_capacity += links[bin] * units_per_kbps[reference_bin] / units_per_kbps[bin];
    own_capacity += links[bin] * reference_units / std::max(get_own_units(bin), negligible_units);
  }
  return own_capacity > 0 ? clear_sky_capacity / own_capacity : 1;
}

}  // namespace

void SignalClass::add_class(const SignalClass& other) {
  count += other.count;
  reference_units += other.reference_units;
  cell_reference_units += other.cell_reference_units;
  rates.gateway_kbps += other.rates.gateway_kbps;
  rates.feeder_kbps += other.rates.feeder_kbps;
  add_scaled(units, other.units, 1);
}

void TileDemand::update_signal_class(const UserCost& cost, bool has_cell, int sign) {
  const double reference_units = sign * cost.satellite_units[reference_bin];
  SignalClass change{sign,
                     reference_units,
                     has_cell ? reference_units : 0,
                     {sign * cost.backhaul_kbps, sign * cost.feeder_kbps}};
  for (int bin = 0; bin < snr_bin_count; ++bin) {
    change.units[bin] =
        sign *
        cost.satellite_units[std::min(std::max<int>(bin, cost.limit.min_bin), snr_bin_count - 1)];
  }
  SignalClass& signal_class = signal_classes_[cost.limit];
  signal_class.add_class(change);
  if (signal_class.count == 0) signal_classes_.erase(cost.limit);
}

bool TileDemand::update_user(const ServiceTerms& terms, const UserCost& cost, CellBudget* cell,
                             int sign) {
  const double reference_units = sign * cost.satellite_units[reference_bin];
  add_scaled(profiles_.select_class(terms), cost.satellite_units, sign);
  own_kbps_.select_class(terms) += sign * cost.backhaul_kbps;
  feeder_remainder_kbps_ += sign * (cost.feeder_kbps - cost.backhaul_kbps);
  if (cost.limit != PlacementLimit{}) update_signal_class(cost, cell != nullptr, sign);
  if (has_dedicated_copy(terms)) dedicated_units_ += reference_units;
  if (cell == nullptr) {
    return false;
  }
  CellShare& share = find_cell_share(cell);
  share.reference_units.select_class(terms) += reference_units;
  share.requested_units.select_class(terms) += sign * cost.cell_units;
  fill_cell(share);
  return share.carried_units.select_class(terms) >= share.requested_units.select_class(terms);
}

void TileDemand::refill_cells() { std::ranges::for_each(cell_shares_, fill_cell); }

void TileDemand::set_foreign_load(const TileLoad& load) {
  const UnitProfile& units_per_kbps = get_units_per_kbps();
  add_scaled(profiles_.minimum, units_per_kbps, load.min_rate_kbps - foreign_kbps_.minimum);
  add_scaled(profiles_.best_effort, units_per_kbps,
             load.best_effort_kbps - foreign_kbps_.best_effort);
  foreign_kbps_.minimum = load.min_rate_kbps;
  foreign_kbps_.best_effort = load.best_effort_kbps;
}

SatelliteLoad TileDemand::get_satellite_load() const {
  double minimum = profiles_.minimum[reference_bin];
  double best_effort = profiles_.best_effort[reference_bin];
  double cell_backup = 0;
  for (const CellShare& share : cell_shares_) {
    const auto get_carried = [&](double PerClass<double>::*member) {
      const double requested = drop_residue(share.requested_units.*member);
      return requested == 0
                 ? 0
                 : share.reference_units.*member * (share.carried_units.*member / requested);
    };
    const double carried_minimum = get_carried(&PerClass<double>::minimum);
    minimum -= carried_minimum;
    best_effort -= get_carried(&PerClass<double>::best_effort);
    cell_backup = std::max(cell_backup, carried_minimum);
  }
  return {drop_residue(minimum), drop_residue(best_effort), dedicated_units_, cell_backup};
}

double TileDemand::get_cell_excess_share() const {
  double excess_share = 0;
  for (const CellShare& share : cell_shares_) {
    if (drop_residue(share.requested_units.minimum) > 0)
      excess_share = std::max(excess_share, share.cell->get_excess_share());
  }
  return excess_share;
}

PerClass<double> TileDemand::compute_capacity_ratios(const SnrHistogram& links) const {
  return {compute_capacity_ratio(links, profiles_.minimum, foreign_kbps_.minimum),
          compute_capacity_ratio(links, profiles_.best_effort, foreign_kbps_.best_effort)};
}

SatelliteLoad TileDemand::get_own_satellite_load() const {
  SatelliteLoad load = get_satellite_load();
  load.minimum = drop_residue(load.minimum - foreign_kbps_.minimum / reference_unit_rate_kbps);
  load.best_effort =
      drop_residue(load.best_effort - foreign_kbps_.best_effort / reference_unit_rate_kbps);
  return load;
}

TileDemand::CellShare& TileDemand::find_cell_share(CellBudget* cell) {
  const auto share = std::ranges::find(cell_shares_, cell, &CellShare::cell);
  return share != cell_shares_.end() ? *share : cell_shares_.emplace_back(CellShare{.cell = cell});
}

/// Moves as much of `share` onto its cell as fits. Minimums displace best effort.
void TileDemand::fill_cell(CellShare& share) {
  CellBudget& cell = *share.cell;
  const auto fill_class = [&](double PerClass<double>::*member, double capacity) {
    const double used_by_others = cell.used.*member - share.carried_units.*member;
    share.carried_units.*member =
        std::min(share.requested_units.*member, std::max(0.0, capacity - used_by_others));
    cell.used.*member = used_by_others + share.carried_units.*member;
  };
  fill_class(&PerClass<double>::minimum, cell.capacity);
  fill_class(&PerClass<double>::best_effort, cell.capacity - cell.used.minimum);
}

}  // namespace skylease::forecast

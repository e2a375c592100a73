#include "forecast/account.hpp"

#include <utility>

namespace skylease::forecast {
namespace {

constexpr double max_chunk_fraction = 0.25;

}  // namespace

double get_target_quota(double required, double limit, double waiting_load) {
  const double free_capacity = std::max(0.0, limit - required);
  return required +
         std::max(free_capacity / 1024,
                  std::min(max_chunk_fraction * required + waiting_load, free_capacity / 8));
}

void Quota::update_limit(double capacity, double free_capacity) {
  if (free_capacity > 0) {
    overdraft = 0;
    shares_overdraft = false;
  }
  if (!shares_overdraft) free_capacity = std::max(free_capacity, 0.0);
  limit = std::clamp(reserved + std::min(free_capacity, std::max(free_capacity, 0.0) - overdraft),
                     0.0, capacity);
}

double TileAccount::get_required(const SatelliteLoad& load) const {
  const double copies = outlook.min_path_count >= 2 ? load.dedicated_copies : 0;
  if (constraint == Constraint::floors)
    return load.minimum + (is_surveyed() ? copies : load.dedicated_copies) + load.best_effort;
  // Copies and a failed cell's users need to fit only while no satellite has failed.
  const double backup = outlook.min_path_count >= 1 ? load.cell_backup : 0;
  return std::max(load.minimum, outlook.surviving_fraction * (load.minimum + copies + backup));
}

double TileAccount::get_restricted_load(const PlacementLimit& placement) const {
  if (quota.restricted.get_highest_min_bin(demand) == 0) return 0;
  // Cells take load off satellites, and dedicated copies add to it.
  const double scale = get_required() / demand.get_profiles().minimum[reference_bin];
  double load = 0;
  for (const auto& [limit, minimums] : demand.get_signal_classes()) {
    if (limit < placement || !quota.restricted.is_restricted(limit)) continue;
    load += scale * minimums.cell_reference_units +
            std::max(scale, 1.0) * (minimums.reference_units - minimums.cell_reference_units);
  }
  return load;
}

const Restriction* TileAccount::find_exceeded_restriction(const PlacementLimit& placement) const {
  if (!quota.restricted.is_restricted(placement)) return nullptr;
  for (const Restriction& restriction : quota.restricted.restrictions) {
    if (restriction.placement <= placement &&
        get_restricted_load(restriction.placement) > restriction.limit)
      return &restriction;
  }
  return nullptr;
}

TileLoad TileAccount::get_own_load(const SnrHistogram& links) const {
  const auto to_kbps = [](double units) {
    constexpr double max_kbps = std::numeric_limits<std::uint32_t>::max();
    return static_cast<std::uint32_t>(
        std::llround(std::min(units * reference_unit_rate_kbps, max_kbps)));
  };
  const SatelliteLoad load = demand.get_own_satellite_load();
  const double minimum = std::max(0.0, get_required(load) - load.best_effort);
  const PerClass<double> ratios = demand.compute_capacity_ratios(links);
  return {tile, to_kbps(ratios.minimum * minimum), to_kbps(ratios.best_effort * load.best_effort)};
}

double TileAccount::get_shortfall() const {
  const SatelliteLoad load = demand.get_satellite_load();
  const bool lacks_outlook = constraint == Constraint::minimums && !is_surveyed();
  return std::max({lacks_outlook ? load.minimum + load.cell_backup : 0,
                   get_required(load) - quota.reserved,
                   get_restricted_load() - quota.restricted.reserved});
}

double TileAccount::get_released_load() const {
  const double required = get_required();
  const double kept_load = required > 0 ? std::max((1 + max_chunk_fraction) * required,
                                                   get_target_quota(required, quota.limit))
                                        : 0;
  return std::max(0.0, quota.get_held_load() - kept_load);
}

bool TileAccount::trim_quota(Epoch epoch) {
  const double required = get_required();
  const bool keeps_chunk = !std::exchange(quota.is_chunk_revoked, false) && quota.is_verified &&
                           required > 0 && epoch < quota.survey_epoch + chunk_lifetime_epochs;
  const double target = keeps_chunk ? get_target_quota(required, quota.limit) : required;
  const double restricted_target = get_restricted_load();
  const bool trims_restricted_quota = restricted_target < quota.restricted.reserved;
  if (trims_restricted_quota) quota.restricted.reserved = restricted_target;
  if (target >= quota.reserved) return trims_restricted_quota;
  quota.overdraft = std::max(0.0, quota.overdraft - (quota.reserved - target));
  quota.trimmed += quota.reserved - target;
  ++quota.trim_count;
  quota.reserved = target;
  return true;
}

}  // namespace skylease::forecast

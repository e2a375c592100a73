#include "forecast/units.hpp"

#include <cmath>
#include <utility>

#include "radio/lowered_minimums.hpp"
#include "topology/uplink.hpp"

namespace skylease::forecast {
namespace {

constexpr std::size_t max_table_count = 1024;

/// Minimums that fill a beam or feeder link are charged this share of it together, so that all of
/// them fit beside the sampling margin.
constexpr double filled_fraction = 1 - 1.2 * sampling_margin;

/// A user without signal is charged as if it had the lowest CQI. See `PlacementLimit`.
Cqi get_charged_cqi(double snr_db) { return std::max<Cqi>(1, get_cqi(snr_db)); }

double get_fractional_units(double rate_kbps, double snr_db) {
  return 1000 * rate_kbps / get_unit_rate_bps(get_charged_cqi(snr_db));
}

/// Clamps `value` to [0, `limit`]; NaN gives 0.
double clamp_index(double value, double limit) { return std::min(std::max(0.0, value), limit); }

struct FloorSize {
  std::uint32_t unit_count = 0;  ///< Without a signal, that of the lowest CQI.
  double rate_bps = 0;           ///< What its units carry.
  bool is_usable = false;        ///< One beam carries the minimum, or a part of a divisible one.
};

/// Returns the largest floor of `terms`, also after a change that lowers them.
FloorSize find_largest_floor(const UplinkChannel& channel, const ServiceTerms& terms) {
  const Bandwidth bandwidth = channel.carrier.forward_bandwidth;
  FloorSize size;
  for (const ServiceTerms& lowered : {terms, find_costliest_terms(channel, terms)}) {
    const Cqi floor_cqi = get_floor_cqi(channel, PairedMinimum::from_terms(lowered));
    const Cqi cqi = std::max<Cqi>(1, floor_cqi);
    const std::uint32_t unit_count = get_required_units(lowered.min_rate_bps, cqi, bandwidth);
    size.unit_count = std::max(size.unit_count, unit_count);
    size.rate_bps = std::max(size.rate_bps, 1.0 * unit_count * get_unit_rate_bps(cqi, bandwidth));
    size.is_usable = floor_cqi > 0 && (terms.max_links > 1 || size.unit_count <= units_per_beam);
  }
  return size;
}

/// Returns the share of a feeder link that each minimum takes if such minimums fill all of them,
/// or 0 if none fits. Whole floors come first, and split minimums take the remainders.
double compute_feeder_share(double rate_kbps, int max_links, double feeder_kbps) {
  const double whole_count = std::floor(feeder_kbps / rate_kbps);
  const double remainder_kbps = feeder_kbps - whole_count * rate_kbps;
  double split_count = remainder_kbps / rate_kbps;
  // Each split minimum then fills `max_links - 1` remainders, and shares one with others.
  if (const double last_part_kbps = rate_kbps - (max_links - 1) * remainder_kbps;
      last_part_kbps > 0) {
    const double sharing_count = std::floor(remainder_kbps / last_part_kbps);
    split_count = sharing_count / (sharing_count * (max_links - 1) + 1);
  }
  return whole_count + split_count > 0 ? 1 / (whole_count + split_count) : 0;
}

}  // namespace

bool can_use_cell(const AdmissionLoad& load, double cell_snr_db) {
  const UplinkChannel channel{get_return_carrier({}), get_cqi(cell_snr_db - load.loss_db),
                              load.uplink_loss.to_db()};
  return find_largest_floor(channel, load.terms).is_usable;
}

AdmissionLoad remove_unusable_cells(AdmissionLoad load) {
  if (!load.cell || load.terms.min_rate_bps == 0) return load;
  if (load.backup_cell && !can_use_cell(load, load.backup_cell_snr_db)) load.backup_cell.reset();
  if (!can_use_cell(load, load.cell_snr_db)) {
    load.cell = std::exchange(load.backup_cell, std::nullopt);
    load.cell_snr_db = load.backup_cell_snr_db;
  }
  return load;
}

UnitProfile make_clear_sky_profile(double rate_kbps) {
  UnitProfile profile{};
  for (int bin = 0; bin < snr_bin_count; ++bin) {
    profile[bin] = get_fractional_units(rate_kbps, get_bin_snr_db(bin));
  }
  return profile;
}

int get_bin_offset_db(const Network& network) {
  return static_cast<int>(std::ceil(get_max_zenith_snr_db(network.payloads) -
                                    default_zenith_snr_db + network.get_max_receive_gain_db()));
}

UnitCosts::UnitCosts(const Network& network, const Tunables& tunables)
    : fade_margin_db_(tunables.fade_margin_db),
      bin_offset_db_(get_bin_offset_db(network)),
      table_size_((highest_table_snr_db + bin_offset_db_ - lowest_table_snr_db) * bins_per_db + 1),
      carriers_(list_return_carriers(network.payloads, network.satellites)) {
  for (const Payload& payload : network.payloads) {
    if (payload.feeder_bps) feeder_rates_kbps_.push_back(*payload.feeder_bps / 1000.0);
  }
  best_effort_table_.backhaul_kbps = best_effort_table_.feeder_kbps =
      tunables.best_effort_floor_kbps;
  for (int index = 0; index < table_size_; ++index) {
    best_effort_table_.satellite_units.push_back(
        get_fractional_units(tunables.best_effort_floor_kbps, get_table_snr_db(index)));
  }
}

double UnitCosts::get_charged_uplink_loss_db(const AdmissionLoad& load) const {
  const double rain_loss_db = std::max<double>(fade_margin_db_, load.rain_loss_db);
  return UplinkLoss::from_db(
             static_cast<float>(get_uplink_loss_db(load.uplink_loss.to_db(), rain_loss_db)))
      .to_db();
}

double UnitCosts::get_beam_rate_bps(const AdmissionLoad& load, double bin_snr_db) const {
  const Cqi cqi = get_cqi(bin_snr_db + bin_offset_db_ - get_charged_satellite_loss_db(load));
  double unit_rate_bps = UINT32_MAX;
  for (const ReturnCarrier& carrier : carriers_) {
    AdmissionLoad lowered = load;
    double rate_ratio = 1;
    if (load.terms.get_min_uplink_bps() > 0) {
      lowered.terms =
          find_costliest_terms({carrier, cqi, get_charged_uplink_loss_db(load)}, load.terms);
      rate_ratio = 1.0 * load.terms.min_rate_bps / lowered.terms.min_rate_bps;
    }
    unit_rate_bps =
        std::min(unit_rate_bps, rate_ratio * get_unit_rate_bps(size_floor(lowered, carrier, cqi),
                                                               carrier.forward_bandwidth));
  }
  return units_per_beam * unit_rate_bps;
}

Cqi UnitCosts::size_floor(const AdmissionLoad& load, const ReturnCarrier& carrier, Cqi cqi) const {
  if (!load.terms.has_uplink()) return cqi;
  return get_floor_cqi({carrier, cqi, get_charged_uplink_loss_db(load)},
                       PairedMinimum::from_terms(load.terms));
}

bool UnitCosts::is_sized_for_uplink(const AdmissionLoad& load) const {
  const Cqi cqi =
      get_charged_cqi(reference_snr_db + bin_offset_db_ - get_charged_satellite_loss_db(load));
  return load.terms.uplink.determines_minimum ||
         std::ranges::any_of(carriers_, [&](const ReturnCarrier& carrier) {
           return size_floor(load, carrier, cqi) < cqi;
         });
}

UserCost UnitCosts::get_user_cost(const AdmissionLoad& load) {
  const bool has_minimum = load.terms.min_rate_bps > 0;
  const Table& table = has_minimum ? get_min_rate_table(load) : best_effort_table_;
  // Minimums are charged at the bottom of a bin and best effort at its middle.
  const double loss_db = load.loss_db + (has_minimum ? fade_margin_db_ : -0.5 / bins_per_db);
  const double satellite_loss_db = has_minimum ? get_charged_satellite_loss_db(load) : loss_db;
  const int max_offset_db = max_loss_db + bin_offset_db_;
  const auto offset = static_cast<std::size_t>(
      clamp_index((max_offset_db - satellite_loss_db) * bins_per_db, max_offset_db * bins_per_db));
  const auto cell_index = static_cast<std::size_t>(clamp_index(
      (load.cell_snr_db - loss_db - lowest_table_snr_db) * bins_per_db, table_size_ - 1));
  const std::vector<double>& cell_units =
      table.cell_units.empty() ? table.satellite_units : table.cell_units;
  const double first_usable_bin =
      table.first_usable_index - std::floor((max_offset_db - satellite_loss_db) * bins_per_db);
  const bool uses_all_links =
      !has_minimum || first_usable_bin <= get_snr_bin(get_lowest_shifted_snr_db(bin_offset_db_));
  return {std::span(table.satellite_units).subspan(offset).first<snr_bin_count>(),
          cell_units[cell_index],
          table.backhaul_kbps,
          table.feeder_kbps,
          {static_cast<SnrBin>(uses_all_links ? 0 : clamp_index(first_usable_bin, snr_bin_count)),
           table.feeder_kbps > table.backhaul_kbps}};
}

const UnitCosts::Table& UnitCosts::get_min_rate_table(const AdmissionLoad& load) {
  const ServiceTerms& terms = load.terms;
  if (min_rate_tables_.size() > max_table_count) {
    min_rate_tables_.clear();
  }
  const std::uint64_t uplink_bps = terms.get_min_uplink_bps();
  const double uplink_loss_db = uplink_bps > 0 ? get_charged_uplink_loss_db(load) : 0;
  const auto to_byte = [](UplinkLoss loss) { return static_cast<std::uint8_t>(loss.steps); };
  const std::uint64_t uplink_key =
      uplink_bps == 0 ? 0
                      : uplink_bps << 16 | to_byte(load.uplink_loss) << 8 |
                            to_byte(UplinkLoss::from_db(static_cast<float>(uplink_loss_db)));
  const auto [entry, inserted] = min_rate_tables_.try_emplace(
      {std::uint64_t{terms.min_rate_bps} << 8 | terms.max_links, uplink_key});
  Table& table = entry->second;
  if (!inserted) return table;
  table = compute_min_rate_table(terms, carriers_, uplink_loss_db);
  table.feeder_kbps = table.backhaul_kbps;
  for (const double feeder_kbps : feeder_rates_kbps_) {
    const double share = compute_feeder_share(table.backhaul_kbps, terms.max_links, feeder_kbps);
    table.feeder_kbps = std::max(table.feeder_kbps,
                                 share * filled_fraction * usable_backhaul_fraction * feeder_kbps);
  }
  const std::array cell_carriers{get_return_carrier({})};
  if (uplink_bps > 0 || !std::ranges::equal(carriers_, cell_carriers)) {
    Table cell_table = compute_min_rate_table(terms, cell_carriers, load.uplink_loss.to_db());
    table.cell_units = std::move(cell_table.satellite_units);
    table.backhaul_kbps = std::max(table.backhaul_kbps, cell_table.backhaul_kbps);
    table.feeder_kbps = std::max(table.feeder_kbps, cell_table.backhaul_kbps);
  }
  return table;
}

UnitCosts::Table UnitCosts::compute_min_rate_table(const ServiceTerms& terms,
                                                   std::span<const ReturnCarrier> carriers,
                                                   double uplink_loss_db) const {
  Table table{.satellite_units = std::vector<double>(table_size_)};
  for (const ReturnCarrier& carrier : carriers) {
    const Bandwidth bandwidth = carrier.forward_bandwidth;
    for (int index = 0; index < table_size_; ++index) {
      const UplinkChannel channel{carrier, get_cqi(get_table_snr_db(index)), uplink_loss_db};
      const auto [units, rate_bps, is_usable] = find_largest_floor(channel, terms);
      if (!is_usable) table.first_usable_index = std::max(table.first_usable_index, index + 1);
      table.backhaul_kbps = std::max(table.backhaul_kbps, rate_bps / 1000);
      // A user with one link is also charged for the remainder of a beam that is full of such
      // users.
      const std::uint32_t users_per_beam = units_per_beam / units;
      const std::uint32_t charged_units =
          terms.max_links == 1 && users_per_beam > 0
              ? std::max(units, std::uint32_t(filled_fraction * units_per_beam) / users_per_beam)
              : units;
      double& entry = table.satellite_units[index];
      entry = std::max(entry, charged_units * bandwidth.get_scale());
    }
  }
  return table;
}

}  // namespace skylease::forecast

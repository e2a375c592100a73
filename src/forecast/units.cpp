#include "forecast/units.hpp"

#include <cmath>

#include "topology/uplink.hpp"

namespace skylease::forecast {
namespace {

constexpr std::size_t max_table_count = 1024;

/// A user without signal is charged as if it had the lowest CQI.
Cqi get_charged_cqi(double snr_db) { return std::max<Cqi>(1, get_cqi(snr_db)); }

double get_fractional_units(double rate_kbps, double snr_db) {
  return 1000 * rate_kbps / get_unit_rate_bps(get_charged_cqi(snr_db));
}

/// Clamps `value` to [0, `limit`]; NaN gives 0.
double clamp_index(double value, double limit) { return std::min(std::max(0.0, value), limit); }

}  // namespace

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
  best_effort_table_.backhaul_kbps = tunables.best_effort_floor_kbps;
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
  std::uint32_t unit_rate_bps = UINT32_MAX;
  for (const ReturnCarrier& carrier : carriers_) {
    unit_rate_bps = std::min(unit_rate_bps, get_unit_rate_bps(size_floor(load, carrier, cqi),
                                                              carrier.forward_bandwidth));
  }
  return double{units_per_beam} * unit_rate_bps;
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

bool UnitCosts::lacks_power_for_cell(const AdmissionLoad& load) const {
  const Cqi cqi = get_charged_cqi(load.cell_snr_db - load.loss_db - fade_margin_db_);
  return load.terms.has_uplink() &&
         get_floor_cqi({get_return_carrier({}), cqi, load.uplink_loss.to_db()},
                       PairedMinimum::from_terms(load.terms)) == 0;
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
  return {std::span(table.satellite_units).subspan(offset).first<snr_bin_count>(),
          cell_units[cell_index], table.backhaul_kbps};
}

const UnitCosts::Table& UnitCosts::get_min_rate_table(const AdmissionLoad& load) {
  const ServiceTerms& terms = load.terms;
  if (min_rate_tables_.size() > max_table_count) {
    min_rate_tables_.clear();
  }
  const bool is_indivisible = terms.max_links == 1;
  const std::uint64_t uplink_bps = terms.get_min_uplink_bps();
  const double uplink_loss_db = uplink_bps > 0 ? get_charged_uplink_loss_db(load) : 0;
  const auto to_byte = [](UplinkLoss loss) { return static_cast<std::uint8_t>(loss.steps); };
  const std::uint64_t uplink_key =
      uplink_bps == 0 ? 0
                      : uplink_bps << 16 | to_byte(load.uplink_loss) << 8 |
                            to_byte(UplinkLoss::from_db(static_cast<float>(uplink_loss_db)));
  const auto [entry, inserted] = min_rate_tables_.try_emplace(
      {std::uint64_t{terms.min_rate_bps} << 1 | std::uint64_t{is_indivisible}, uplink_key});
  Table& table = entry->second;
  if (!inserted) return table;
  table.satellite_units =
      compute_min_rate_units(terms, carriers_, uplink_loss_db, table.backhaul_kbps);
  const std::array cell_carriers{get_return_carrier({})};
  if (uplink_bps > 0 || !std::ranges::equal(carriers_, cell_carriers)) {
    table.cell_units =
        compute_min_rate_units(terms, cell_carriers, load.uplink_loss.to_db(), table.backhaul_kbps);
  }
  return table;
}

std::vector<double> UnitCosts::compute_min_rate_units(const ServiceTerms& terms,
                                                      std::span<const ReturnCarrier> carriers,
                                                      double uplink_loss_db,
                                                      double& backhaul_kbps) const {
  std::vector<double> table(table_size_);
  const PairedMinimum minimum = PairedMinimum::from_terms(terms);
  for (const ReturnCarrier& carrier : carriers) {
    const Bandwidth bandwidth = carrier.forward_bandwidth;
    for (int index = 0; index < table_size_; ++index) {
      const UplinkChannel channel{carrier, get_cqi(get_table_snr_db(index)), uplink_loss_db};
      const Cqi cqi = std::max<Cqi>(1, get_floor_cqi(channel, minimum));
      const std::uint32_t units = get_required_units(terms.min_rate_bps, cqi, bandwidth);
      backhaul_kbps = std::max(backhaul_kbps, units * (get_unit_rate_bps(cqi, bandwidth) / 1000.0));
      // A user with one link is also charged for the remainder of a beam that is full of such
      // users.
      const std::uint32_t users_per_beam = units_per_beam / units;
      const std::uint32_t charged_units =
          terms.max_links == 1 && users_per_beam > 0 ? units_per_beam / users_per_beam : units;
      table[index] = std::max(table[index], charged_units * bandwidth.get_scale());
    }
  }
  return table;
}

}  // namespace skylease::forecast

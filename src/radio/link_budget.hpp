// The downlink budget: geometry to SNR, SNR to CQI, CQI to rate. See docs/network-model.md.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "core/floor.hpp"
#include "core/resources.hpp"

namespace skylease {

/// The clear-sky CQI at 45 degrees of elevation.
inline constexpr Cqi reference_cqi = 11;
/// The SNR of a ground cell at its radius, before shadowing.
inline constexpr double cell_edge_snr_db = 10;

/// Returns the lowest SNR that supports `cqi`, for `cqi` from 1.
constexpr double get_cqi_threshold_db(Cqi cqi) { return 2.0 * cqi - 8; }

/// Returns the highest CQI that `snr_db` supports, or 0 if it supports none.
constexpr Cqi get_cqi(double snr_db) {
  return static_cast<Cqi>(std::min(std::max(0.0, snr_db * 0.5 + 4), double{max_cqi}));
}

/// Bits/s/Hz of the 3GPP 64-QAM CQI table, times 10,000.
inline constexpr std::array<std::uint32_t, max_cqi + 1> scaled_efficiencies = {
    0,     1523,  2344,  3770,  6016,  8770,  11758, 14766,
    19141, 24063, 27305, 33223, 39023, 45234, 51152, 55547};

/// Returns the rate of one resource unit per epoch. `cqi` is at most `max_cqi`, and CQI 0 carries
/// nothing. A link needs the `Network::get_bandwidth` of its access node.
constexpr std::uint32_t get_unit_rate_bps(Cqi cqi, Bandwidth bandwidth = {}) {
  constexpr std::uint64_t payload_percent = 94;
  constexpr std::uint64_t step_hz_per_unit = 1'000'000 / Bandwidth::steps_per_mhz / units_per_beam;
  return scaled_efficiencies[cqi] * (payload_percent * bandwidth.step_count) /
         (10'000 * 100 / step_hz_per_unit);
}

/// Returns the number of units that carry `rate_bps`, rounded up. `cqi` is at least 1.
constexpr std::uint32_t get_required_units(std::uint32_t rate_bps, Cqi cqi,
                                           Bandwidth bandwidth = {}) {
  return rate_bps == 0 ? 0 : (rate_bps - 1) / get_unit_rate_bps(cqi, bandwidth) + 1;
}

constexpr std::int64_t get_rate_bps(Floor floor, Bandwidth bandwidth) {
  return std::int64_t{floor.unit_count} * get_unit_rate_bps(floor.cqi, bandwidth);
}

/// The rate of one whole default block at 45 degrees of elevation in clear sky.
inline constexpr double reference_block_rate_kbps =
    get_unit_rate_bps(reference_cqi) * slots_per_epoch / 1000.0;

/// Returns the clear-sky SNR of a satellite beam. `beam_offset_squared` is the squared distance
/// from the beam's centre: 1 at the middle of an edge and 2 at a corner.
double get_satellite_snr_db(double zenith_snr_db, double altitude_km, double range_km,
                            double sin_elevation, double beam_offset_squared);

/// Returns the SNR at `distance_km` from a ground cell, whose power is sized for `radius_km`.
/// The caller checks that `distance_km` is within the radius.
double get_cell_snr_db(double distance_km, double radius_km);

}  // namespace skylease

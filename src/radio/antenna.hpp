// The frequency plan and the antenna patterns that planning assumes. See docs/network-model.md.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <numbers>

namespace skylease {

/// Transmit power is sized for the altitude, so the flux at the nadir is the same in every shell.
inline constexpr double nadir_free_space_snr_db = 18.8;
inline constexpr double cross_polar_isolation_db = 25;

/// In single precision, which is exact to 0.00001 dB and twice as fast.
inline float to_power_ratio(double decibels) {
  return std::exp(static_cast<float>(decibels * (std::numbers::ln10 / 10)));
}

/// Returns a beam's loss relative to its centre. `beam_offset_squared` is the squared distance from
/// the centre: 1 at the middle of an edge and 2 at a corner.
constexpr double get_roll_off_db(double beam_offset_squared) {
  constexpr double beam_edge_loss_db = 1.5;
  constexpr double side_lobe_loss_db = 30;
  return std::min(beam_edge_loss_db * beam_offset_squared, side_lobe_loss_db);
}

/// Returns a terminal's gain as a fraction of its peak: ITU-R S.1428 for a diameter of 40
/// wavelengths. `off_axis_deg` is at most 33.
inline double get_terminal_gain(double off_axis_deg) {
  constexpr double main_lobe_db_per_square_deg = 4;
  constexpr double first_side_lobe_deg = 2.375;
  constexpr double side_lobe_gain_at_1_deg = 0.08431;
  const double angle_deg = std::max(off_axis_deg, first_side_lobe_deg);
  const double side_lobe = side_lobe_gain_at_1_deg / (angle_deg * angle_deg * std::sqrt(angle_deg));
  if (off_axis_deg >= first_side_lobe_deg) return side_lobe;
  return std::max<double>(
      side_lobe, to_power_ratio(-main_lobe_db_per_square_deg * off_axis_deg * off_axis_deg));
}

/// Satellites within this angle of each other, seen from a tile, are neighbours.
inline constexpr double neighbour_angle_deg = 10;
/// The allowance covers this much interference from neighbours, as a fraction of the noise.
inline constexpr double allowed_neighbour_interference = 0.1;
/// Above this fraction, which takes a neighbour in the main lobe, a tile avoids the satellite.
inline constexpr double max_neighbour_interference = 1;

/// Returns the part of the link budget that covers other satellites:
/// `allowed_neighbour_interference`, and the far side lobes, whose sum grows with the
/// constellation.
constexpr double get_interference_allowance_db(std::uint32_t satellite_count) {
  return std::max(0.5, 0.47 + 2.5e-5 * satellite_count);
}

}  // namespace skylease

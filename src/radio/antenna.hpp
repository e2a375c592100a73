// The frequency plan and the antenna patterns that planning assumes. See docs/network-model.md.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <numbers>
#include <span>
#include <vector>

#include "radio/terminal_type.hpp"

namespace skylease {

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

/// Returns a terminal's gain as a fraction of its peak, by ITU-R S.1428. `off_axis_deg` is at most
/// 33.
inline double get_terminal_gain(double off_axis_deg, double diameter_wavelengths) {
  // The constants are those of the default diameter.
  const double scale = default_diameter_wavelengths / diameter_wavelengths;
  const double first_side_lobe_deg = 2.375 * scale;
  const double side_lobe_gain_at_1_deg = 0.08431 * scale * scale;
  const double angle_deg = std::max(off_axis_deg, first_side_lobe_deg);
  const double side_lobe = side_lobe_gain_at_1_deg / (angle_deg * angle_deg * std::sqrt(angle_deg));
  if (off_axis_deg >= 1.05 * first_side_lobe_deg) return side_lobe;
  const double main_lobe_db_per_square_deg = 4 / (scale * scale);
  return std::max<double>(
      side_lobe, to_power_ratio(-main_lobe_db_per_square_deg * off_axis_deg * off_axis_deg));
}

/// Returns the highest receive gain among `types` and the default terminal.
inline double get_max_receive_gain_db(std::span<const TerminalType> types) {
  double gain_db = 0;
  for (const TerminalType& type : types) gain_db = std::max(gain_db, type.receive_gain_db);
  return gain_db;
}

/// The highest gain in each direction among some terminal types and the default terminal, as a
/// fraction of the highest peak gain. Interference that is planned with it holds for all of them.
class ReceiveEnvelope {
 public:
  explicit ReceiveEnvelope(std::span<const TerminalType> types) {
    if (types.empty()) return;
    const double max_gain_db = get_max_receive_gain_db(types);
    default_peak_gain_ = to_power_ratio(-max_gain_db);
    for (const TerminalType& type : types)
      antennas_.push_back(
          {to_power_ratio(type.receive_gain_db - max_gain_db), type.diameter_wavelengths});
  }

  double get_gain(double off_axis_deg) const {
    double gain =
        default_peak_gain_ * get_terminal_gain(off_axis_deg, default_diameter_wavelengths);
    for (const auto& [peak_gain, diameter_wavelengths] : antennas_)
      gain = std::max(gain, peak_gain * get_terminal_gain(off_axis_deg, diameter_wavelengths));
    return gain;
  }

 private:
  struct Antenna {
    double peak_gain = 1;
    double diameter_wavelengths = 0;
  };

  double default_peak_gain_ = 1;
  std::vector<Antenna> antennas_;
};

/// Returns by how much the highest side lobes among `types` exceed those of the default terminal.
inline double get_side_lobe_excess_db(std::span<const TerminalType> types) {
  double excess_db = 0;
  for (const TerminalType& type : types) {
    excess_db = std::max(
        excess_db, type.receive_gain_db +
                       20 * std::log10(default_diameter_wavelengths / type.diameter_wavelengths));
  }
  return excess_db;
}

/// Satellites within this angle of each other, seen from a tile, are neighbours.
inline constexpr double neighbour_angle_deg = 10;
/// The allowance covers this much interference from neighbours, as a fraction of the noise.
inline constexpr double allowed_neighbour_interference = 0.1;
/// Above this fraction, which takes a neighbour in the main lobe, a tile avoids the satellite.
inline constexpr double max_neighbour_interference = 1;

/// Returns the part of the link budget that covers other satellites:
/// `allowed_neighbour_interference`, and the far side lobes, whose sum grows with the
/// constellation. Those are `side_lobe_excess_db` stronger than with the default payload and
/// terminal.
inline double get_interference_allowance_db(std::uint32_t satellite_count,
                                            double side_lobe_excess_db) {
  const double default_db = std::max(0.5, 0.47 + 2.5e-5 * satellite_count);
  if (side_lobe_excess_db <= 0) return default_db;
  constexpr double near_power = 1 + allowed_neighbour_interference;
  return 10 * std::log10(near_power + (to_power_ratio(default_db) - near_power) *
                                          to_power_ratio(side_lobe_excess_db));
}

}  // namespace skylease

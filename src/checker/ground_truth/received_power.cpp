#include "checker/ground_truth/received_power.hpp"

#include <algorithm>

namespace skylease::checker {
namespace {

using Edges = std::array<double, 5>;

float from_decibels(double decibels) {
  return std::exp2(static_cast<float>(decibels * (std::numbers::ln10 / std::numbers::ln2 / 10)));
}

double to_chord(double angle_deg) { return 2 * std::sin(to_radians(angle_deg / 2)); }

/// Returns the roll-off along one footprint coordinate, for the four intervals between `edges`.
std::array<float, 4> get_axis_gains(const Edges& edges, double coordinate, double margin) {
  std::array<float, 4> gains{};
  for (std::size_t index = 0; index < gains.size(); ++index) {
    const double centre = (edges[index] + edges[index + 1]) / 2;
    const double offset = (coordinate - centre) / (edges[index + 1] + margin - centre);
    const double loss_db = 1.5 * offset * offset;
    gains[index] = loss_db < 30 ? from_decibels(-loss_db) : 0;
  }
  return gains;
}

}  // namespace

Emitter::Emitter(AccessNodeId satellite, const SatelliteFrame& frame, const Vec3& point)
    : direction(normalize(frame.position - point)),
      satellite(satellite),
      covering_beams(get_covering_beams(frame, point)) {
  const double sin_elevation = dot(direction, point) / earth_radius_km;
  const double spreading = (frame.radius_km - earth_radius_km) / get_length(frame.position - point);
  const float peak = static_cast<float>(spreading * spreading) *
                     from_decibels(18.8 - 0.5 / std::sqrt(sin_elevation * sin_elevation + 0.01));
  const double along = dot(frame.along_axis, point);
  const double margin = frame.beam_margin;
  const auto columns =
      get_axis_gains({-1, -0.40397, 0, 0.40397, 1}, dot(frame.across_axis, point), margin);
  const auto inner_rows = get_axis_gains({-1, -0.48605, 0, 0.48605, 1}, along, margin);
  const auto outer_rows = get_axis_gains({-0.91477, -0.34068, 0, 0.34068, 0.91477}, along, margin);
  constexpr float side_lobe_gain = 0.001F;
  for (int column = 0; column < 4; ++column) {
    const auto& rows = column == 1 || column == 2 ? inner_rows : outer_rows;
    for (int row = 0; row < 4; ++row) {
      powers[4 * column + row] = peak * std::max(columns[column] * rows[row], side_lobe_gain);
    }
  }
}

Couplings get_couplings(FrequencyPlan plan, BeamIndex beam) {
  const auto get_channel = [](int column, int row) {
    return 2 * (column % 2) + (row / 2 + column / 2) % 2;
  };
  Couplings couplings{};
  for (int other = 0; other < beams_per_satellite; ++other) {
    if (plan == FrequencyPlan::one_colour) {
      couplings[other] = 1;
    } else if (get_channel(other / 4, other % 4) == get_channel(beam / 4, beam % 4)) {
      couplings[other] = other % 2 == beam % 2 ? 1 : from_decibels(-25);
    }
  }
  return couplings;
}

// ITU-R S.1428-1, for 25 < diameter / wavelength <= 100.
double get_max_receive_gain(double min_chord, double max_chord) {
  constexpr double wavelengths = 40;
  const double peak_dbi = 20 * std::log10(wavelengths) + 7.7;
  const bool has_spillover = max_chord > to_chord(80) && min_chord <= to_chord(120);
  const double far_gain =
      has_spillover ? from_decibels(-4 - peak_dbi) : from_decibels(-9 - peak_dbi);
  if (min_chord > to_chord(33.1)) return far_gain;
  const double angle_deg = to_degrees(2 * std::asin(min_chord / 2));
  const double main_lobe_dbi = peak_dbi - 2.5e-3 * std::pow(wavelengths * angle_deg, 2);
  const double side_lobe_dbi = 29 - 25 * std::log10(std::max(angle_deg, 95 / wavelengths));
  return std::max<double>(far_gain,
                          from_decibels(std::max(main_lobe_dbi, side_lobe_dbi) - peak_dbi));
}

}  // namespace skylease::checker

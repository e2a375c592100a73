#include "checker/ground_truth/received_power.hpp"

#include <algorithm>
#include <numeric>

namespace skylease::checker {
namespace {

float from_decibels(double decibels) {
  return std::exp2(static_cast<float>(decibels * (std::numbers::ln10 / std::numbers::ln2 / 10)));
}

double to_chord(double angle_deg) { return 2 * std::sin(to_radians(angle_deg / 2)); }

/// Returns the roll-off along one footprint coordinate, for a cell from `low` to `high`.
float get_axis_gain(double low, double high, double coordinate, double margin) {
  const double centre = (low + high) / 2;
  const double offset = (coordinate - centre) / (high + margin - centre);
  const double loss_db = 1.5 * offset * offset;
  return loss_db < 30 ? from_decibels(-loss_db) : 0;
}

Colour get_colour(const Payload& payload, int column, int row) {
  if (payload.beam_columns == 1) return row % 8;
  return 2 * (2 * (column % 2) + (row / 2 + column / 2) % 2) + row % 2;
}

}  // namespace

Emitter::Emitter(AccessNodeId satellite, const Payload& payload, const SatelliteFrame& frame,
                 const Vec3& point)
    : direction(normalize(frame.position - point)),
      satellite(satellite),
      covering_beams(get_covering_beams(frame, point)) {
  const double sin_elevation = dot(direction, point) / earth_radius_km;
  const double spreading = (frame.radius_km - earth_radius_km) / get_length(frame.position - point);
  const float peak =
      static_cast<float>(spreading * spreading) *
      from_decibels(payload.zenith_snr_db - 0.5 / std::sqrt(sin_elevation * sin_elevation + 0.01));
  const double along = dot(frame.along_axis, point);
  const double across = dot(frame.across_axis, point);
  const double margin = frame.beam_margin;
  constexpr float side_lobe_gain = 0.001F;
  for (int column = 0; column < payload.beam_columns; ++column) {
    const BeamGrid::Cell& first_cell = frame.grid->get_cell(beams.size());
    const float column_gain =
        get_axis_gain(first_cell.min_across, first_cell.max_across, across, margin);
    for (int row = 0; row < payload.beam_rows; ++row) {
      const BeamGrid::Cell& cell = frame.grid->get_cell(beams.size());
      const float gain = column_gain * get_axis_gain(cell.min_along, cell.max_along, along, margin);
      beams.push_back({peak * std::max(gain, side_lobe_gain), get_colour(payload, column, row)});
      colour_powers[beams.back().colour] += beams.back().power;
    }
  }
  // The margin is the motion of 3.1 s, and half of 64 epochs is 3.2 s.
  const double half_travel = 3.2 / 3.1 * margin / (frame.grid->get_min_side() / 2 + margin);
  max_overshoot_db = static_cast<float>(1.5 * half_travel * half_travel);
}

double Emitter::sum_powers(const Couplings& couplings) const {
  return std::transform_reduce(couplings.begin(), couplings.end(), colour_powers.begin(), 0.0);
}

Couplings get_couplings(FrequencyPlan plan, Colour colour) {
  Couplings couplings{};
  if (plan == FrequencyPlan::one_colour) {
    couplings.fill(1);
  } else {
    couplings[colour] = 1;
    couplings[colour ^ 1] = from_decibels(-25);
  }
  return couplings;
}

// ITU-R S.1428-1, for 25 < diameter / wavelength <= 100. The model extends it to smaller antennas.
double get_max_receive_gain(double min_chord, double max_chord, double wavelengths) {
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

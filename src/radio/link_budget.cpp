#include "radio/link_budget.hpp"

#include <cmath>
#include <numbers>

#include "radio/antenna.hpp"

namespace skylease {
namespace {

constexpr double zenith_atmospheric_loss_db = 0.5;
/// Limits the air mass at the horizon, where the cosecant law diverges.
constexpr double max_air_mass = 10;

constexpr double cell_path_loss_exponent = 3;
constexpr double max_cell_snr_db = 35;

double to_decibels(double ratio) { return 10 * std::numbers::log10e * std::log(ratio); }

}  // namespace

double get_satellite_snr_db(double zenith_snr_db, double altitude_km, double range_km,
                            double sin_elevation, double beam_offset_squared) {
  const double air_mass =
      1 / std::sqrt(sin_elevation * sin_elevation + 1 / (max_air_mass * max_air_mass));
  return zenith_snr_db - 2 * to_decibels(range_km / altitude_km) -
         zenith_atmospheric_loss_db * air_mass - get_roll_off_db(beam_offset_squared);
}

double get_cell_snr_db(double distance_km, double radius_km) {
  constexpr double min_distance_km = 1e-6;
  const double gain_db =
      cell_path_loss_exponent * to_decibels(radius_km / std::max(distance_km, min_distance_km));
  return std::min(cell_edge_snr_db + gain_db, max_cell_snr_db);
}

}  // namespace skylease

#include "forecast/footprint_table.hpp"

namespace skylease::forecast {

FootprintTable::Entry FootprintTable::add_entry(const SatelliteFrame& frame, int band, int row,
                                                int column) {
  const auto get_offset_km = [](const Vec3& axis, int cell) {
    return axis * (((cell + 0.5) * cell_size - 1) / dot(axis, axis));
  };
  const Vec3 offset_km =
      get_offset_km(frame.along_axis, row) + get_offset_km(frame.across_axis, column);
  const double height_km =
      std::sqrt(std::max(0.0, earth_radius_km * earth_radius_km - dot(offset_km, offset_km)));
  const auto [beam, snr_db] =
      find_primary_beam(frame, offset_km + frame.position * (height_km / frame.radius_km));
  grids_.resize(std::max<std::size_t>(grids_.size(), band + 1));
  grids_[band].resize(std::size_t{grid_size} * grid_size);
  return grids_[band][row * grid_size + column] = {beam, get_snr_bin(snr_db)};
}

}  // namespace skylease::forecast

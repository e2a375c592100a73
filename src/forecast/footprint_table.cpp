#include "forecast/footprint_table.hpp"

namespace skylease::forecast {

void FootprintTable::add_band(const SatelliteFrame& frame, int bin_offset_db) {
  grids_.resize(std::max<std::size_t>(grids_.size(), get_band(frame) + 1));
  std::vector<Entry>& grid = grids_[get_band(frame)];
  const auto get_offset_km = [](const Vec3& axis, int cell) {
    return axis * (((cell + 0.5) * cell_size - 1) / dot(axis, axis));
  };
  for (int index = 0; index < grid_size * grid_size; ++index) {
    const Vec3 offset_km = get_offset_km(frame.along_axis, index / grid_size) +
                           get_offset_km(frame.across_axis, index % grid_size);
    const double height_km =
        std::sqrt(std::max(0.0, earth_radius_km * earth_radius_km - dot(offset_km, offset_km)));
    const auto [beam, planned_snr_db] =
        find_primary_beam(frame, offset_km + frame.position * (height_km / frame.radius_km));
    const double snr_db = planned_snr_db - bin_offset_db;
    if (snr_db < get_lowest_shifted_snr_db(bin_offset_db)) {
      grid.push_back({.beam = beam, .snr_bin = no_signal_bin});
      // The corners of the grid are outside the footprint.
      has_entries_without_signal_ |=
          dot(frame.along_axis, frame.along_axis) * dot(offset_km, offset_km) < 1 + 4 * cell_size;
      continue;
    }
    const double fraction = (snr_db - get_bin_snr_db(get_snr_bin(snr_db))) * bins_per_db;
    grid.push_back(
        {.beam = beam,
         .snr_bin = get_snr_bin(snr_db),
         .snr_fraction = static_cast<std::uint8_t>(std::clamp(256 * fraction, 0.0, 255.0))});
  }
  for (int row = 1; row + 1 < grid_size; ++row) {
    for (int index = row * grid_size + 1; index + 1 < (row + 1) * grid_size; ++index) {
      grid[index].is_interior =
          grid[index].snr_bin != no_signal_bin &&
          std::ranges::all_of(
              std::array{-grid_size - 1, -grid_size + 1, grid_size - 1, grid_size + 1},
              [&](int offset) { return grid[index + offset].beam == grid[index].beam; });
    }
  }
}

}  // namespace skylease::forecast

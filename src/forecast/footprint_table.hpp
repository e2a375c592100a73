// A memoized `find_primary_beam`, whose logarithm and square roots would dominate a survey.
#pragma once

#include <vector>

#include "forecast/units.hpp"
#include "topology/beams.hpp"

namespace skylease::forecast {

/// Holds a grid over the footprint for each band of altitude. All frames are of one network.
class FootprintTable {
 public:
  struct Entry {
    BeamIndex beam = beams_per_satellite;  ///< The default marks an entry as not yet computed.
    SnrBin snr_bin = 0;
  };

  /// Returns the values at the middle of the grid cell of `point`, which is above the mask. The SNR
  /// is within about 0.2 dB, and the beam covers `point` because beams overlap.
  Entry find_entry(const SatelliteFrame& frame, const Vec3& point) {
    const auto get_cell = [&](const Vec3& axis) {
      return std::clamp(static_cast<int>((dot(axis, point) + 1) / cell_size), 0, grid_size - 1);
    };
    const int row = get_cell(frame.along_axis);
    const int column = get_cell(frame.across_axis);
    const int band = static_cast<int>(frame.radius_km / band_height_km);
    if (band < std::ssize(grids_) && !grids_[band].empty()) {
      const Entry entry = grids_[band][row * grid_size + column];
      if (entry.beam != Entry{}.beam) return entry;
    }
    return add_entry(frame, band, row, column);
  }

 private:
  static constexpr int grid_size = 128;
  static constexpr double cell_size = 2.0 / grid_size;  ///< In footprint coordinates.
  static constexpr double band_height_km = 64;

  Entry add_entry(const SatelliteFrame& frame, int band, int row, int column);

  std::vector<std::vector<Entry>> grids_;
};

}  // namespace skylease::forecast

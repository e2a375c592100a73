// A table of `find_primary_beam`, whose logarithm and square roots would dominate a survey.
#pragma once

#include <vector>

#include "forecast/float_geometry.hpp"
#include "forecast/units.hpp"

namespace skylease::forecast {

/// Holds a grid over the footprint for each payload and band of altitude. All frames are of one
/// network.
class FootprintTable {
 public:
  /// The bin of an SNR below `get_lowest_shifted_snr_db`.
  static constexpr SnrBin no_signal_bin = UINT8_MAX;

  struct Entry {
    BeamIndex beam = 0;
    SnrBin snr_bin = 0;
    bool is_interior = false;       ///< The adjacent grid cells have the same beam.
    std::uint8_t snr_fraction = 0;  ///< Above the bin, in 256ths of a bin.
  };

  /// What a lookup needs of a `SatelliteFrame`, in one cache line.
  struct alignas(64) Frame {
    explicit Frame(const SatelliteFrame& frame)
        : footprint(frame),
          along_axis(to_floats(frame.along_axis * (1 / cell_size))),
          across_axis(to_floats(frame.across_axis * (1 / cell_size))),
          band(get_band(frame)) {}

    FloatFootprint footprint;
    FloatPoint along_axis;  ///< In grid cells, like the next.
    FloatPoint across_axis;
    int band = 0;
  };

  bool has_band(int band) const { return band < std::ssize(grids_) && !grids_[band].empty(); }
  /// Computes the grid for the band of `frame`, which the table lacks.
  void add_band(const SatelliteFrame& frame, int bin_offset_db);
  bool has_entries_without_signal() const { return has_entries_without_signal_; }

  /// Returns the values at the middle of the grid cell of `point`, which is above the mask. The SNR
  /// is within about 0.2 dB, and the beam covers `point` because beams overlap. Requires the band.
  Entry get_entry(const Frame& frame, const FloatPoint& point) const {
    const auto get_cell = [&](const FloatPoint& axis) {
      return std::clamp(static_cast<int>(dot_floats(axis, point) + grid_size / 2.0F), 0,
                        grid_size - 1);
    };
    return grids_[frame.band][get_cell(frame.along_axis) * grid_size + get_cell(frame.across_axis)];
  }
  /// Returns the exact beam, and an SNR like that of `get_entry`. It needs no band.
  BeamSignal estimate_primary_beam(const SatelliteFrame& frame, const Vec3& point,
                                   int bin_offset_db) const {
    const Entry entry =
        has_band(get_band(frame)) ? get_entry(Frame(frame), to_floats(point)) : Entry{};
    if (!entry.is_interior) return find_primary_beam(frame, point);
    return {entry.beam, get_bin_snr_db(entry.snr_bin) + bin_offset_db +
                            entry.snr_fraction / (256.0 * bins_per_db)};
  }

 private:
  static constexpr int grid_size = 128;
  static constexpr double cell_size = 2.0 / grid_size;  ///< In footprint coordinates.
  static constexpr double band_height_km = 64;
  static constexpr int bands_per_payload = 256;

  static int get_band(const SatelliteFrame& frame) {
    return frame.payload_number * bands_per_payload +
           std::min(static_cast<int>(frame.radius_km / band_height_km), bands_per_payload - 1);
  }

  std::vector<std::vector<Entry>> grids_;
  bool has_entries_without_signal_ = false;
};

}  // namespace skylease::forecast

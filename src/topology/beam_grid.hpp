// Coverage and signals in footprint coordinates, shared by exact and interpolated coverage.
#pragma once

#include <algorithm>
#include <span>

#include "radio/antenna.hpp"
#include "radio/link_budget.hpp"
#include "topology/beams.hpp"

namespace skylease::topology {

/// A surface point as one satellite sees it. Every member is a smooth function of time.
struct FootprintPoint {
  double clearance = -1;  ///< See `get_mask_clearance`.
  double along = 0;
  double across = 0;
  double beam_margin = 0;
  double height_km = 0;  ///< Of the satellite above the point's horizontal plane.
  double radius_km = 0;
  double interference_allowance_db = 0;
  double zenith_snr_db = 0;
  const BeamGrid* grid = nullptr;
};

inline FootprintPoint project_point(const SatelliteFrame& frame, const Vec3& point) {
  return {get_mask_clearance(frame, point),
          dot(frame.along_axis, point),
          dot(frame.across_axis, point),
          frame.beam_margin,
          dot(frame.position, point) * (1 / earth_radius_km) - earth_radius_km,
          frame.radius_km,
          frame.interference_allowance_db,
          frame.zenith_snr_db,
          frame.grid};
}

/// False at both ends of 64 epochs only if the satellite is below the mask throughout them.
inline bool is_near_footprint(const SatelliteFrame& frame, const Vec3& point) {
  constexpr double max_clearance_overshoot = 1000;
  return get_mask_clearance(frame, point) > -max_clearance_overshoot;
}

/// Returns the number of the ascending `edges` that are at most `value`.
inline int find_interval(std::span<const double> edges, double value) {
  int index = 0;
  for (const double edge : edges) index += int{value >= edge};
  return index;
}

/// Returns the beams whose cells are within `margin` of the rectangle between two points.
inline BeamMask find_beams_between(const FootprintPoint& first, const FootprintPoint& second,
                                   double margin) {
  const BeamGrid& grid = *first.grid;
  const auto [min_across, max_across] = std::minmax(first.across, second.across);
  const auto [min_along, max_along] = std::minmax(first.along, second.along);
  const int last_column = find_interval(grid.get_column_edges(), max_across + margin);
  BeamMask beams = 0;
  for (int column = find_interval(grid.get_column_edges(), min_across - margin);
       column <= last_column; ++column) {
    const std::span<const double> edges = grid.get_row_edges(column);
    const BeamMask rows = (BeamMask{2} << find_interval(edges, max_along + margin)) -
                          (BeamMask{1} << find_interval(edges, min_along - margin));
    beams |= rows << (grid.get_row_count() * column);
  }
  return beams;
}

inline BeamMask find_beams(const FootprintPoint& point) {
  return point.clearance < 0 ? 0 : find_beams_between(point, point, point.beam_margin);
}

/// Returns how far `value` can move before it comes within `margin` of an edge, or leaves that.
inline double get_edge_distance(std::span<const double> edges, double value, double margin) {
  double distance = 2;
  for (const double edge : edges)
    distance = std::min(distance, std::abs(std::abs(value - edge) - margin));
  return distance;
}

inline double compute_roll_off_db(const FootprintPoint& point, BeamIndex beam) {
  const auto get_offset = [&](double low, double high, double value) {
    return (2 * value - low - high) / (high - low + 2 * point.beam_margin);
  };
  const BeamGrid::Cell& cell = point.grid->get_cell(beam);
  const double across_offset = get_offset(cell.min_across, cell.max_across, point.across);
  const double along_offset = get_offset(cell.min_along, cell.max_along, point.along);
  return get_roll_off_db(across_offset * across_offset + along_offset * along_offset);
}

/// Returns the SNR that a beam centred on `point` would have.
inline double compute_beam_centre_snr_db(const FootprintPoint& point) {
  const double range_km = std::sqrt(point.radius_km * point.radius_km -
                                    earth_radius_km * (earth_radius_km + 2 * point.height_km));
  return get_satellite_snr_db(point.zenith_snr_db, point.radius_km - earth_radius_km, range_km,
                              point.height_km / range_km, 0);
}

/// Returns the power, relative to the noise, of the other beams on the channel of `beam`.
inline float sum_co_channel_power(const FootprintPoint& point, BeamIndex beam,
                                  double centre_snr_db) {
  const BeamGrid::Cell& cell = point.grid->get_cell(beam);
  float power = 0;
  for (const BeamIndex other : cell.co_channel_beams) {
    const double isolation_db =
        point.grid->get_cell(other).colour == cell.colour ? 0 : cross_polar_isolation_db;
    power += to_power_ratio(centre_snr_db - compute_roll_off_db(point, other) - isolation_db);
  }
  return power;
}

/// See `get_clear_sky_snr_db`.
inline double compute_beam_snr_db(const FootprintPoint& point, BeamIndex beam) {
  const double centre_snr_db = compute_beam_centre_snr_db(point);
  const double snr_db = centre_snr_db - compute_roll_off_db(point, beam);
  if (point.interference_allowance_db == 0) return snr_db;
  return snr_db - point.interference_allowance_db -
         10 * std::numbers::log10e * std::log(1 + sum_co_channel_power(point, beam, centre_snr_db));
}

}  // namespace skylease::topology

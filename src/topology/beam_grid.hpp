// The beam layout in footprint coordinates, shared by exact and interpolated coverage.
#pragma once

#include <algorithm>
#include <array>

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
};

inline FootprintPoint project_point(const SatelliteFrame& frame, const Vec3& point) {
  return {get_mask_clearance(frame, point),
          dot(frame.along_axis, point),
          dot(frame.across_axis, point),
          frame.beam_margin,
          dot(frame.position, point) * (1 / earth_radius_km) - earth_radius_km,
          frame.radius_km,
          frame.interference_allowance_db};
}

/// False at both ends of 64 epochs only if the satellite is below the mask throughout them.
inline bool is_near_footprint(const SatelliteFrame& frame, const Vec3& point) {
  constexpr double max_clearance_overshoot = 1000;
  return get_mask_clearance(frame, point) > -max_clearance_overshoot;
}

inline constexpr int grid_size = 4;
static_assert(grid_size * grid_size == beams_per_satellite);

/// These edges cut the unit disc into 16 cells of area pi / 16.
using GridEdges = std::array<double, grid_size + 1>;
inline constexpr GridEdges column_edges = {-1, -0.40397, 0, 0.40397, 1};
inline constexpr GridEdges inner_row_edges = {-1, -0.48605, 0, 0.48605, 1};
inline constexpr GridEdges outer_row_edges = {-0.91477, -0.34068, 0, 0.34068, 0.91477};

constexpr const GridEdges& get_row_edges(int column) {
  return column == 0 || column == grid_size - 1 ? outer_row_edges : inner_row_edges;
}

constexpr int find_interval(const GridEdges& edges, double value) {
  return int{value >= edges[1]} + int{value >= edges[2]} + int{value >= edges[3]};
}

/// Returns one bit for each interval between `edges` that is within `margin` of `value`.
constexpr unsigned get_interval_mask(const GridEdges& edges, double value, double margin) {
  return (2U << find_interval(edges, value + margin)) -
         (1U << find_interval(edges, value - margin));
}

constexpr BeamMask find_beams(const FootprintPoint& point) {
  if (point.clearance < 0) {
    return 0;
  }
  const unsigned columns = get_interval_mask(column_edges, point.across, point.beam_margin);
  const unsigned inner_rows = get_interval_mask(inner_row_edges, point.along, point.beam_margin);
  const unsigned outer_rows = get_interval_mask(outer_row_edges, point.along, point.beam_margin);
  const auto select_column = [&](int column, unsigned rows) {
    return (columns >> column & 1) * rows << (grid_size * column);
  };
  return select_column(0, outer_rows) | select_column(1, inner_rows) |
         select_column(2, inner_rows) | select_column(3, outer_rows);
}

/// Returns how far `value` can move before `get_interval_mask` changes.
inline double get_edge_distance(const GridEdges& edges, double value, double margin) {
  const auto get_distance = [&](double edge) { return std::abs(std::abs(value - edge) - margin); };
  return std::min(get_distance(edges[1]), std::min(get_distance(edges[2]), get_distance(edges[3])));
}

inline double compute_roll_off_db(const FootprintPoint& point, BeamIndex beam) {
  const auto get_offset = [&](const GridEdges& edges, int index, double value) {
    return (2 * value - edges[index] - edges[index + 1]) /
           (edges[index + 1] - edges[index] + 2 * point.beam_margin);
  };
  const int column = beam / grid_size;
  const double across_offset = get_offset(column_edges, column, point.across);
  const double along_offset = get_offset(get_row_edges(column), beam % grid_size, point.along);
  return get_roll_off_db(across_offset * across_offset + along_offset * along_offset);
}

/// Returns the SNR that a beam centred on `point` would have.
inline double compute_beam_centre_snr_db(const FootprintPoint& point) {
  const double range_km = std::sqrt(point.radius_km * point.radius_km -
                                    earth_radius_km * (earth_radius_km + 2 * point.height_km));
  return get_satellite_snr_db(point.radius_km - earth_radius_km, range_km,
                              point.height_km / range_km, 0);
}

/// Returns the beam two columns and two rows away.
constexpr BeamIndex get_same_colour_beam(BeamIndex beam) { return beam ^ (2 * grid_size + 2); }

/// Returns the power, relative to the noise, of the three other beams on the channel of `beam`.
inline float sum_co_channel_power(const FootprintPoint& point, BeamIndex beam,
                                  double centre_snr_db) {
  // The other row of each pair of rows has the other polarisation.
  const BeamIndex same_colour = get_same_colour_beam(beam);
  const auto get_power = [&](int other, double isolation_db) {
    return to_power_ratio(centre_snr_db - compute_roll_off_db(point, other) - isolation_db);
  };
  return get_power(same_colour, 0) + get_power(beam ^ 1, cross_polar_isolation_db) +
         get_power(same_colour ^ 1, cross_polar_isolation_db);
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

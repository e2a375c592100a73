#include "topology/beams.hpp"

#include "core/work.hpp"
#include "topology/beam_grid.hpp"

namespace skylease {
namespace {

/// A point of a grid cell has been within that cell's beam for this long, on any ground track.
constexpr double beam_margin_s = 3.1;

double get_allowance_db(const Network& network) {
  if (!network.has_interference()) return 0;
  return get_interference_allowance_db(network.get_original_satellite_count(),
                                       get_max_zenith_snr_db(network.payloads) -
                                           default_zenith_snr_db +
                                           get_side_lobe_excess_db(network.terminal_types));
}

}  // namespace

std::optional<SatelliteFrame> compute_satellite_frame(const Network& network,
                                                      AccessNodeId satellite, Time time) {
  if (!network.get_satellite(satellite).lifetime.contains(get_epoch(time))) return std::nullopt;
  return compute_orbit_frame(network, satellite, time);
}

std::optional<SatelliteFrame> compute_orbit_frame(const Network& network, AccessNodeId satellite,
                                                  Time time) {
  charge_work(Work::orbit_frame);
  const auto state =
      propagate_orbit(network.get_satellite(satellite).get_orbit(time), network.start, time);
  if (!state) {
    return std::nullopt;
  }
  const double radius_km = get_length(state->position_km);
  const double sin_mask = std::sin(to_radians(network.elevation_mask_deg));
  const double cos_mask = std::sqrt(1 - sin_mask * sin_mask);
  // The mask, the nadir angle and the footprint angle sum to 90 degrees.
  const double sin_nadir = earth_radius_km * cos_mask / radius_km;
  const double cos_nadir = std::sqrt(1 - sin_nadir * sin_nadir);
  const double sin_footprint = cos_mask * cos_nadir - sin_mask * sin_nadir;
  if (radius_km <= earth_radius_km || sin_footprint <= 0) {
    return std::nullopt;
  }
  const Vec3 up = state->position_km * (1 / radius_km);
  const Vec3 normal = cross(up, state->velocity_km_per_s);
  const double transverse_speed = get_length(normal);
  const Vec3 across_axis = normal * (1 / (transverse_speed * earth_radius_km * sin_footprint));
  const double max_ground_rate = transverse_speed / radius_km + earth_rotation_rad_per_s;
  const Payload& payload = network.get_payload(satellite);
  return SatelliteFrame{
      .position = state->position_km,
      .along_axis = cross(across_axis, up),
      .across_axis = across_axis,
      .radius_km = radius_km,
      .cos_footprint_angle = sin_mask * cos_nadir + cos_mask * sin_nadir,
      .beam_margin = beam_margin_s * max_ground_rate / sin_footprint,
      .interference_allowance_db = get_allowance_db(network),
      .time = time,
      .grid = &get_beam_grid(payload.beam_columns, payload.beam_rows),
      .zenith_snr_db = payload.zenith_snr_db + get_max_receive_gain_db(network.terminal_types),
      .payload_number = network.get_satellite(satellite).payload_number};
}

BeamMask get_covering_beams(const SatelliteFrame& frame, const Vec3& point) {
  return is_above_mask(frame, point) ? topology::find_beams(topology::project_point(frame, point))
                                     : 0;
}

double get_clear_sky_snr_db(const SatelliteFrame& frame, const Vec3& point, BeamIndex beam) {
  return topology::compute_beam_snr_db(topology::project_point(frame, point), beam);
}

BeamSignal find_primary_beam(const SatelliteFrame& frame, const Vec3& point) {
  const topology::FootprintPoint projection = topology::project_point(frame, point);
  const int column = topology::find_interval(frame.grid->get_column_edges(), projection.across);
  const int row = topology::find_interval(frame.grid->get_row_edges(column), projection.along);
  const auto beam = static_cast<BeamIndex>(frame.grid->get_row_count() * column + row);
  return {beam, topology::compute_beam_snr_db(projection, beam)};
}

double get_elevation_deg(const SatelliteFrame& frame, const Vec3& point) {
  const Vec3 path = frame.position - point;
  return to_degrees(std::atan2(dot(path, point), get_length(cross(path, point))));
}

}  // namespace skylease

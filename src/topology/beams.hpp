// The definition of satellite coverage. A beam covers a tile in an epoch if it covers
// `get_tile_centre(tile)` at `get_epoch_start(epoch)`, unless the tile avoids the satellite: see
// topology/avoidance.hpp.
#pragma once

#include <cstdint>
#include <optional>

#include "core/resources.hpp"
#include "core/time.hpp"
#include "topology/beam_layout.hpp"
#include "topology/network.hpp"

namespace skylease {

/// A satellite's position, attitude and footprint at one instant.
struct SatelliteFrame {
  Vec3 position;
  /// Dot products of these axes with a surface position give footprint coordinates, in which the
  /// footprint is the unit disc.
  Vec3 along_axis;
  Vec3 across_axis;
  double radius_km = 0;
  /// The cosine of the Earth-central angle between the nadir and the footprint's edge.
  double cos_footprint_angle = 1;
  /// How far each beam extends beyond its grid cell, in footprint coordinates.
  double beam_margin = 0;
  /// The loss that is budgeted for other satellites; 0 only in a network without interference.
  double interference_allowance_db = 0;
  Time time{};
  const BeamGrid* grid = nullptr;
  /// The payload's, for the terminal type with the highest gain.
  double zenith_snr_db = default_zenith_snr_db;
  std::uint16_t payload_number = 0;  ///< See `Satellite`.
};

/// Returns nothing outside the satellite's lifetime or if propagation fails. It then covers
/// nothing.
std::optional<SatelliteFrame> compute_satellite_frame(const Network& network,
                                                      AccessNodeId satellite, Time time);
/// The same whatever the lifetime, for searches and interpolation.
std::optional<SatelliteFrame> compute_orbit_frame(const Network& network, AccessNodeId satellite,
                                                  Time time);

/// Returns a value that is 0 at the footprint's edge and positive inside it. Here and below,
/// `point` is a position on the Earth's surface, in kilometres.
inline double get_mask_clearance(const SatelliteFrame& frame, const Vec3& point) {
  return dot(frame.position, point) - frame.cos_footprint_angle * frame.radius_km * earth_radius_km;
}

inline bool is_above_mask(const SatelliteFrame& frame, const Vec3& point) {
  return get_mask_clearance(frame, point) >= 0;
}

/// Returns the beams that cover `point`: none below the mask, otherwise at least one.
BeamMask get_covering_beams(const SatelliteFrame& frame, const Vec3& point);

/// Returns the planned SINR of `beam`, which covers `point`, before penalties, shadowing and rain:
/// all beams of the satellite transmit, and other satellites use up their allowance.
double get_clear_sky_snr_db(const SatelliteFrame& frame, const Vec3& point, BeamIndex beam);

struct BeamSignal {
  BeamIndex beam = 0;
  double clear_sky_snr_db = 0;
};

/// Returns the beam whose grid cell contains `point`, which is above the mask.
BeamSignal find_primary_beam(const SatelliteFrame& frame, const Vec3& point);

double get_elevation_deg(const SatelliteFrame& frame, const Vec3& point);

}  // namespace skylease

#include "topology/avoidance.hpp"

#include <bit>
#include <boost/container/small_vector.hpp>
#include <utility>

#include "core/work.hpp"
#include "topology/backhaul.hpp"
#include "topology/beam_grid.hpp"
#include "topology/closest_approach.hpp"

namespace skylease {
namespace {

using namespace topology;

constexpr double geostationary_radius_km = 42'164;
/// Covers the curvature of a track within an interval, and the error of `get_arc_offset`.
constexpr double arc_tolerance_deg = 0.05;
/// A track deviates from the chord between its ends by less than this.
constexpr double track_tolerance_deg = 0.03;

/// A satellite's path across the sky of one point during one interval.
struct SkyTrack {
  Vec3 start;  ///< A direction, like `end`.
  Vec3 end;
  /// An upper bound of its power in any colour, relative to the noise, at the terminal's peak gain.
  double max_power = 0;
  const SatelliteMotion* motion = nullptr;
  /// Memoizes `compute_colour_power`; 0 if unknown.
  mutable std::array<float, colour_count> colour_powers{};
};

using SkyTracks = boost::container::small_vector<SkyTrack, 64>;

/// Returns the tracks that start at most `neighbour_angle_deg` below the mask, by ascending x.
SkyTracks find_tracks(const Network& network, std::span<const SatelliteMotion> motions,
                      const Vec3& point) {
  const double min_sine = std::sin(to_radians(network.elevation_mask_deg - neighbour_angle_deg));
  double zenith_snr_db = default_zenith_snr_db;
  double nadir_power = to_power_ratio(zenith_snr_db);
  SkyTracks tracks;
  for (const SatelliteMotion& motion : motions) {
    const Vec3 start = motion.start->position - point;
    const double height_km = dot(start, point) * (1 / earth_radius_km);
    if (height_km * std::abs(height_km) < min_sine * std::abs(min_sine) * dot(start, start))
      continue;
    const Vec3 end = motion.end->position - point;
    const double start_scale = 1 / get_length(start);
    const double end_scale = 1 / get_length(end);
    const double amplitude =
        (motion.start->radius_km - earth_radius_km) * std::max(start_scale, end_scale);
    if (std::exchange(zenith_snr_db, motion.start->zenith_snr_db) != motion.start->zenith_snr_db)
      nadir_power = to_power_ratio(zenith_snr_db);
    tracks.push_back(
        {start * start_scale, end * end_scale,
         motion.start->grid->get_max_colour_gain() * nadir_power * amplitude * amplitude, &motion});
  }
  charge_work(Work::satellite_test, motions.size());
  charge_work(Work::sky_track, tracks.size());
  std::ranges::sort(tracks, {}, [](const SkyTrack& track) {
    return std::pair(track.start.x, track.motion->satellite);
  });
  return tracks;
}

/// Returns the sine of the angle by which `direction` from `point` is north of the arc.
double get_arc_offset(const Vec3& point, const Vec3& direction) {
  // Near the longitude at which the ray reaches the arc's radius, the arc is its tangent.
  const double projection_km = dot(point, direction);
  const double range_km = std::sqrt(projection_km * projection_km - dot(point, point) +
                                    geostationary_radius_km * geostationary_radius_km) -
                          projection_km;
  const Vec3 hit = point + direction * range_km;
  const Vec3 radial = normalize({hit.x, hit.y, 0});
  return dot(direction,
             normalize(cross(radial * geostationary_radius_km - point, {-radial.y, radial.x, 0})));
}

/// Returns a lower bound of the angle between two satellites during the interval.
double get_min_separation_deg(const SkyTrack& first, const SkyTrack& second) {
  const double chord = get_min_length(second.start - first.start, second.end - first.end);
  return std::max(0.0, to_degrees(chord) - track_tolerance_deg);
}

/// Returns the beams that can cover `point` during the interval.
BeamMask find_interval_beams(const SatelliteMotion& motion, const Vec3& point) {
  return find_beams_between(project_point(*motion.start, point), project_point(*motion.end, point),
                            motion.start->beam_margin);
}

/// Returns the highest power that a satellite, with all beams transmitting, puts into the colour of
/// its `beam` at `point`. It is relative to the noise, at the terminal's peak gain.
float compute_colour_power(const SatelliteMotion& motion, const Vec3& point, BeamIndex beam) {
  charge_work(Work::colour_power);
  const auto get_power = [&](const FootprintPoint& projection) {
    const double centre_snr_db = compute_beam_centre_snr_db(projection);
    return to_power_ratio(centre_snr_db - compute_roll_off_db(projection, beam)) +
           sum_co_channel_power(projection, beam, centre_snr_db);
  };
  const FootprintPoint start = project_point(*motion.start, point);
  const FootprintPoint end = project_point(*motion.end, point);
  float power = std::max(get_power(start), get_power(end));
  // The peak of a narrow beam can pass between the ends. Samples that are a quarter of its width
  // apart miss it by less than 0.1 dB.
  const double min_width = start.grid->get_min_side() + 2 * start.beam_margin;
  const int step_count = 1 + static_cast<int>(4 * std::abs(end.along - start.along) / min_width);
  for (int step = 1; step < step_count; ++step) {
    FootprintPoint sample = start;
    for (const auto member :
         {&FootprintPoint::along, &FootprintPoint::across, &FootprintPoint::height_km})
      sample.*member = std::lerp(start.*member, end.*member, 1.0 * step / step_count);
    power = std::max(power, get_power(sample));
  }
  return power;
}

struct Neighbour {
  /// Returns what it puts into `victim_beam`, which is a beam of `victim_grid`.
  double get_interference(const Vec3& point, const BeamGrid& victim_grid,
                          BeamIndex victim_beam) const {
    const Colour colour = victim_grid.get_cell(victim_beam).colour;
    float& power = track->colour_powers[colour];
    if (power > 0) return gain * power;
    const BeamGrid& grid = *track->motion->start->grid;
    if (const auto beam = &grid == &victim_grid ? victim_beam : grid.find_beam(colour)) {
      power = compute_colour_power(*track->motion, point, *beam);
    } else if (const auto cross_polar_beam = grid.find_beam(colour ^ 1)) {
      power = compute_colour_power(*track->motion, point, *cross_polar_beam) *
              to_power_ratio(-cross_polar_isolation_db);
    }
    return gain * power;
  }

  double gain = 0;
  double max_interference = 0;
  const SkyTrack* track = nullptr;
};

/// `tracks` that start farther than `max_chord` from `victim` are not its neighbours.
float compute_penalty_db(const SkyTrack& victim, const SkyTracks& tracks, double max_chord,
                         const Vec3& point, const ReceiveEnvelope& envelope) {
  boost::container::small_vector<Neighbour, 32> neighbours;
  double max_interference = 0;
  const auto get_x = [](const SkyTrack& track) { return track.start.x; };
  for (auto other = std::ranges::lower_bound(tracks, victim.start.x - max_chord, {}, get_x);
       other != tracks.end() && other->start.x <= victim.start.x + max_chord; ++other) {
    if (dot(other->start, victim.start) < 1 - max_chord * max_chord / 2 || &*other == &victim)
      continue;
    const double separation_deg = get_min_separation_deg(victim, *other);
    if (separation_deg > neighbour_angle_deg) continue;
    const double gain = envelope.get_gain(separation_deg);
    neighbours.push_back({gain, gain * other->max_power, &*other});
    max_interference += neighbours.back().max_interference;
  }
  charge_work(Work::neighbour_track, neighbours.size());
  if (max_interference <= allowed_neighbour_interference) return 0;

  // Only the strongest neighbours are worth the cost of looking at their colours.
  std::ranges::sort(neighbours, std::greater(), &Neighbour::max_interference);
  double worst_interference = allowed_neighbour_interference;
  for (BeamMask beams = find_interval_beams(*victim.motion, point); beams != 0;
       beams &= beams - 1) {
    double interference = 0;
    double max_remainder = max_interference;
    for (const Neighbour& neighbour : neighbours) {
      if (max_remainder <= allowed_neighbour_interference) break;
      interference +=
          neighbour.get_interference(point, *victim.motion->start->grid, std::countr_zero(beams));
      if (interference > max_neighbour_interference) return avoidance_penalty_db;
      max_remainder -= neighbour.max_interference;
    }
    worst_interference = std::max(worst_interference, interference + max_remainder);
  }
  return static_cast<float>(
      10 * std::log10((1 + worst_interference) / (1 + allowed_neighbour_interference)));
}

/// Returns the chord between the initial directions of two satellites above which they are no
/// neighbours, if each direction changes by at most `max_direction_change`.
double get_max_neighbour_chord(double max_direction_change) {
  return to_radians(neighbour_angle_deg + track_tolerance_deg) + 2 * max_direction_change;
}

bool may_cover_point(const SatelliteMotion& motion, const Vec3& point) {
  return is_near_footprint(*motion.start, point) || is_near_footprint(*motion.end, point);
}

float compute_track_penalty_db(const Network& network, const SkyTrack& track,
                               const SkyTracks& tracks, double max_chord, const Vec3& point,
                               const ReceiveEnvelope& envelope) {
  const auto& [satellite, start, end] = *track.motion;
  if (is_bent_pipe(network, satellite) &&
      !sees_any_gateway(network, get_epoch(start->time), start->position, end->position)) {
    return avoidance_penalty_db;
  }
  if (network.gso_avoidance_deg > 0 &&
      is_near_arc(*start, *end, point, network.gso_avoidance_deg)) {
    return avoidance_penalty_db;
  }
  return network.has_interference() ? compute_penalty_db(track, tracks, max_chord, point, envelope)
                                    : 0;
}

bool has_penalties(const Network& network) {
  return network.has_interference() || network.gso_avoidance_deg > 0 || has_bent_pipes(network);
}

std::vector<AccessNodeId> list_satellites(const Network& network) {
  std::vector<AccessNodeId> satellites(network.satellites.size());
  for (std::size_t index = 0; index < satellites.size(); ++index)
    satellites[index] = network.get_satellite_id(index);
  return satellites;
}

}  // namespace

bool is_near_arc(const SatelliteFrame& start, const SatelliteFrame& end, const Vec3& point,
                 double avoidance_deg) {
  const double limit = std::sin(to_radians(avoidance_deg + arc_tolerance_deg));
  const double first = get_arc_offset(point, normalize(start.position - point));
  const double last = get_arc_offset(point, normalize(end.position - point));
  return std::min(first, last) < limit && std::max(first, last) > -limit;
}

Penalties compute_penalties(const Network& network, std::span<const SatelliteMotion> motions,
                            const Vec3& point) {
  Penalties penalties;
  if (!has_penalties(network)) return penalties;
  const SkyTracks tracks = find_tracks(network, motions, point);
  double max_squared_travel = 0;
  for (const SkyTrack& track : tracks) {
    const Vec3 travel = track.end - track.start;
    max_squared_travel = std::max(max_squared_travel, dot(travel, travel));
  }
  const double max_chord = get_max_neighbour_chord(std::sqrt(max_squared_travel));
  const ReceiveEnvelope envelope(network.terminal_types);
  for (const SkyTrack& track : tracks) {
    const SatelliteMotion& motion = *track.motion;
    if (!may_cover_point(motion, point)) continue;
    const float penalty_db =
        compute_track_penalty_db(network, track, tracks, max_chord, point, envelope);
    if (penalty_db > 0) penalties.entries.push_back({motion.satellite, penalty_db});
  }
  std::ranges::sort(penalties.entries, {}, &Penalties::Entry::satellite);
  return penalties;
}

double get_max_direction_change(std::span<const SatelliteMotion> motions) {
  double max_change = 0;
  for (const auto& [satellite, start, end] : motions) {
    const double min_range_km = std::min(start->radius_km, end->radius_km) - earth_radius_km;
    max_change = std::max(max_change, get_length(end->position - start->position) / min_range_km);
  }
  return max_change;
}

float compute_satellite_penalty_db(const Network& network, std::span<const SatelliteMotion> motions,
                                   double max_direction_change, const Vec3& point,
                                   AccessNodeId satellite) {
  if (!has_penalties(network)) return 0;
  const auto victim = std::ranges::lower_bound(motions, satellite, {}, &SatelliteMotion::satellite);
  if (victim == motions.end() || victim->satellite != satellite || !may_cover_point(*victim, point))
    return 0;
  const double max_chord = get_max_neighbour_chord(max_direction_change);
  const double min_cosine = 1 - max_chord * max_chord / 2;
  const Vec3 direction = normalize(victim->start->position - point);
  boost::container::small_vector<SatelliteMotion, 256> nearby_motions;
  for (const SatelliteMotion& motion : motions) {
    const Vec3 path = motion.start->position - point;
    const double along_km = dot(path, direction);
    if (along_km * std::abs(along_km) >= min_cosine * std::abs(min_cosine) * dot(path, path))
      nearby_motions.push_back(motion);
  }
  const SkyTracks tracks =
      find_tracks(network, {nearby_motions.data(), nearby_motions.size()}, point);
  const auto track = std::ranges::find(
      tracks, satellite, [](const SkyTrack& other) { return other.motion->satellite; });
  return track == tracks.end() ? 0
                               : compute_track_penalty_db(network, *track, tracks, max_chord, point,
                                                          ReceiveEnvelope(network.terminal_types));
}

IntervalFrames::IntervalFrames(const Network& network, Epoch epoch,
                               std::span<const AccessNodeId> satellites)
    : network_(&network) {
  const Time start_time = get_epoch_start(get_interval_start(epoch));
  const Time end_time = start_time + avoidance_interval_epochs * epoch_duration;
  frames_.reserve(2 * satellites.size());
  motions_.reserve(satellites.size());
  for (const AccessNodeId satellite : satellites) {
    if (!is_in_service(network, satellite, epoch)) continue;
    const auto start = compute_orbit_frame(network, satellite, start_time);
    const auto end = compute_orbit_frame(network, satellite, end_time);
    if (start && end)
      motions_.push_back({satellite, &frames_.emplace_back(*start), &frames_.emplace_back(*end)});
  }
}

IntervalFrames::IntervalFrames(const Network& network, Epoch epoch)
    : IntervalFrames(network, epoch, list_satellites(network)) {}

}  // namespace skylease

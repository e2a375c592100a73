#include "topology/avoidance_cache.hpp"

#include "radio/antenna.hpp"

namespace skylease::topology {
namespace {

/// Terminals predict up to 256 epochs ahead.
constexpr Epoch retained_epochs = 6 * avoidance_interval_epochs;
/// A degree of elevation is less than a degree at the Earth's centre.
constexpr double candidate_margin_km =
    max_tile_group_radius_km + earth_radius_km * to_radians(neighbour_angle_deg);
/// All penalties of a tile cost as much as one single penalty per this many nearby satellites.
constexpr std::size_t satellites_per_single_penalty = 8;
/// Covers the tolerance of `compute_satellite_penalty_db`, and positions in single precision.
constexpr double neighbour_margin_deg = 0.1;
constexpr std::size_t usual_neighbour_count = 16;

}  // namespace

std::vector<SatelliteMotion> AvoidanceCache::Group::find_nearby_motions(
    const Vec3& point, AccessNodeId satellite) const {
  const auto victim = std::ranges::lower_bound(motions, satellite, {}, &SatelliteMotion::satellite);
  if (victim == motions.end() || victim->satellite != satellite) return {};
  const auto get_path = [&](std::size_t index) {
    return Vec3{positions[index][0], positions[index][1], positions[index][2]} - point;
  };
  const Vec3 direction = normalize(get_path(victim - motions.begin()));
  const double max_chord =
      to_radians(neighbour_angle_deg + neighbour_margin_deg) + 2 * max_direction_change;
  const double min_cosine = 1 - max_chord * max_chord / 2;
  std::vector<SatelliteMotion> nearby_motions;
  nearby_motions.reserve(usual_neighbour_count);
  for (std::size_t index = 0; index < positions.size(); ++index) {
    const Vec3 path = get_path(index);
    const double along_km = dot(path, direction);
    if (along_km * std::abs(along_km) >= min_cosine * std::abs(min_cosine) * dot(path, path))
      nearby_motions.push_back(motions[index]);
  }
  return nearby_motions;
}

AvoidanceCache::Interval::Interval(const Network& network, SatelliteIndex& index, Epoch start_epoch)
    : start(network, index, start_epoch, candidate_margin_km),
      end(network, get_epoch_start(start_epoch + avoidance_interval_epochs)) {}

AvoidanceCache::Interval& AvoidanceCache::get_interval(Epoch epoch) {
  if (std::exchange(revision_, network_.revision) != network_.revision) intervals_.clear();
  const Epoch start_epoch = get_interval_start(epoch);
  const auto [entry, is_new] = intervals_.try_emplace(start_epoch, network_, index_, start_epoch);
  if (is_new) {
    std::erase_if(intervals_, [&](const auto& other) {
      return std::abs(other.first - start_epoch) > retained_epochs;
    });
  }
  return entry->second;
}

const AvoidanceCache::Group& AvoidanceCache::get_group(Interval& interval, TileId tile,
                                                       Epoch epoch) {
  const auto [entry, is_new] = interval.groups.try_emplace(get_tile_group(tile));
  Group& group = entry->second;
  if (!is_new) return group;
  for (const AccessNodeId satellite : interval.start.find_candidates(tile)) {
    const SatelliteFrame* start = interval.start.find_frame(satellite);
    const std::optional<SatelliteFrame>& end = interval.end.get_entry(satellite).frame;
    if (start == nullptr || !end || !is_in_service(network_, satellite, epoch)) continue;
    group.motions.push_back({satellite, start, &*end});
    const Vec3& position = start->position;
    group.positions.push_back({static_cast<float>(position.x), static_cast<float>(position.y),
                               static_cast<float>(position.z)});
  }
  group.max_direction_change = get_max_direction_change(group.motions);
  return group;
}

const Penalties& AvoidanceCache::get_penalties(TileId tile, Epoch epoch) {
  Interval& interval = get_interval(epoch);
  auto& [penalties, is_complete] = interval.penalties_by_tile[tile];
  if (!std::exchange(is_complete, true)) {
    penalties = compute_penalties(network_, get_group(interval, tile, epoch).motions,
                                  get_tile_centre(tile));
  }
  return penalties;
}

float AvoidanceCache::get_penalty_db(TileId tile, AccessNodeId satellite, Epoch epoch) {
  Interval& interval = get_interval(epoch);
  auto& [penalties, is_complete] = interval.penalties_by_tile[tile];
  std::vector<Penalties::Entry>& entries = penalties.entries;
  const auto entry = std::ranges::lower_bound(entries, satellite, {}, &Penalties::Entry::satellite);
  if (entry != entries.end() && entry->satellite == satellite) return entry->penalty_db;
  if (is_complete) return 0;
  const Group& group = get_group(interval, tile, epoch);
  if (entries.size() >= group.motions.size() / satellites_per_single_penalty)
    return get_penalties(tile, epoch).get_penalty_db(satellite);
  const Vec3 centre = get_tile_centre(tile);
  const float penalty_db =
      compute_satellite_penalty_db(network_, group.find_nearby_motions(centre, satellite),
                                   group.max_direction_change, centre, satellite);
  return entries.insert(entry, {satellite, penalty_db})->penalty_db;
}

}  // namespace skylease::topology

#include "topology/satellite_index.hpp"

#include "topology/pass_finder.hpp"

namespace skylease::topology {

// A chord is shorter than its arc, so the test errs toward propagating.
bool SatelliteIndex::Entry::may_reach_point(const Vec3& point, double distance_km,
                                            Time query_time) const {
  if (!footprint) return true;
  const double reach_km = footprint->radius_km + distance_km +
                          max_footprint_speed_km_per_s * std::abs(to_seconds(query_time - time));
  const Vec3 chord = point - footprint->nadir;
  return dot(chord, chord) <= reach_km * reach_km;
}

std::vector<SatelliteFootprint> SatelliteIndex::find_satellites(const Vec3& point,
                                                                double distance_km, Time time) {
  std::vector<SatelliteFootprint> satellites;
  entries_.resize(network_.satellites.size());
  const Epoch epoch = get_epoch(time);
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    const Satellite& satellite = network_.satellites[index];
    Entry& entry = entries_[index];
    const bool has_same_orbit =
        satellite.updates.empty() || &satellite.get_orbit(time) == &satellite.get_orbit(entry.time);
    if (has_same_orbit && !entry.may_reach_point(point, distance_km, time)) continue;

    if (!satellite.lifetime.overlaps_range(epoch - keyframe_interval_epochs,
                                           epoch + keyframe_interval_epochs + 1))
      continue;

    const AccessNodeId id = network_.get_satellite_id(index);
    if (!entry.footprint || entry.time != time) {
      entry = {time, compute_footprint(network_, id, time)};
      ++propagation_count_;
    }
    if (entry.may_reach_point(point, distance_km, time))
      satellites.emplace_back(id, entry.footprint);
  }
  return satellites;
}

}  // namespace skylease::topology

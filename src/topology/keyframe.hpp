#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "topology/frame_cache.hpp"
#include "topology/satellite_index.hpp"

namespace skylease::topology {

/// The satellites near the requested tiles at one instant, by sector and then by tile group.
class Keyframe {
 public:
  Keyframe(const Network& network, SatelliteIndex& index, Epoch epoch, double margin_km)
      : index_(index), margin_km_(margin_km), frames_(network, get_epoch_start(epoch)) {}

  /// Returns null if propagation fails.
  const SatelliteFrame* find_frame(AccessNodeId satellite) {
    const auto& frame = frames_.get_entry(satellite).frame;
    return frame ? &*frame : nullptr;
  }

  /// Returns an ascending superset of the satellites whose footprints are within `margin_km` of the
  /// centre of the group of `tile`.
  std::span<const AccessNodeId> find_candidates(TileId tile) {
    const std::uint32_t group = get_tile_group(tile);
    const auto [entry, inserted] = candidates_by_group_.try_emplace(group);
    if (inserted) {
      const Vec3 centre = get_tile_group_centre(group);
      for (const auto& [satellite, cap] : find_sector_caps(group / groups_per_sector)) {
        if (cap.get_clearance(centre) >= 0) entry->second.push_back(satellite);
      }
    }
    return entry->second;
  }

 private:
  using SatelliteCaps = std::vector<std::pair<AccessNodeId, SearchCap>>;

  const SatelliteCaps& find_sector_caps(std::uint32_t sector) {
    const auto [entry, inserted] = caps_by_sector_.try_emplace(sector);
    if (inserted) {
      for (const auto& [satellite, footprint] : index_.find_satellites(
               get_sector_centre(sector), max_group_offset_km + margin_km_, frames_.get_time())) {
        entry->second.emplace_back(satellite, SearchCap(footprint, margin_km_));
      }
    }
    return entry->second;
  }

  SatelliteIndex& index_;
  double margin_km_;
  FrameCache frames_;
  boost::unordered_flat_map<std::uint32_t, SatelliteCaps> caps_by_sector_;
  boost::unordered_flat_map<std::uint32_t, std::vector<AccessNodeId>> candidates_by_group_;
};

}  // namespace skylease::topology

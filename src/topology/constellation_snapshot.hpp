#pragma once

#include <span>
#include <vector>

#include "topology/frame_cache.hpp"
#include "topology/search_cap.hpp"

namespace skylease {

/// The satellites at one instant. Frames and the spatial index are filled on demand, because most
/// users of the class see a small part of the constellation. `network` must outlive it.
class ConstellationSnapshot {
 public:
  ConstellationSnapshot(const Network& network, Time time);

  /// Ignores the lifetime.
  const std::optional<SatelliteFrame>& get_frame(AccessNodeId satellite) const {
    return frames_.get_entry(satellite).frame;
  }
  /// Returns a value that grows toward the nadir, and is not negative within a tile group's radius
  /// of the footprint. It needs no frame.
  double get_cap_clearance(AccessNodeId satellite, const Vec3& point) const {
    return search_caps_[network_->get_satellite_index(satellite)].get_clearance(point);
  }
  std::size_t get_stored_frame_count() const { return frames_.get_entry_count(); }
  /// Returns the frames of a superset of the satellites that cover `tile`, by ascending satellite.
  std::span<const CachedFrame* const> find_candidates(TileId tile);

 private:
  const Network* network_;
  mutable FrameCache frames_;
  std::vector<SearchCap> search_caps_;  ///< By satellite.
  boost::unordered_flat_map<std::uint32_t, std::vector<const CachedFrame*>> candidates_by_group_;
};

}  // namespace skylease

#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <span>
#include <vector>

#include "topology/beams.hpp"

namespace skylease {

/// The satellites at one instant. Frames and the spatial index are filled on demand, because most
/// users of the class see a small part of the constellation. `network` must outlive it.
class ConstellationSnapshot {
 public:
  /// The index is valid from `time - validity` to `time + validity`.
  ConstellationSnapshot(const Network& network, Time time, Duration validity);

  const std::optional<SatelliteFrame>& get_frame(AccessNodeId satellite) const {
    auto& frame = frames_[to_index(satellite)];
    if (!frame)
      frame = std::make_unique<Frame>(compute_satellite_frame(*network_, satellite, time_));
    return *frame;
  }
  /// Returns a value that grows toward the nadir, and is not negative within a tile group's radius
  /// of the footprint. It needs no frame.
  double get_cap_clearance(AccessNodeId satellite, const Vec3& point) const {
    const SearchCap& cap = search_caps_[to_index(satellite)];
    return dot({cap.nadir_x, cap.nadir_y, cap.nadir_z}, point) - cap.min_dot_product;
  }
  std::size_t get_stored_frame_count() const {
    return frames_.size() - std::ranges::count(frames_, nullptr, &std::unique_ptr<Frame>::get);
  }
  /// Returns an ascending superset of the satellites that cover `tile` while the index is valid.
  std::span<const AccessNodeId> find_candidates(TileId tile);

 private:
  using Frame = std::optional<SatelliteFrame>;

  /// A tile group is a candidate if the dot product of its centre and the nadir reaches the
  /// minimum.
  struct SearchCap {
    float nadir_x = 0;
    float nadir_y = 0;
    float nadir_z = 0;
    float min_dot_product = 0;
  };

  const Network* network_;
  Time time_;
  // Both are indexed by satellite.
  mutable std::vector<std::unique_ptr<Frame>> frames_;
  std::vector<SearchCap> search_caps_;
  boost::unordered_flat_map<std::uint32_t, std::vector<AccessNodeId>> candidates_by_group_;
};

}  // namespace skylease

// Which tiles can be in one beam.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "topology/network.hpp"

namespace skylease::forecast {

class BeamReach {
 public:
  explicit BeamReach(const Network& network);

  void handle_network_change();

  /// An upper bound of the mean over the globe.
  double get_mean_satellites_in_view() const;

  /// Returns the distance within which tiles can share a beam, or a limited feeder or gateway.
  double get_reach_km() const { return reach_km_; }
  /// In the sense of `get_reach_km`.
  bool can_share_beam(const Vec3& first, const Vec3& second) const {
    return dot(first, second) >= min_dot_product_;
  }
  /// Returns true for every tile that is in reach of a tile of `region` or can share a cell with
  /// one, and for some that are a few hundred kilometres farther.
  bool is_near_region(TileId tile, RegionId region);

 private:
  struct RegionIndex {
    std::vector<Vec3> sampled_centres;
    boost::unordered_flat_map<std::uint32_t, bool> is_near_by_group;
  };

  std::vector<Vec3> sample_region(RegionId region) const;

  const Network& network_;
  double footprint_radius_km_ = 0;
  double max_shared_distance_km_ = 0;  ///< The reach, or the diameter of the widest cell.
  double reach_km_ = 0;
  double min_dot_product_ = 0;
  std::vector<RegionIndex> regions_;
};

}  // namespace skylease::forecast

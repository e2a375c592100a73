// Divides the sphere into compact parts of about equal weight.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "topology/network.hpp"

namespace skylease::topology {

struct WeightedPoint {
  Vec3 position;
  double weight = 1;
};

/// A tree of plane cuts, each perpendicular to the principal axis of the points that it divides.
class BisectionTree {
 public:
  /// `part_count` is from 1 to the number of points. Weights are positive.
  BisectionTree(std::vector<WeightedPoint> points, int part_count);

  int find_part(const Vec3& position) const { return find_enclosing_part(position, 0).value(); }
  /// Returns the part of `position`, or nothing if one of its cuts is nearer than `radius_km`.
  std::optional<int> find_enclosing_part(const Vec3& position, double radius_km) const;

 private:
  struct Cut {
    Vec3 axis;
    double offset = 0;
    int lower_part_count = 0;
  };

  void add_cuts(std::span<WeightedPoint> points, int part_count);

  std::vector<Cut> cuts_;  ///< In preorder; a subtree of n parts has n - 1 cuts.
};

/// Assigns every tile to one of `region_count` contiguous regions, balanced by `subscribers`.
/// `region_count` is 1, or at most the number of populated tiles.
std::vector<RegionRun> partition_tiles(std::span<const TileSubscribers> subscribers,
                                       int region_count);

}  // namespace skylease::topology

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

/// The positions whose projection on `axis` is at least `offset_km`.
struct HalfSpace {
  Vec3 axis;
  double offset_km = 0;

  bool contains(const Vec3& position) const { return dot(position, axis) >= offset_km; }
  bool operator==(const HalfSpace&) const = default;
};

/// A tree of plane cuts, each perpendicular to the principal axis of the points that it divides.
class BisectionTree {
 public:
  /// `part_count` is from 1 to the number of points. Weights are positive.
  BisectionTree(std::vector<WeightedPoint> points, int part_count);

  int find_part(const Vec3& position) const { return find_enclosing_part(position, 0).value(); }
  /// Returns the part of `position`, or nothing if one of its cuts is nearer than `radius_km`.
  std::optional<int> find_enclosing_part(const Vec3& position, double radius_km) const;
  HalfSpace get_first_cut() const { return {cuts_.at(0).axis, cuts_.at(0).offset}; }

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

struct Bisection {
  HalfSpace smaller_part;
  double share = 0;  ///< Of the users, in `smaller_part`.
};

/// Cuts distinct tiles into two parts of about equal users. Returns nothing for fewer than 2 tiles.
std::optional<Bisection> bisect_tiles(std::span<const TileSubscribers> tiles);

/// Adds an inactive region without replicas, and gives it the tiles of `parent` in `part`.
RegionId split_region(RegionId parent, const HalfSpace& part, Network& network);

/// Sets the `subscriber_count` and `centre` of all regions from their tiles.
void summarize_regions(Network& network);

}  // namespace skylease::topology

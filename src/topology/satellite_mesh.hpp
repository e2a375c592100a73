// Shortest paths over the inter-satellite links at one instant.
#pragma once

#include <boost/container/small_vector.hpp>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "topology/network.hpp"

namespace skylease::topology {

/// In a larger constellation, a fixed pseudo-random subset of about this size carries transit
/// traffic. That bounds the cost of a search. See journal/scaling.md.
inline constexpr std::size_t max_transit_satellite_count = 1500;

bool is_transit_satellite(std::size_t index, std::size_t satellite_count);

/// Returns the length of the direct link, or infinity below 10 degrees of elevation.
double get_feeder_link_km(const Vec3& site, const Vec3& satellite);

/// Each satellite links to the four nearest transit satellites in line of sight, and links carry
/// both directions.
class SatelliteMesh {
 public:
  /// The lengths of the shortest paths from one origin to all transit satellites.
  using PathLengths = std::vector<double>;

  struct Link {
    double length_km = 0;
    std::uint32_t vertex = 0;

    auto operator<=>(const Link&) const = default;
  };

  SatelliteMesh(const Network& network, Time time);

  PathLengths search_from_satellite(const Vec3& satellite) const;
  PathLengths search_from_site(const Vec3& site) const;
  /// Returns a much smaller mesh, in which no search may run.
  SatelliteMesh copy_without_links() const { return SatelliteMesh(positions_); }

  // These return infinity where there is no path.
  double get_path_to_satellite_km(const PathLengths& lengths_km, const Vec3& satellite) const;
  double get_path_to_site_km(const PathLengths& lengths_km, const Vec3& site) const;

 private:
  explicit SatelliteMesh(std::vector<Vec3> positions) : positions_(std::move(positions)) {}

  PathLengths search_paths(PathLengths lengths_km) const;

  std::vector<Vec3> positions_;  ///< Ascending by x.
  std::vector<boost::container::small_vector<Link, 10>> links_;
};

/// Lets the nodes of one process share the meshes of the latest instants. Thread-safe.
class SatelliteMeshCache {
 public:
  /// `network` is the same in all calls.
  std::shared_ptr<const SatelliteMesh> get_mesh(const Network& network, Time time);

 private:
  std::mutex mutex_;
  std::map<Time, std::shared_ptr<const SatelliteMesh>> meshes_;
};

}  // namespace skylease::topology

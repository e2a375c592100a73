#include "topology/satellite_mesh.hpp"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <limits>
#include <queue>
#include <span>

#include "core/random.hpp"
#include "topology/backhaul.hpp"

namespace skylease::topology {
namespace {

constexpr double infinity = std::numeric_limits<double>::infinity();
constexpr std::size_t links_per_satellite = 4;
constexpr double min_link_radius_km = earth_radius_km + 80;  // Above the atmosphere.

bool has_line_of_sight(const Vec3& from, const Vec3& to) {
  const Vec3 path = to - from;
  const double fraction =
      path == Vec3{} ? 0 : std::clamp(-dot(from, path) / dot(path, path), 0.0, 1.0);
  const Vec3 lowest = from + path * fraction;
  return dot(lowest, lowest) >= min_link_radius_km * min_link_radius_km;
}

using Link = SatelliteMesh::Link;
using NearestLinks = boost::container::static_vector<Link, links_per_satellite + 1>;

NearestLinks find_links_within(std::span<const Vec3> positions, const Vec3& origin,
                               double max_squared_length) {
  const std::ptrdiff_t start =
      std::ranges::lower_bound(positions, origin.x, {}, &Vec3::x) - positions.begin();
  NearestLinks links;
  for (const std::ptrdiff_t step : {1, -1}) {
    for (std::ptrdiff_t index = step > 0 ? start : start - 1;
         index >= 0 && index < std::ssize(positions); index += step) {
      const Vec3 path = positions[index] - origin;
      if (path.x * path.x >= max_squared_length) break;
      if (dot(path, path) >= max_squared_length || !has_line_of_sight(origin, positions[index])) {
        continue;
      }
      if (links.size() == NearestLinks::static_capacity) links.pop_back();
      const Link link{get_length(path), static_cast<std::uint32_t>(index)};
      links.insert(std::ranges::upper_bound(links, link), link);
      if (links.size() == NearestLinks::static_capacity) {
        max_squared_length = links.back().length_km * links.back().length_km;
      }
    }
  }
  return links;
}

/// Returns the links of the satellite at `origin`, shortest first. If it is among `positions`, an
/// additional link of length 0 leads to its own vertex.
NearestLinks find_nearest_links(std::span<const Vec3> positions, const Vec3& origin) {
  // A disc of this radius has about 10 satellites. Without a limit, the search first sorts distant
  // ones, which takes most of its time.
  const double usual_squared_length =
      40 * dot(origin, origin) / static_cast<double>(positions.size() + 1);
  NearestLinks links = find_links_within(positions, origin, usual_squared_length);
  if (links.size() < NearestLinks::static_capacity)
    links = find_links_within(positions, origin, infinity);
  if (links.size() > links_per_satellite && links.front().length_km > 0) links.pop_back();
  return links;
}

}  // namespace

bool is_transit_satellite(std::size_t index, std::size_t satellite_count) {
  return mix_bits(index) % satellite_count < max_transit_satellite_count;
}

double get_feeder_link_km(const Vec3& site, const Vec3& satellite) {
  return is_above_feeder_mask(site, satellite) ? get_length(satellite - site) : infinity;
}

SatelliteMesh::SatelliteMesh(const Network& network, Time time) {
  const std::size_t satellite_count = network.get_satellite_count();
  for (std::size_t index = 0; index < satellite_count; ++index) {
    if (!is_transit_satellite(index, satellite_count)) continue;
    const Satellite& satellite = network.get_satellite(network.get_satellite_id(index));
    if (!satellite.lifetime.contains(get_epoch(time))) continue;
    if (const auto state = propagate_orbit(satellite.get_orbit(time), network.start, time)) {
      positions_.push_back(state->position_km);
    }
  }
  std::ranges::stable_sort(positions_, {}, &Vec3::x);
  links_.resize(positions_.size());
  for (std::uint32_t vertex = 0; vertex < positions_.size(); ++vertex) {
    for (const Link& link : find_nearest_links(positions_, positions_[vertex])) {
      if (link.vertex == vertex) continue;
      links_[vertex].push_back(link);
      links_[link.vertex].push_back({link.length_km, vertex});
    }
  }
}

SatelliteMesh::PathLengths SatelliteMesh::search_from_satellite(const Vec3& satellite) const {
  PathLengths lengths_km(positions_.size(), infinity);
  for (const Link& link : find_nearest_links(positions_, satellite)) {
    lengths_km[link.vertex] = link.length_km;
  }
  return search_paths(std::move(lengths_km));
}

SatelliteMesh::PathLengths SatelliteMesh::search_from_site(const Vec3& site) const {
  PathLengths lengths_km(positions_.size());
  std::ranges::transform(positions_, lengths_km.begin(),
                         [&](const Vec3& position) { return get_feeder_link_km(site, position); });
  return search_paths(std::move(lengths_km));
}

double SatelliteMesh::get_path_to_satellite_km(const PathLengths& lengths_km,
                                               const Vec3& satellite) const {
  double shortest_km = infinity;
  for (const Link& link : find_nearest_links(positions_, satellite)) {
    shortest_km = std::min(shortest_km, lengths_km[link.vertex] + link.length_km);
  }
  return shortest_km;
}

double SatelliteMesh::get_path_to_site_km(const PathLengths& lengths_km, const Vec3& site) const {
  double shortest_km = infinity;
  for (std::size_t vertex = 0; vertex < positions_.size(); ++vertex) {
    shortest_km =
        std::min(shortest_km, lengths_km[vertex] + get_feeder_link_km(site, positions_[vertex]));
  }
  return shortest_km;
}

/// Dijkstra's algorithm from every vertex whose initial length is finite.
SatelliteMesh::PathLengths SatelliteMesh::search_paths(PathLengths lengths_km) const {
  std::priority_queue<Link, std::vector<Link>, std::greater<>> queue;
  for (std::uint32_t vertex = 0; vertex < positions_.size(); ++vertex) {
    if (lengths_km[vertex] < infinity) queue.push({lengths_km[vertex], vertex});
  }
  while (!queue.empty()) {
    const auto [length_km, vertex] = queue.top();
    queue.pop();
    if (length_km > lengths_km[vertex]) continue;
    for (const Link& link : links_[vertex]) {
      if (length_km + link.length_km < lengths_km[link.vertex]) {
        lengths_km[link.vertex] = length_km + link.length_km;
        queue.push({lengths_km[link.vertex], link.vertex});
      }
    }
  }
  return lengths_km;
}

std::shared_ptr<const SatelliteMesh> SatelliteMeshCache::get_mesh(const Network& network,
                                                                  Time time) {
  constexpr std::size_t max_mesh_count = 8;
  std::unique_lock lock(mutex_);
  if (const auto found = meshes_.find(time); found != meshes_.end()) return found->second;
  lock.unlock();
  auto mesh = std::make_shared<const SatelliteMesh>(network, time);
  lock.lock();
  meshes_.try_emplace(time, mesh);
  if (meshes_.size() > max_mesh_count) meshes_.erase(meshes_.begin());
  return mesh;
}

}  // namespace skylease::topology

#include "topology/partition.hpp"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <set>

namespace skylease::topology {
namespace {

double sum_weights(std::span<const WeightedPoint> points) {
  double total = 0;
  for (const WeightedPoint& point : points) {
    total += point.weight;
  }
  return total;
}

/// Returns the direction of greatest variance, by power iteration.
Vec3 find_principal_axis(std::span<const WeightedPoint> points) {
  constexpr int iteration_count = 16;
  Vec3 mean;
  for (const WeightedPoint& point : points) {
    mean = mean + point.position * point.weight;
  }
  mean = mean * (1 / sum_weights(points));
  Vec3 axis = normalize({1, std::numbers::sqrt2, std::numbers::pi});
  for (int iteration = 0; iteration < iteration_count; ++iteration) {
    Vec3 product = axis;  // Keeps the product non-zero for coincident points.
    for (const WeightedPoint& point : points) {
      const Vec3 offset = point.position - mean;
      product = product + offset * (point.weight * dot(offset, axis));
    }
    axis = normalize(product);
  }
  return axis;
}

/// Visits tiles breadth-first from `queue`, and appends each tile that `try_claim(from, to)`
/// accepts.
template <typename Claim>
void flood_tiles(std::vector<TileId>& queue, Claim try_claim) {
  for (std::size_t index = 0; index < queue.size(); ++index) {
    const TileId tile = queue[index];
    for (const TileId neighbour : get_tile_neighbours(tile)) {
      if (try_claim(to_index(tile), to_index(neighbour))) {
        queue.push_back(neighbour);
      }
    }
  }
}

/// Returns an upper bound on the number of connected components of `regions`. A tile group within
/// one region is a single vertex, whose first and last tiles touch the groups on its four sides.
std::size_t bound_component_count(std::span<const RegionId> regions) {
  std::vector<std::uint32_t> first_vertexes = {0};
  for (std::uint32_t first = 0; first < tile_count; first += tiles_per_group) {
    const bool is_uniform = std::ranges::count(regions.subspan(first, tiles_per_group),
                                               regions[first]) == tiles_per_group;
    first_vertexes.push_back(first_vertexes.back() + (is_uniform ? 1 : tiles_per_group));
  }
  const auto get_vertex = [&](std::uint32_t tile) {
    const std::uint32_t group = tile / tiles_per_group;
    return std::min(first_vertexes[group] + tile % tiles_per_group, first_vertexes[group + 1] - 1);
  };
  std::size_t component_count = first_vertexes.back();
  boost::disjoint_sets_with_storage<> components(component_count);
  for (std::uint32_t group = 0; group + 1 < first_vertexes.size(); ++group) {
    const bool is_uniform = first_vertexes[group + 1] == first_vertexes[group] + 1;
    for (std::uint32_t tile = group * tiles_per_group; tile < (group + 1) * tiles_per_group;
         tile += is_uniform ? tiles_per_group - 1 : 1) {
      for (const TileId neighbour : get_tile_neighbours(to_id<TileId>(tile))) {
        const std::uint32_t root = components.find_set(get_vertex(tile));
        const std::uint32_t other_root = components.find_set(get_vertex(to_index(neighbour)));
        if (root == other_root || regions[tile] != regions[to_index(neighbour)]) continue;
        components.link(root, other_root);
        --component_count;
      }
    }
  }
  return component_count;
}

/// Returns the part of each tile's centre.
std::vector<RegionId> assign_tiles(const BisectionTree& tree) {
  std::vector<RegionId> regions;
  regions.reserve(tile_count);
  for (std::uint32_t first = 0; first < tile_count; first += tiles_per_group) {
    const Vec3 centre = get_tile_group_centre(first / tiles_per_group);
    if (const std::optional<int> part =
            tree.find_enclosing_part(centre, max_tile_group_radius_km)) {
      regions.resize(first + tiles_per_group, to_id<RegionId>(*part));
    }
    for (std::size_t tile = regions.size(); tile < first + tiles_per_group; ++tile) {
      regions.push_back(to_id<RegionId>(tree.find_part(get_tile_centre(to_id<TileId>(tile)))));
    }
  }
  return regions;
}

/// Plane cuts of a sphere can leave a part in several components. Keeps the component of each
/// region that has the most subscribers, and gives the others to the adjacent regions.
void merge_exclaves(std::vector<RegionId>& regions, std::span<const TileSubscribers> subscribers,
                    int region_count) {
  std::set<RegionId> populated_regions;
  for (const TileSubscribers& entry : subscribers)
    populated_regions.insert(regions[to_index(entry.tile)]);
  if (bound_component_count(regions) == populated_regions.size()) return;

  struct Component {
    std::vector<TileId> tiles;
    std::uint64_t subscriber_count = 0;
  };
  constexpr int unvisited = -1;
  std::vector<int> component_indexes(tile_count, unvisited);
  std::vector<Component> components;
  for (const auto& [tile, subscriber_count] : subscribers) {
    int& component_index = component_indexes[to_index(tile)];
    if (component_index == unvisited) {
      component_index = static_cast<int>(components.size());
      components.push_back({{tile}});
      flood_tiles(components.back().tiles, [&](std::uint32_t from, std::uint32_t to) {
        if (component_indexes[to] != unvisited || regions[to] != regions[from]) {
          return false;
        }
        component_indexes[to] = component_index;
        return true;
      });
    }
    components[component_index].subscriber_count += subscriber_count;
  }

  std::ranges::stable_sort(components, std::greater{}, &Component::subscriber_count);
  std::vector<bool> has_component(region_count);
  std::vector<bool> is_final(tile_count);
  std::vector<TileId> final_tiles;
  for (const Component& component : components) {
    const std::uint32_t region = to_index(regions[to_index(component.tiles.front())]);
    if (!has_component[region]) {
      has_component[region] = true;
      for (const TileId tile : component.tiles) {
        is_final[to_index(tile)] = true;
        final_tiles.push_back(tile);
      }
    }
  }
  if (final_tiles.size() == tile_count) {
    return;
  }
  flood_tiles(final_tiles, [&](std::uint32_t from, std::uint32_t to) {
    if (is_final[to]) {
      return false;
    }
    is_final[to] = true;
    regions[to] = regions[from];
    return true;
  });
}

std::vector<WeightedPoint> make_weighted_points(std::span<const TileSubscribers> tiles) {
  std::vector<WeightedPoint> points;
  for (const auto& [tile, subscriber_count] : tiles) {
    points.push_back({get_tile_centre(tile), static_cast<double>(subscriber_count)});
  }
  return points;
}

std::vector<RegionRun> encode_runs(std::span<const RegionId> regions) {
  std::vector<RegionRun> runs;
  for (std::uint32_t tile = 0; tile < tile_count; ++tile) {
    if (runs.empty() || runs.back().region != regions[tile]) {
      runs.push_back({to_id<TileId>(tile), regions[tile]});
    }
  }
  return runs;
}

}  // namespace

BisectionTree::BisectionTree(std::vector<WeightedPoint> points, int part_count) {
  add_cuts(points, part_count);
}

void BisectionTree::add_cuts(std::span<WeightedPoint> points, int part_count) {
  if (part_count == 1) {
    return;
  }
  const Vec3 axis = find_principal_axis(points);
  const auto project_point = [&](const WeightedPoint& point) { return dot(point.position, axis); };
  std::ranges::stable_sort(points, {}, project_point);

  const int point_count = static_cast<int>(points.size());
  const double part_weight = sum_weights(points) / part_count;
  const double target_weight = part_weight * std::floor(part_count / 2.0);
  int split = 1;
  double lower_weight = points.front().weight;
  while (split + 1 < point_count && lower_weight + points[split].weight / 2 < target_weight) {
    lower_weight += points[split++].weight;
  }
  // A heavy point can put the split far from its target, so the part counts follow the weights.
  const int lower_part_count =
      std::clamp(static_cast<int>(std::lround(lower_weight / part_weight)),
                 std::max(1, part_count - (point_count - split)), std::min(part_count - 1, split));
  cuts_.push_back({axis, (project_point(points[split - 1]) + project_point(points[split])) / 2,
                   lower_part_count});
  add_cuts(points.first(split), lower_part_count);
  add_cuts(points.subspan(split), part_count - lower_part_count);
}

std::optional<int> BisectionTree::find_enclosing_part(const Vec3& position,
                                                      double radius_km) const {
  int first_part = 0;
  int part_count = static_cast<int>(cuts_.size()) + 1;
  for (int index = 0; part_count > 1;) {
    const Cut& cut = cuts_[index];
    const double projection = dot(position, cut.axis);
    if (std::abs(projection - cut.offset) < radius_km) return std::nullopt;
    if (projection < cut.offset) {
      part_count = cut.lower_part_count;
      ++index;
    } else {
      first_part += cut.lower_part_count;
      part_count -= cut.lower_part_count;
      index += cut.lower_part_count;
    }
  }
  return first_part;
}

std::vector<RegionRun> partition_tiles(std::span<const TileSubscribers> subscribers,
                                       int region_count) {
  if (region_count == 1) {
    return {RegionRun{}};
  }
  const BisectionTree tree(make_weighted_points(subscribers), region_count);
  std::vector<RegionId> regions = assign_tiles(tree);
  merge_exclaves(regions, subscribers, region_count);
  return encode_runs(regions);
}

std::optional<Bisection> bisect_tiles(std::span<const TileSubscribers> tiles) {
  if (tiles.size() < 2) return std::nullopt;
  std::vector<WeightedPoint> points = make_weighted_points(tiles);
  const HalfSpace cut = BisectionTree(points, 2).get_first_cut();
  const double total_weight = sum_weights(points);
  std::erase_if(points, [&](const WeightedPoint& point) { return !cut.contains(point.position); });
  const double share = sum_weights(points) / total_weight;
  return share <= 0.5 ? Bisection{cut, share}
                      : Bisection{{cut.axis * -1, -cut.offset_km}, 1 - share};
}

RegionId split_region(RegionId parent, const HalfSpace& part, Network& network) {
  const auto child = to_id<RegionId>(network.regions.size());
  std::vector<RegionId> regions(tile_count);
  for (std::uint32_t index = 0; index < tile_count; ++index) {
    const auto tile = to_id<TileId>(index);
    regions[index] = network.get_tile_region(tile);
    if (regions[index] == parent && part.contains(get_tile_centre(tile))) regions[index] = child;
  }
  network.region_runs = encode_runs(regions);
  network.regions.push_back({.parent = parent, .first_epoch = Region::inactive});
  summarize_regions(network);
  return child;
}

void summarize_regions(Network& network) {
  for (Region& region : network.regions) {
    region.subscriber_count = 0;
    region.centre = {};
  }
  for (const auto& [tile, subscriber_count] : network.subscribers) {
    Region& region = network.regions[to_index(network.get_tile_region(tile))];
    region.subscriber_count += subscriber_count;
    region.centre = region.centre + get_tile_centre(tile) * subscriber_count;
  }
  for (Region& region : network.regions) {
    region.centre = region.centre == Vec3{} ? network.gateways.front().position
                                            : normalize(region.centre) * earth_radius_km;
  }
}

}  // namespace skylease::topology

#include "topology/tiles.hpp"

#include <healpix_cxx/healpix_base.h>

#include <algorithm>

namespace skylease {
namespace {

constexpr int tile_group_order = 4;
static_assert(tiles_per_group == 1U << (2 * (tile_order - tile_group_order)));
constexpr int sector_order = 2;
static_assert(groups_per_sector == 1U << (2 * (tile_group_order - sector_order)));

template <int Order>
const Healpix_Base& get_grid() {
  static const Healpix_Base grid(Order, NEST);
  return grid;
}

Vec3 to_surface_position(const vec3& direction) {
  return Vec3{direction.x, direction.y, direction.z} * earth_radius_km;
}

}  // namespace

TileId get_tile(const Vec3& position) {
  return to_id<TileId>(get_grid<tile_order>().vec2pix({position.x, position.y, position.z}));
}

Vec3 get_tile_centre(TileId tile) {
  return to_surface_position(get_grid<tile_order>().pix2vec(to_index(tile)));
}

std::vector<TileId> find_tiles_within(const Vec3& position, double radius_km) {
  const pointing centre(vec3(position.x, position.y, position.z));
  const auto pixels =
      get_grid<tile_order>().query_disc(centre, radius_km / earth_radius_km).toVector();
  std::vector<TileId> tiles(pixels.size());
  std::ranges::transform(pixels, tiles.begin(), to_id<TileId>);
  return tiles;
}

std::array<TileId, 8> get_tile_neighbours(TileId tile) {
  fix_arr<int, 8> pixels;
  get_grid<tile_order>().neighbors(to_index(tile), pixels);
  std::array<TileId, 8> neighbours{};
  for (std::size_t index = 0; index < neighbours.size(); ++index) {
    neighbours[index] = pixels[index] < 0 ? tile : to_id<TileId>(pixels[index]);
  }
  return neighbours;
}

Vec3 get_tile_group_centre(std::uint32_t group) {
  return to_surface_position(get_grid<tile_group_order>().pix2vec(group));
}

Vec3 get_sector_centre(std::uint32_t sector) {
  return to_surface_position(get_grid<sector_order>().pix2vec(sector));
}

}  // namespace skylease

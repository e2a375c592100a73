// Earth-fixed equal-area tiles: HEALPix order 7 in the nested scheme, about 51 km wide.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "core/identifiers.hpp"
#include "orbit/geometry.hpp"

namespace skylease {

inline constexpr int tile_order = 7;
inline constexpr std::uint32_t tile_count = 12U << (2 * tile_order);
/// No point of a tile is farther than this from its centre.
inline constexpr double max_tile_radius_km = 53.2;

/// A tile group is a HEALPix pixel of order 4: 64 tiles with consecutive identifiers.
inline constexpr std::uint32_t tiles_per_group = 64;
inline constexpr double max_tile_group_radius_km = 421;

/// A sector is a HEALPix pixel of order 2: 16 tile groups with consecutive identifiers.
inline constexpr std::uint32_t groups_per_sector = 16;
/// No centre of a tile group is farther than this from the centre of its sector.
inline constexpr double max_group_offset_km = 1300;

/// `position` can have any non-zero length.
TileId get_tile(const Vec3& position);
/// Returns the position of the tile's centre on the Earth's surface, in kilometres.
Vec3 get_tile_centre(TileId tile);
/// Returns the tiles whose centres are within `radius_km` of `position`, in ascending order.
std::vector<TileId> find_tiles_within(const Vec3& position, double radius_km);
/// A tile that has only seven neighbours is listed as its own eighth.
std::array<TileId, 8> get_tile_neighbours(TileId tile);

constexpr std::uint32_t get_tile_group(TileId tile) { return to_index(tile) / tiles_per_group; }
Vec3 get_tile_group_centre(std::uint32_t group);
Vec3 get_sector_centre(std::uint32_t sector);

}  // namespace skylease

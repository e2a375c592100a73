// The instants that have ledgers.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "forecast/footprint_table.hpp"
#include "forecast/local_sky.hpp"
#include "forecast/orbit_table.hpp"

namespace skylease::forecast {

/// A scan finds the tightest instants of all tiles within this distance of its centre.
inline constexpr double scanned_area_radius_km = 600;
/// Includes the tiles that share most beams with the edge of that area.
inline constexpr double competitor_radius_km = 2 * scanned_area_radius_km;

inline bool is_within(const Vec3& first, const Vec3& second, double distance_km) {
  const Vec3 offset = second - first;
  return dot(offset, offset) <= distance_km * distance_km;
}

inline bool is_in_area(const Vec3& centre, const Vec3& position) {
  return is_within(centre, position, scanned_area_radius_km);
}

inline bool competes_with_area(const Vec3& centre, const Vec3& position) {
  return is_within(centre, position, competitor_radius_km);
}

inline std::uint32_t get_sector(TileId tile) { return get_tile_group(tile) / groups_per_sector; }

struct Sample {
  Epoch epoch = 0;
  bool is_local = false;
  BeamLedger ledger;
  /// Has the restricted minimums once more, without the others. See restrictions.hpp.
  BeamLedger restricted_ledger{Constraint::minimums};
};

/// One of the equidistant instants of the first orbit. It applies to all tiles.
class RegularSample : public Sample {
 public:
  RegularSample(const Network& network, Epoch epoch, Constraint constraint,
                const FootprintTable& footprint_table);

  /// Finds the satellites near `group`. `orbits` has this instant.
  void add_group(std::uint32_t group, const OrbitTable& orbits);
  /// Adds the bands of the satellites that `add_group` has found to `footprint_table`.
  void add_bands(FootprintTable& footprint_table);
  /// Requires both for the group of `tile`.
  void append_links(TileId tile, const Vec3& centre, std::vector<TileLink>& links) const;
  const Routes& get_routes() const { return routes_; }
  std::size_t get_frame_count() const { return frames_.size(); }

 private:
  /// Returns nothing for a bent pipe that sees no gateway.
  std::optional<std::uint32_t> add_slot(AccessNodeId satellite);
  SatelliteFrame compute_frame(std::size_t slot) const;

  const Network* network_;
  const FootprintTable* footprint_table_;
  /// Only satellites near a group have a slot, which keeps the ledgers of a region small.
  boost::unordered_flat_map<AccessNodeId, std::optional<std::uint32_t>> slots_;
  std::vector<FootprintTable::Frame> frames_;  ///< By slot, like the next.
  std::vector<AccessNodeId> satellites_;
  Routes routes_;
  std::size_t added_band_count_ = 0;  ///< Of `frames_`.
  boost::unordered_flat_map<std::uint32_t, std::vector<std::uint32_t>> slots_by_group_;
};

/// Only local samples know in-line events: one spans a few tiles, so it limits only concentrated
/// loads.
struct LocalSample : Sample {
  const Routes& get_routes() const { return sky.get_routes(); }

  LocalSky sky;
};

/// The tightest instants around `centre`. They apply to the minimums within `radius_km`.
struct LocalArea {
  LocalArea(const Network& network, const FootprintTable& table, const Vec3& area_centre,
            double area_radius_km, std::span<const Epoch> epochs, const Workers& workers);

  bool contains(const Vec3& position) const { return is_within(centre, position, radius_km); }
  /// Fills `links`, the entry of `links_by_tile` for the tile at `position`, unless it is complete.
  /// In-line events and exact SNRs count in the scanned area, and for a tile that `is_heavy`.
  void compute_links(const Vec3& position, bool is_heavy, LinkLists& links) const;

  const FootprintTable* footprint_table;
  Vec3 centre;
  double radius_km = 0;
  std::vector<LocalSample> samples;
  std::map<TileId, LinkLists> links_by_tile;  ///< Parallel to `samples`.
  bool is_changed = false;                    ///< A quota has changed since the last rebuild.
  bool awaits_rebuild = false;
};

}  // namespace skylease::forecast

#include "topology/satellite_index.hpp"

#include <gmock/gmock.h>

#include "support/test_network.hpp"

namespace skylease::topology {
namespace {

constexpr Duration query_interval = 6400ms;
constexpr int queries_per_orbit = 1000;

TEST(SatelliteIndex, RarelyPropagatesDistantSatellites) {
  const Network network = make_test_network(
      {.shell = {.satellite_count = 300, .plane_count = 10, .inclination_deg = 15}});
  SatelliteIndex index(network);
  for (int query = 0; query < queries_per_orbit; ++query) {
    ASSERT_THAT(index.find_satellites(to_position({70, 20}), 1800, query * query_interval),
                testing::IsEmpty());
  }
  EXPECT_LT(index.get_propagation_count(), network.satellites.size() * queries_per_orbit / 25);
}

TEST(SatelliteIndex, FindsADistantSatelliteAsSoonAsAnUpdateMovesIt) {
  Network network{.satellites = {{"moved", CircularOrbit{1000, 0, 180}}}};
  SatelliteIndex index(network);
  const auto count_satellites = [&](Time time) {
    return index.find_satellites(to_position({0, 0}), 0, time).size();
  };
  EXPECT_EQ(count_satellites(0s), 0U);
  network.satellites.front().updates.push_back({get_epoch(20s), CircularOrbit{1000}});
  EXPECT_EQ(count_satellites(19s), 0U);
  EXPECT_EQ(count_satellites(20s), 1U);
  EXPECT_EQ(count_satellites(19s), 0U);
}

TEST(SatelliteIndex, SectorsContainTheCentresOfTheirTileGroups) {
  for (std::uint32_t group = 0; group < tile_count / tiles_per_group; ++group) {
    ASSERT_LT(get_surface_distance_km(get_tile_group_centre(group),
                                      get_sector_centre(group / groups_per_sector)),
              max_group_offset_km);
  }
}

}  // namespace
}  // namespace skylease::topology

#include "forecast/window.hpp"

#include <gtest/gtest.h>

#include "support/test_network.hpp"

namespace skylease::forecast {
namespace {

/// About 200 satellites are in view of the only town.
class DenseSkyTest : public testing::Test {
 protected:
  const Network network = make_test_network(
      {.shell = {.satellite_count = 12'000, .plane_count = 120, .phasing = 1}, .cell_count = 0});
};

TEST_F(DenseSkyTest, PassSearchFindsAllSatellitesInViewFromFewFrames) {
  ForecastWindow window(network);
  while (window.get_samples().size() < regular_sample_count) window.advance_to(0);
  const Vec3 centre = to_position({45, 10});
  const auto passes = window.find_passes(centre, 0).passes.get_passes();
  for (const Sample& sample : window.get_samples()) {
    const ConstellationSnapshot& snapshot = sample.constellation.value();
    EXPECT_LT(snapshot.get_stored_frame_count(), network.satellites.size() / 8);
    for (std::size_t index = 0; index < network.satellites.size(); ++index) {
      const auto satellite = to_id<AccessNodeId>(index);
      if (get_elevation_deg(snapshot.get_frame(satellite).value(), centre) < 30) continue;
      ASSERT_NE(std::ranges::find(passes, satellite, &Pass::satellite), passes.end());
    }
  }
}

TEST_F(DenseSkyTest, LedgerIndexesCountOnlyNearbySatellites) {
  ForecastWindow window(network);
  window.advance_to(0);
  const TileId tile = network.subscribers.front().tile;
  std::vector<TileLink> links;
  window.get_samples().front().append_links(tile, get_tile_centre(tile), links);
  ASSERT_GT(links.size(), 100U);
  EXPECT_LT(std::ranges::max(links, {}, &TileLink::beam_index).beam_index,
            2 * links.size() * beams_per_satellite);
}

}  // namespace
}  // namespace skylease::forecast

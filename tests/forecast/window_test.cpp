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

TEST_F(DenseSkyTest, PassSearchFindsAllSatellitesInViewWithoutStoredFrames) {
  ForecastWindow window(network);
  while (window.get_samples().size() < regular_sample_count) window.advance_to(0);
  const Vec3 centre = to_position({45, 10});
  const auto passes = window.find_passes(centre, 0).passes.get_passes();
  for (const RegularSample& sample : window.get_samples()) {
    EXPECT_EQ(sample.get_frame_count(), 0);
    for (std::size_t index = 0; index < network.satellites.size(); ++index) {
      const auto satellite = to_id<AccessNodeId>(index);
      const auto frame = compute_orbit_frame(network, satellite, get_epoch_start(sample.epoch));
      if (get_elevation_deg(frame.value(), centre) < 30) continue;
      ASSERT_NE(std::ranges::find(passes, satellite, &Pass::satellite), passes.end());
    }
  }
}

TEST_F(DenseSkyTest, LedgerIndexesCountOnlyNearbySatellites) {
  ForecastWindow window(network);
  while (window.get_samples().empty()) window.advance_to(0);
  const TileId tile = network.subscribers.front().tile;
  window.add_tiles({&tile, 1});
  std::vector<TileLink> links;
  window.get_samples().front().append_links(tile, get_tile_centre(tile), links);
  ASSERT_GT(links.size(), 100U);
  EXPECT_LT(std::ranges::max(links, {}, [](TileLink link) { return link.beam_index; }).beam_index,
            2 * links.size() * default_beam_count);
}

}  // namespace
}  // namespace skylease::forecast

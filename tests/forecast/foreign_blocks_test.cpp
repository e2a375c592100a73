#include "forecast/foreign_blocks.hpp"

#include <gmock/gmock.h>

namespace skylease::forecast {
namespace {

using testing::ElementsAre;

TEST(ForeignBlocks, MergesLightTilesAndMovesAHeavyTileToItsOwnAccount) {
  ForeignBlocks blocks;
  const TileId first{17};
  const TileId second{18};
  blocks.merge_load({first, 10, 20});
  EXPECT_THAT(blocks.merge_load({second, 1, 2}), ElementsAre(TileLoad{first, 11, 22}));
  EXPECT_THAT(blocks.merge_load({TileId{32}, 1, 2}), ElementsAre(TileLoad{TileId{32}, 1, 2}));
  EXPECT_THAT(blocks.merge_load({second, 900'000, 2}),
              ElementsAre(TileLoad{first, 10, 20}, TileLoad{second, 900'000, 2}));
  EXPECT_THAT(blocks.merge_load({second, 5, 0}),
              ElementsAre(TileLoad{second, 0, 0}, TileLoad{first, 15, 20}));
}

}  // namespace
}  // namespace skylease::forecast

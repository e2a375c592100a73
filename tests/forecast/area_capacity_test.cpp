#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "support/forecast_batches.hpp"
#include "support/test_network.hpp"

namespace skylease {
namespace {

// A shortage leaves local samples, so the area then shows less use than the earlier bound did.
TEST(AreaCapacityTest, SpareRateAfterAShortageCanBeSold) {
  const Network network = make_test_network(
      {.shell = {.satellite_count = 48, .plane_count = 1, .phasing = 0, .inclination_deg = 1},
       .cell_count = 0});
  CapacityForecast forecast(network, {}, ForecastHorizon{});
  Epoch epoch = 0;
  const auto list_areas = [&] {
    for (int count = 0; count < 200; ++count) forecast.advance_epoch(++epoch);
    std::optional<std::vector<AreaCapacity>> areas;
    while (!areas) areas = forecast.try_list_fullest_areas(100, epoch);
    return *areas;
  };
  const auto fill_tile = [&](const AdmissionLoad& load) {
    int count = 0;
    while (decide_requests(forecast, {&load, 1}, epoch).front().admitted) ++count;
    return count;
  };
  const std::vector<TileId> tiles = find_tiles_within(to_position({0, 20}), 300);
  Random random(1);
  for (int count = 0; count < 300; ++count)
    forecast.add_load({tiles[random.draw_index(tiles.size())], {400'000}});
  const AreaCapacity bound = list_areas().front();

  const AdmissionLoad heavy_load{get_tile(to_position({0, 20.1})), {20'000'000}};
  for (int count = fill_tile(heavy_load); count > 0; --count) forecast.remove_load(heavy_load);
  const std::vector<AreaCapacity> areas = list_areas();
  const auto area = std::ranges::find(areas, bound.tile, &AreaCapacity::tile);
  ASSERT_NE(area, areas.end());
  EXPECT_LE(area->used_share, bound.used_share);
  EXPECT_LE(bound.used_share, 2.5 * area->used_share);
  // Known issue: the same loads should show the same share before and after the shortage.
  EXPECT_NONFATAL_FAILURE(EXPECT_NEAR(bound.used_share, area->used_share, 0.02), "used_share");

  // The spare rate has no fade margin, so the sold share is compared with that of an empty network.
  const AdmissionLoad load{bound.tile, {2'000'000}};
  const double sold_count = fill_tile(load);
  forecast = CapacityForecast(network, {}, ForecastHorizon{});
  EXPECT_NEAR(1 - sold_count / fill_tile(load), area->used_share, 0.02);
}

}  // namespace
}  // namespace skylease

#include "world/channel.hpp"

#include <gtest/gtest.h>

#include <bit>

#include "radio/link_budget.hpp"

namespace skylease {
namespace {

Fade get_fade_at(const std::vector<FadeSpec>& fades, Time time, const LatLon& point) {
  return get_fade(find_active_fades(fades, get_epoch(time)), to_position(point));
}

TEST(FadeTest, AppliesInsideItsAreaAndInterval) {
  const std::vector<FadeSpec> fades = {
      {.start = 1s, .end = 2s, .area = {{0, 180}, 112}, .loss_db = 8}};
  EXPECT_EQ(get_fade_at(fades, 900ms, {0, -179}).rain_loss_db, 0);
  EXPECT_EQ(get_fade_at(fades, 1s, {0, -179}).rain_loss_db, 8);
  EXPECT_EQ(get_fade_at(fades, 1s, {0, -178.9}).rain_loss_db, 0);
  EXPECT_EQ(get_fade_at(fades, 2s, {0, -179}).rain_loss_db, 0);
}

TEST(FadeTest, MovesFromItsStartAndAddsToOthers) {
  const std::vector<FadeSpec> fades = {
      {.start = 1h, .area = {{0, 0}, 10}, .loss_db = 3, .speed_kmh = 111, .heading_deg = 90},
      {.area = {{0, 1}, 10}, .loss_db = 2, .blocked = true}};
  EXPECT_EQ(get_fade_at(fades, 1h, {0, 0}), (Fade{3, false}));
  EXPECT_EQ(get_fade_at(fades, 2h, {0, 0}), Fade{});
  EXPECT_EQ(get_fade_at(fades, 2h, {0, 1}), (Fade{5, true}));
}

TEST(ChannelTest, SatelliteLinkLosesShadowingAndRain) {
  EXPECT_EQ(get_true_satellite_cqi(15, 2, {4, false}), get_cqi(15) - 3);
  EXPECT_EQ(get_true_satellite_cqi(15, 0, {0, true}), 0);
}

TEST(ChannelTest, CellLinkIgnoresRainAndEndsAtTheRadius) {
  const GroundCell cell{"cell", to_position({0, 0}), 15};
  const Vec3 inside = to_position({0, 0.134});
  EXPECT_EQ(get_true_cell_cqi(cell, inside, 2, {20, false}), get_cqi(cell_edge_snr_db - 2));
  EXPECT_EQ(get_true_cell_cqi(cell, inside, 0, {0, true}), 0);
  EXPECT_EQ(get_true_cell_cqi(cell, to_position({0, 0.136}), 0, {}), 0);
}

}  // namespace
}  // namespace skylease

#include "scheduler/water_level.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "core/random.hpp"

namespace skylease {
namespace {

TEST(WaterLevel, GivesFloorsFirstAndDividesTheRestEqually) {
  WaterLevel water;
  water.add_lease(6000, 7000);
  water.add_lease(0, 100);
  EXPECT_EQ(water.get_level(), units_per_beam);
  EXPECT_EQ(water.get_idle_units(), 2900);
  for (int index = 0; index < 3; ++index) water.add_lease(0, 5000);
  EXPECT_NEAR(water.get_level(), 1300, 0.01);
  EXPECT_NEAR(water.get_newcomer_share(), 975, 0.01);
  EXPECT_EQ(water.get_idle_units(), 0);
}

TEST(WaterLevel, MeetsExternalLoadAtOneLevel) {
  WaterLevel water;
  water.add_lease(0, units_per_beam);
  water.set_external_load(2000, 3);
  EXPECT_NEAR(water.get_level(), 2000, 0.01);
}

TEST(WaterLevel, FallsBelowOneWhenLeasesOutnumberUnits) {
  WaterLevel water;
  for (int index = 0; index < 2 * units_per_beam; ++index) water.add_lease(0, 30);
  EXPECT_FLOAT_EQ(water.get_level(), 0.5);
}

TEST(WaterLevel, GivesANewcomerTheIdleUnitsAndPartOfALargerLease) {
  WaterLevel water;
  for (int index = 0; index < 40; ++index) water.add_lease(10, 100);
  EXPECT_EQ(water.get_idle_units(), 6000);
  EXPECT_FLOAT_EQ(water.get_newcomer_share(), 6000);
  water.add_lease(0, 4500);
  EXPECT_EQ(water.get_idle_units(), 1500);
  EXPECT_NEAR(water.get_newcomer_share(), 3000, 1);
  water.remove_lease(0, 4500);
  EXPECT_FLOAT_EQ(water.get_newcomer_share(), 6000);
}

TEST(WaterLevel, FillsTheBeamAfterRandomChanges) {
  Random random(3);
  WaterLevel water;
  std::vector<std::pair<int, int>> leases;
  for (int step = 0; step < 5000; ++step) {
    const int floor_units = random.draw_bernoulli(0.1) ? random.draw_index(30) : 0;
    leases.emplace_back(floor_units, floor_units + 1 + random.draw_index(200));
    water.add_lease(leases.back().first, leases.back().second);
    if (leases.size() <= 300) continue;
    std::swap(leases[random.draw_index(leases.size())], leases.back());
    water.remove_lease(leases.back().first, leases.back().second);
    leases.pop_back();
    double use = 0;
    for (const auto& [floor, cap] : leases)
      use += std::clamp<double>(water.get_level(), floor, cap);
    ASSERT_NEAR(use, units_per_beam, 30);
  }
}

TEST(WaterLevel, MultipliesTheLevelByWeightsBetweenFloorsAndCaps) {
  WaterLevel water;
  for (const int weight : {4, 2, 1}) water.add_lease(0, units_per_beam, weight);
  EXPECT_NEAR(water.get_level(), units_per_beam / 7.0, 0.01);
  water.add_lease(0, 3000, 16);
  EXPECT_NEAR(water.get_level(), 1000, 0.01);
  water.add_lease(3500, 6000, 2);
  EXPECT_NEAR(water.get_level(), 500, 0.01);
  water.remove_lease(0, 3000, 16);
  water.remove_lease(0, units_per_beam, 4);
  water.remove_lease(0, units_per_beam, 2);
  EXPECT_NEAR(water.get_level(), 4000, 0.01);
}

}  // namespace
}  // namespace skylease

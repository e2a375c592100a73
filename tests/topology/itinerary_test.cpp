#include "topology/itinerary.hpp"

#include <gmock/gmock.h>

#include "core/random.hpp"

namespace skylease {
namespace {

/// Follows the equator across the date line at 1 degree per 1,000 epochs, and then stays.
Itinerary make_voyage(double radius_km, Epoch delay_epochs) {
  const std::array<Waypoint, 3> waypoints = {{{10'000, to_position({0, 170})},
                                              {30'000, to_position({0, -170})},
                                              {40'000, to_position({0, -170})}}};
  return {waypoints, radius_km, delay_epochs};
}

TEST(Itinerary, MovesAtConstantSpeedAndRestsOutsideItsWaypoints) {
  const Itinerary voyage = make_voyage(0, 0);
  for (const auto& [epoch, lon_deg] :
       std::map<Epoch, double>{{0, 170}, {13'500, 173.5}, {25'000, -175}, {90'000, -170}}) {
    EXPECT_LT(get_length(voyage.get_position(epoch) - to_position({0, lon_deg})), 0.1) << epoch;
  }
}

TEST(Itinerary, ContainsWhatItsRadiusAndDelayPermit) {
  const Itinerary voyage = make_voyage(20, 1000);
  EXPECT_TRUE(voyage.contains(to_position({0.17, 174}), 15'000));
  EXPECT_FALSE(voyage.contains(to_position({0.19, 174}), 15'000));
  EXPECT_TRUE(voyage.contains(to_position({0, 176.15}), 15'000));
  EXPECT_FALSE(voyage.contains(to_position({0, 173.8}), 15'000));
  EXPECT_TRUE(voyage.contains(to_position({0, 170}), 9000));
  EXPECT_FALSE(voyage.contains(to_position({0, 170}), 8999));
  EXPECT_FALSE(voyage.contains(to_position({0, -170}), 41'000));
}

TEST(Itinerary, VisitsAndRangesHaveThePositionsThatItContains) {
  const Itinerary voyage = make_voyage(30, 700);
  const auto visits = voyage.list_visits(0);
  Random random(1);
  int contained_count = 0;
  for (int index = 0; index < 5000; ++index) {
    const auto epoch = static_cast<Epoch>(random.draw_uniform(9000, 41'000));
    const Vec3 position = to_position(
        {random.draw_uniform(-0.3, 0.3),
         to_lat_lon(voyage.get_position(epoch)).lon_deg + random.draw_uniform(-1.2, 1.2)});
    if (!make_voyage(25, 700).contains(position, epoch)) continue;
    ++contained_count;
    const auto has_epoch =
        testing::Contains(testing::Truly([&](EpochRange range) { return range.contains(epoch); }));
    ASSERT_THAT(visits.at(get_tile(position)), has_epoch);
    std::vector<EpochRange> ranges;
    voyage.append_ranges_near(position, 0, ranges);
    ASSERT_THAT(ranges, has_epoch);
  }
  EXPECT_GT(contained_count, 1000);
  EXPECT_LT(visits.size(), 150);
}

}  // namespace
}  // namespace skylease

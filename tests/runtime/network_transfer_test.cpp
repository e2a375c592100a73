#include "runtime/service/network_transfer.hpp"

#include <gtest/gtest.h>

#include "scenario/network_update.hpp"

namespace skylease::runtime {
namespace {

/// Returns the result of an `apply` at `now`, for an epoch 61 minutes after the previous update.
Scenario make_updated_scenario(Time now, double altitude_km) {
  Scenario scenario;
  Satellite& satellite = scenario.satellites.emplace_back(
      Satellite{.name = "one",
                .orbit = CircularOrbit{.altitude_km = 500},
                .updates = {{get_epoch(10min), CircularOrbit{.altitude_km = 510}},
                            {get_epoch(71min), CircularOrbit{.altitude_km = altitude_km}}}});
  discard_superseded_orbits(satellite, now);
  return scenario;
}

TEST(NetworkTransferTest, ComparableDigestIgnoresTheTimeOfAnApply) {
  const Scenario early = make_updated_scenario(69min, 520);
  const Scenario late = make_updated_scenario(70min + 30s, 520);
  ASSERT_NE(serialize_applied_parts(early), serialize_applied_parts(late));
  EXPECT_EQ(compute_comparable_digest(early, 90min), compute_comparable_digest(late, 90min));
  EXPECT_NE(compute_comparable_digest(early, 90min),
            compute_comparable_digest(make_updated_scenario(69min, 530), 90min));
}

TEST(NetworkTransferTest, DistantUpdateHidesNoDifferenceOfPresentOrbits) {
  const auto compute_for_altitude = [](double altitude_km) {
    Scenario scenario = make_updated_scenario(0min, 520);
    scenario.satellites[0].orbit = CircularOrbit{.altitude_km = altitude_km};
    return compute_comparable_digest(scenario, 5min);
  };
  EXPECT_NE(compute_for_altitude(500), compute_for_altitude(501));
}

}  // namespace
}  // namespace skylease::runtime

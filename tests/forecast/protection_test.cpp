#include "forecast/protection.hpp"

#include <gtest/gtest.h>

#include "support/test_network.hpp"

namespace skylease::forecast {
namespace {

TEST(Protection, LargeConstellationAgreesWithAdmissionControlUpToTheEdgeOfItsCoverage) {
  const Network network = make_test_network(
      {.shell = {.satellite_count = 6000, .plane_count = 60, .phasing = 1}, .cell_count = 0});
  const Tunables tunables;
  const ForecastHorizon horizon{3h};
  CapacityForecast forecast(network, tunables, horizon);
  ProtectionCache cache(network, horizon);
  std::set<bool> results;
  for (int lat_deg = 0; lat_deg < 75; lat_deg += lat_deg < 50 ? 10 : 1) {
    const LatLon position{1.0 * lat_deg, 20};
    const AdmissionLoad load{.tile = get_tile(to_position(position)),
                             .terms = {.min_rate_bps = 1000, .require_protection = true}};
    const bool is_admitted = forecast.evaluate_request(load, 0).admitted;
    EXPECT_EQ(cache.is_protected(position, 0), is_admitted) << lat_deg;
    results.insert(is_admitted);
  }
  EXPECT_EQ(results.size(), 2);
}

}  // namespace
}  // namespace skylease::forecast

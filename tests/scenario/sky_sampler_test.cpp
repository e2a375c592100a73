#include "scenario/sky_sampler.hpp"

#include <gtest/gtest.h>

#include <set>

#include "scenario/scenario.hpp"
#include "topology/backhaul.hpp"

namespace skylease {
namespace {

/// Compares the sampler with the penalties of all satellites, in tiles all over the Earth.
void expect_exact_samples(const std::string& constellation) {
  const Scenario scenario = parse_scenario(constellation + R"(
gateways = [{ zone = "a", lat_deg = 0, lon_deg = 0 }, { zone = "a", lat_deg = 9, lon_deg = 9 },
            { zone = "b", lat_deg = 20, lon_deg = 20 }]
populations = [{ count = 1, area = { lat_deg = 0, lon_deg = 10, radius_km = 30 } }]
)");
  const Network network = make_network(scenario, make_world(scenario));
  constexpr Epoch epoch = 6000;
  const IntervalFrames frames(network, epoch);
  SkySampler sampler(network, epoch);
  for (std::uint32_t index = 0; index < tile_count; index += 29) {
    const auto tile = to_id<TileId>(index);
    const Vec3 centre = get_tile_centre(tile);
    const Penalties penalties = frames.compute_penalties(centre);
    std::ptrdiff_t expected_count = 0;
    std::set<GatewayId> gateways;
    std::set<ZoneId> zones;
    for (const SatelliteMotion& motion : frames.get_motions()) {
      if (!is_above_mask(*motion.start, centre) || penalties.is_avoided(motion.satellite)) continue;
      ++expected_count;
      for (const GatewayId gateway : list_reachable_gateways(network, motion.satellite, epoch)) {
        gateways.insert(gateway);
        zones.insert(network.get_gateway(gateway).zone);
      }
    }
    SCOPED_TRACE(index);
    ASSERT_EQ(sampler.count_satellites(tile), expected_count);
    const SkySample sample = sampler.sample_tile(tile);
    ASSERT_EQ(sample.satellite_count, std::min<std::ptrdiff_t>(expected_count, 2));
    ASSERT_EQ(sample.only_gateway,
              gateways.size() == 1 ? std::optional(*gateways.begin()) : std::nullopt);
    ASSERT_EQ(sample.only_zone, gateways.size() > 1 && zones.size() == 1
                                    ? std::optional(*zones.begin())
                                    : std::nullopt);
  }
}

TEST(SkySampler, IsExactWithAvoidance) {
  expect_exact_samples(R"(
radio.gso_avoidance_deg = 10
shells = [{ satellites = 1200, planes = 40, phasing = 1 }])");
}

TEST(SkySampler, IsExactWithBentPipesAndALowMask) {
  expect_exact_samples(R"(
radio.elevation_mask_deg = 10
payloads = [{ name = "pipe", inter_satellite_links = false }]
shells = [{ payload = "pipe", satellites = 400, planes = 20, phasing = 1 },
          { satellites = 6, planes = 2, altitude_km = 5000 }])");
}

}  // namespace
}  // namespace skylease

#include "radio/uplink.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <utility>
#include <vector>

#include "core/random.hpp"

namespace skylease {
namespace {

UplinkChannel make_channel(Cqi downlink_cqi, double loss_db = 0) {
  return {{.snr_offset_db = 0.2}, downlink_cqi, loss_db};
}

std::uint64_t compute_rate_bps(const UplinkChannel& channel, const std::vector<UnitRange>& units) {
  std::vector<UplinkRange> ranges;
  ranges.reserve(units.size());
  for (const UnitRange range : units) ranges.push_back({channel, channel.downlink_cqi, range});
  return compute_uplink_rate_bps(ranges);
}

TEST(UplinkTest, FewBlocksHaveTheDownlinkModulationInHalfOfItsBandwidth) {
  EXPECT_EQ(compute_rate_bps(make_channel(11), {{0, 1000}}), 500 * get_unit_rate_bps(11));
}

TEST(UplinkTest, FixedPowerLowersTheModulationOfManyBlocks) {
  // 14 + 0.2 - 8 = 6.2 dB over the whole carrier, just above the threshold of CQI 7.
  EXPECT_NEAR(compute_rate_bps(make_channel(11), {{0, units_per_beam}}),
              1.025 * units_per_beam * get_unit_rate_bps(7) / 2, 1e6);
}

TEST(UplinkTest, RangesInTheSameSlotsShareThePower) {
  const UplinkChannel channel = make_channel(11, 12);
  const std::uint64_t apart_bps = compute_rate_bps(channel, {{0, 10}, {110, 10}, {220, 10}});
  EXPECT_EQ(apart_bps, 15 * get_unit_rate_bps(11));
  EXPECT_LT(compute_rate_bps(channel, {{0, 10}, {100, 10}, {200, 10}}), 0.75 * apart_bps);
}

TEST(UplinkTest, RangeCarriesNoMoreThanOnTheDownlink) {
  const UplinkRange range{make_channel(13), /*granted_cqi=*/2, {0, 50}};
  EXPECT_EQ(compute_uplink_rate_bps({&range, 1}), 50 * get_unit_rate_bps(2));
}

TEST(UplinkTest, FloorGrowsWithTheLossUntilNoModulationHasThePower) {
  const PairedMinimum minimum{.rate_bps = 8'000'000, .uplink_bps = 4'000'000};
  EXPECT_EQ(get_floor_cqi(make_channel(11), minimum), 11);
  EXPECT_EQ(get_floor_cqi(make_channel(11, 12), minimum), 5);
  EXPECT_EQ(get_floor_cqi(make_channel(11, 22), minimum), 0);
  EXPECT_EQ(get_floor_cqi(make_channel(11, 22), {8'000'000, 0}), 11);
}

UplinkChannel draw_channel(Random& random) {
  return {{Bandwidth::from_mhz(random.draw_uniform(20, 400)), random.draw_uniform(0.8, 6)},
          static_cast<Cqi>(1 + random.draw_index(max_cqi)),
          random.draw_uniform(0, 30)};
}

PairedMinimum draw_minimum(Random& random) {
  const auto uplink_bps = static_cast<std::uint32_t>(1000 * std::pow(3e4, random.draw_uniform()));
  return {static_cast<std::uint32_t>(uplink_bps * random.draw_uniform(1, 10)), uplink_bps};
}

TEST(UplinkTest, FloorCqiNeverFallsAsTheChannelImproves) {
  Random random(2);
  for (int index = 0; index < 2000; ++index) {
    UplinkChannel channel = draw_channel(random);
    const PairedMinimum minimum = draw_minimum(random);
    Cqi previous_cqi = 0;
    for (channel.downlink_cqi = 0; channel.downlink_cqi <= max_cqi; ++channel.downlink_cqi) {
      const Cqi cqi = get_floor_cqi(channel, minimum);
      ASSERT_GE(cqi, std::exchange(previous_cqi, cqi));
      ASSERT_LE(cqi, channel.downlink_cqi);
    }
  }
}

TEST(UplinkTest, AnySplitAtOrBelowTheFloorCqiCarriesTheUplinkMinimum) {
  Random random(3);
  int split_count = 0;
  for (int index = 0; index < 100'000; ++index) {
    const PairedMinimum minimum = draw_minimum(random);
    std::vector<UplinkRange> parts;
    std::int64_t missing_bps = minimum.rate_bps;
    for (int count = 1 + random.draw_index(max_links_per_user); count > 0 && missing_bps > 0;
         --count) {
      const UplinkChannel channel = draw_channel(random);
      const Cqi floor_cqi = get_floor_cqi(channel, minimum);
      if (floor_cqi == 0) break;
      const Cqi cqi = random.draw_bernoulli(0.7) ? floor_cqi : 1 + random.draw_index(floor_cqi);
      const Bandwidth bandwidth = channel.carrier.forward_bandwidth;
      const auto part_bps =
          static_cast<std::uint32_t>(missing_bps * (count > 1 ? random.draw_uniform() : 1));
      const std::uint32_t unit_count = get_required_units(part_bps, cqi, bandwidth);
      if (unit_count > units_per_beam) break;
      // Parts that start in the same slot are the worst case.
      const int first_unit = random.draw_bernoulli(0.5) ? 0 : random.draw_index(slots_per_epoch);
      parts.push_back(
          {channel,
           cqi,
           {static_cast<std::uint16_t>(first_unit), static_cast<std::uint16_t>(unit_count)}});
      missing_bps -= std::int64_t{unit_count} * get_unit_rate_bps(cqi, bandwidth);
    }
    if (missing_bps > 0) continue;
    split_count += parts.size() > 1;
    ASSERT_GE(compute_uplink_rate_bps(parts), minimum.uplink_bps) << index;
  }
  EXPECT_GT(split_count, 10'000);
}

}  // namespace
}  // namespace skylease

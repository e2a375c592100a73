#include "terminal/floor_search.hpp"

#include <gmock/gmock.h>

#include <numeric>

#include "core/random.hpp"
#include "radio/link_budget.hpp"

namespace skylease::terminal {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Cqi default_cqi = 10;
constexpr std::uint32_t own_admission_epoch = 50;

Rank make_rank(std::uint32_t admission_epoch) { return {FloorKind::confirmed, 0, admission_epoch}; }

FloorNeed make_need(std::uint32_t unit_count, std::size_t max_part_count = 3) {
  return {unit_count * get_unit_rate_bps(default_cqi), max_part_count,
          make_rank(own_admission_epoch)};
}

BeamOption make_option(int node, int free_units, int own_units = 0,
                       std::span<const RankedUnits> lowest_ranks = {}) {
  return {to_id<AccessNodeId>(node), 0, default_cqi, {}, own_units, free_units, lowest_ranks};
}

auto is_part(int node, std::uint16_t unit_count, bool preempts = false) {
  return testing::AllOf(testing::Field(&FloorPart::node, to_id<AccessNodeId>(node)),
                        testing::Field(&FloorPart::floor, Floor{0, default_cqi, unit_count}),
                        testing::Field(&FloorPart::preempts, preempts));
}

TEST(FloorSearch, PrefersAWholeFloorAndThenItsOwnBeamUnlessThatDrains) {
  std::vector options{make_option(0, 5000), make_option(1, 10, 90)};
  EXPECT_THAT(find_free_floors(make_need(100), options), ElementsAre(is_part(1, 100)));
  EXPECT_THAT(find_free_floors(make_need(101), options), ElementsAre(is_part(0, 101)));
  options[1].is_draining = true;
  EXPECT_THAT(find_free_floors(make_need(100), options), ElementsAre(is_part(0, 100)));
}

TEST(FloorSearch, KeepsItsOwnPartAndAddsOnlyTheRest) {
  const std::vector options{make_option(0, 90), make_option(1, 0, 30), make_option(2, 20)};
  EXPECT_THAT(find_free_floors(make_need(100), options),
              ElementsAre(is_part(1, 30), is_part(0, 70)));
}

TEST(FloorSearch, PreemptsTheLowestRankAndNoHigherOne) {
  const std::vector<RankedUnits> first{
      {make_rank(90), 40}, {make_rank(60), 150}, {make_rank(10), 900}};
  const std::vector<RankedUnits> second{{make_rank(70), 100}};
  const std::vector options{make_option(0, 10, 0, first), make_option(1, 0, 0, second)};
  EXPECT_THAT(find_free_floors(make_need(50), options), IsEmpty());
  EXPECT_THAT(find_preempting_floors(make_need(50), options), ElementsAre(is_part(0, 50, true)));
  EXPECT_THAT(find_preempting_floors(make_need(51), options), ElementsAre(is_part(1, 51, true)));
  EXPECT_THAT(find_preempting_floors(make_need(260), options),
              ElementsAre(is_part(0, 160, true), is_part(1, 100, true)));
  EXPECT_THAT(find_preempting_floors(make_need(261), options), IsEmpty());
}

TEST(FloorSearch, OwnFloorGainsNoRateBeyondTheBackhaulAtAHigherCqi) {
  const Floor floor{0, default_cqi - 3, 100};
  const std::int64_t floor_bps = get_rate_bps(floor, {});
  for (const std::int64_t free_bps : {0, 10'000, 500'000}) {
    const BackhaulRoom room{free_bps};
    std::vector options{make_option(0, 5000), make_option(1, 60)};
    options[0].backhaul = &room;
    options[0].held_bps = floor_bps;
    set_own_floor(options[0], floor);
    const FloorNeed need = make_need(100);
    std::int64_t rate_bps = 0;
    for (const FloorPart& part : find_free_floors(need, options)) {
      rate_bps += get_rate_bps(part.floor, {});
      if (part.node != options[0].node) continue;
      EXPECT_THAT(get_rate_bps(part.floor, {}),
                  testing::AllOf(testing::Ge(floor_bps), testing::Le(floor_bps + free_bps)));
    }
    EXPECT_GE(rate_bps, need.rate_bps) << free_bps;
  }
}

TEST(FloorSearch, UnitsOfAPendingPreemptionAreNotObtainable) {
  const std::vector<RankedUnits> ranks{{make_rank(70), 100}};
  const std::vector options{make_option(0, -60, 0, ranks)};
  EXPECT_THAT(find_preempting_floors(make_need(40), options), ElementsAre(is_part(0, 40, true)));
  EXPECT_THAT(find_preempting_floors(make_need(41), options), IsEmpty());
}

int get_usable_units(const BeamOption& option) {
  return option.own_units + std::max(option.free_units, 0);
}

/// Returns the highest rate of `part_count` floors on different access nodes.
std::int64_t compute_max_rate_bps(std::span<const BeamOption> options, std::size_t part_count) {
  std::vector<std::int64_t> node_rates_bps(options.size());
  for (const BeamOption& option : options) {
    std::int64_t& rate_bps = node_rates_bps[to_index(option.node)];
    rate_bps =
        std::max(rate_bps, std::int64_t{get_usable_units(option)} * get_unit_rate_bps(option.cqi));
  }
  std::ranges::sort(node_rates_bps, std::greater{});
  node_rates_bps.resize(part_count);
  return std::reduce(node_rates_bps.begin(), node_rates_bps.end());
}

TEST(FloorSearch, FindsValidFreeFloorsWheneverAnyExist) {
  Random random(1);
  int split_count = 0;
  for (int trial = 0; trial < 20'000; ++trial) {
    SCOPED_TRACE(trial);
    std::vector<BeamOption> options(8);
    for (int index = 0; BeamOption & option : options) {
      option = make_option(index / 2, static_cast<int>(random.draw_index(60)) - 10);
      option.beam = index++ % 2;
      option.cqi = 1 + random.draw_index(max_cqi);
      if (option.beam == 0 && random.draw_bernoulli(0.3)) option.own_units = random.draw_index(40);
    }
    const FloorNeed need = make_need(1 + random.draw_index(200), 1 + random.draw_index(3));
    const FloorParts parts = find_free_floors(need, options);
    ASSERT_EQ(!parts.empty(), compute_max_rate_bps(options, need.max_part_count) >= need.rate_bps);
    ASSERT_LE(parts.size(), need.max_part_count);
    std::uint32_t rate_bps = 0;
    for (const auto& [node, floor, preempts, needs_lead, bandwidth] : parts) {
      ASSERT_FALSE(preempts);
      ASSERT_EQ(std::ranges::count(parts, node, &FloorPart::node), 1);
      ASSERT_LE(floor.unit_count, get_usable_units(options[2 * to_index(node) + floor.beam]));
      rate_bps += floor.unit_count * get_unit_rate_bps(floor.cqi);
    }
    ASSERT_TRUE(parts.empty() || rate_bps >= need.rate_bps);
    split_count += parts.size() > 1;
  }
  EXPECT_GT(split_count, 1000);
}

}  // namespace
}  // namespace skylease::terminal

#include "scheduler/partial_view.hpp"

#include <gmock/gmock.h>

#include <set>

#include "scheduler/tile_table.hpp"
#include "support/test_network.hpp"

namespace skylease::scheduler {
namespace {

constexpr RegionId region{3};

std::vector<BeamPass> find_passes(const TileView& view, AccessNodeId satellite) {
  const auto passes = std::ranges::equal_range(view.passes, satellite, {}, &BeamPass::access_node);
  return {passes.begin(), passes.end()};
}

std::set<AccessNodeId> get_satellites(const TileView& view) {
  std::set<AccessNodeId> satellites;
  for (const BeamPass& pass : view.passes) satellites.insert(pass.access_node);
  return satellites;
}

/// About 200 satellites are in view of `tile`.
class PartialViewTest : public testing::Test {
 protected:
  /// Returns the start of the first interval from `epoch` in which `tile` avoids `satellite`.
  Epoch find_avoidance(AccessNodeId satellite, Epoch epoch, Epoch end_epoch) {
    while (epoch < end_epoch &&
           coverage.get_penalty_db(tile, satellite, epoch) != avoidance_penalty_db) {
      epoch += avoidance_interval_epochs;
    }
    return epoch;
  }

  const Network network = make_test_network(
      {.shell = {.satellite_count = 12'000, .plane_count = 120, .phasing = 1}, .cell_count = 0});
  const TileId tile = network.subscribers.front().tile;
  CoverageCache coverage{network};
  ViewBuilder builder{network, region, default_load_limits.max_unsampled_pass_count};
  ViewCache views{network, region, default_load_limits};
};

TEST_F(PartialViewTest, PassesOfOneSatelliteEqualThoseOfTheCompleteView) {
  for (const Epoch epoch : {-100, 0, 63, 700, 400}) {
    const TileView complete = CoverageCache(network).compute_view(tile, epoch);
    const TileView partial = coverage.compute_view(tile, epoch, 0);
    EXPECT_THAT(partial.passes, testing::IsEmpty());
    EXPECT_THAT(partial.nearby_satellites, testing::IsSupersetOf(get_satellites(complete)));
    for (const AccessNodeId satellite : partial.nearby_satellites)
      EXPECT_EQ(coverage.compute_passes(tile, epoch, satellite), find_passes(complete, satellite));
  }
}

TEST_F(PartialViewTest, ViewHasThePreferredAndTheFurtherSatellites) {
  const std::set<AccessNodeId> usable = get_satellites(coverage.compute_view(tile, 0));
  std::vector<AccessNodeId> ranked(usable.begin(), usable.end());
  sort_by_rank(region, ranked);
  std::set<AccessNodeId> expected(ranked.begin(), ranked.begin() + 12);
  expected.insert(ranked.back());
  EXPECT_EQ(get_satellites(builder.compute_view(tile, 0, {12, {ranked.back()}}, true)), expected);
}

TEST_F(PartialViewTest, ViewIsCompleteUpToTheLimit) {
  EXPECT_EQ(ViewBuilder(network, region, 1000).compute_view(tile, 0, {12}, true),
            coverage.compute_view(tile, 0));
}

TEST_F(PartialViewTest, SetEpochsPredictAvoidancesAMinuteAhead) {
  constexpr Epoch end_epoch = 12 * avoidance_interval_epochs;
  const Epoch epoch = view_interval_epochs;
  const TileView plain = builder.compute_view(tile, epoch, {200}, false);
  const TileView estimated = builder.compute_view(tile, epoch, {200}, true);
  int avoidance_count = 0;
  int predicted_count = 0;
  for (const AccessNodeId satellite : get_satellites(plain)) {
    if (find_passes(plain, satellite).front().set_epoch < 2 * end_epoch) continue;
    const Epoch set_epoch = find_passes(estimated, satellite).front().set_epoch;
    const Epoch avoidance_epoch =
        find_avoidance(satellite, 2 * avoidance_interval_epochs, end_epoch);
    EXPECT_GE(set_epoch, avoidance_epoch);
    avoidance_count += avoidance_epoch < end_epoch;
    predicted_count += avoidance_epoch < end_epoch && set_epoch == avoidance_epoch;
  }
  EXPECT_GE(avoidance_count, 10);
  EXPECT_GE(predicted_count, avoidance_count * 9 / 10);
}

TEST_F(PartialViewTest, TableComputesAnOmittedSatelliteOnceAndLaterViewsIncludeIt) {
  TileTable table(tile);
  ASSERT_TRUE(table.request_view(views, 0));
  const Epoch later_epoch = 2 * view_interval_epochs;
  const auto satellite = std::ranges::find_if(table.get_nearby_satellites(), [&](AccessNodeId id) {
    return table.omits_satellite(id) && !coverage.compute_passes(tile, 0, id).empty() &&
           !coverage.compute_passes(tile, later_epoch, id).empty() &&
           find_passes(builder.compute_view(tile, later_epoch, {24}, false), id).empty();
  });
  ASSERT_NE(satellite, table.get_nearby_satellites().end());
  const AccessNodeId id = *satellite;
  table.include_satellite(views, id);
  table.include_satellite(views, id);
  EXPECT_EQ(table.find_passes(id).size(), coverage.compute_passes(tile, 0, id).size());
  EXPECT_TRUE(std::ranges::is_sorted(table.get_passes(), {}, &TilePass::node));
  table.request_view(views, view_interval_epochs);
  table.request_view(views, later_epoch);
  EXPECT_FALSE(table.find_passes(id).empty());
  EXPECT_EQ(views.get_computation_count(), 1);
}

}  // namespace
}  // namespace skylease::scheduler

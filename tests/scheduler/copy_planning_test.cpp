// The choice of a shared protection copy's beam and modulation.
#include <gmock/gmock.h>

#include <ranges>

#include "scheduler/allocator.hpp"
#include "scheduler/planner_fixture.hpp"

namespace skylease::scheduler {
namespace {

constexpr Cqi channel_cqi = 11;

class CopyPlanningTest : public PlannerTest {
 protected:
  /// Node 2000 carries the minimum, because it has by far the highest share.
  static Candidate make_candidate(int node, int free_copy_units, int free_copy_share_units) {
    return {.node = to_id<AccessNodeId>(node),
            .cqi = channel_cqi,
            .margin_cqi = channel_cqi - 1,
            .responsive = true,
            .share_units = node == 2000 ? 5000.0F : 5.0F,
            .free_floor_units = units_per_beam,
            .free_copy_units = free_copy_units,
            .free_copy_share_units = free_copy_share_units,
            .valid_epochs = 60,
            .visible_epochs = 3000};
  }

  PlannedLink plan_copy(std::vector<Candidate> candidates) {
    add_user(0, 256'000);
    run_epoch();
    candidates.push_back(make_candidate(2000, 0, 0));
    const Allocation allocation =
        allocate_links(*planner->find_user(UserId{0}), candidates, get_policy(GetParam()), {}, 1);
    const PlannedLink copy = *std::next(allocation.links.begin());
    EXPECT_TRUE(copy.lease.protection);
    EXPECT_EQ(copy.lease.reserve_units, get_required_units(256'000, copy.lease.cqi));
    return copy;
  }
};

TEST_P(CopyPlanningTest, CopyPrefersIdleUnitsAndHasTheFadeMarginThere) {
  const PlannedLink copy = plan_copy({make_candidate(2001, 0, 100), make_candidate(2002, 1100, 0)});
  EXPECT_EQ(copy.node, AccessNodeId{2002});
  EXPECT_EQ(copy.lease.cqi, channel_cqi - 1);
}

TEST_P(CopyPlanningTest, CopyOnFullBeamsTakesTheUnusedShareWithoutAMargin) {
  std::vector<Candidate> candidates;
  for (int node = 2001; node < 2020; ++node)
    candidates.push_back(make_candidate(node, 0, node == 2007 ? 6 : 5));
  const PlannedLink copy = plan_copy(candidates);
  EXPECT_EQ(copy.node, AccessNodeId{2007});
  EXPECT_EQ(copy.lease.cqi, channel_cqi);
}

INSTANTIATE_TEST_SUITE_P(DefaultPolicy, CopyPlanningTest, testing::Values("joint"));

TEST(CellRiskTest, CellCarriesFewerMinimumsThanTheBusiestSatellite) {
  const Network network = make_test_network();
  const Tunables tunables;
  ViewCache views(network);
  Planner planner(network, tunables, get_policy("joint"), RegionId{}, views, 0);
  planner.start_at(0);
  for (std::uint32_t user = 0; user < 3000; ++user) {
    planner.add_user({.user = to_id<UserId>(user),
                      .tile = get_tile(to_position({41.15, -8.61})),
                      .lat_deg = 41.15F,
                      .lon_deg = -8.61F},
                     1, {}, {64'000}, UserPhase::admitted);
  }
  planner.begin_epoch(1);
  connect_needed_nodes(planner, network, [](AccessNodeId) { return std::span<UserLease>(); });
  const PassNumber pass = planner.run_pass([] { return false; }).pass;
  std::map<AccessNodeId, int> minimum_counts;
  deliver_changes(planner, network, pass, [&](AccessNodeId node, const LeaseChange& change) {
    if (change.after->floor_units > 0) ++minimum_counts[node];
  });
  const int cell_count = minimum_counts[to_id<AccessNodeId>(network.satellites.size())];
  EXPECT_GT(cell_count, 0);
  EXPECT_LT(4 * cell_count, std::ranges::max(minimum_counts | std::views::values));
}

}  // namespace
}  // namespace skylease::scheduler

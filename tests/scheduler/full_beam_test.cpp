// Reviews and protection copies where all beams are full.
#include "core/work.hpp"
#include "scheduler/planner_fixture.hpp"

namespace skylease::scheduler {
namespace {

class FullBeamTest : public PlannerTest {
 protected:
  static constexpr std::uint32_t user_count = 4000;

  /// Adds users from number 1 on, whose shares are about 100 units, and lets their links settle.
  void fill_beams() {
    for (std::uint32_t user = 1; user <= user_count; ++user) add_user(user, 0, 50'000'000);
    while (epoch < 3 * tunables.dwell_epochs) run_epoch();
  }

  Lease find_copy(std::uint32_t user) {
    const PlannedLinks& links = planner->find_user(to_id<UserId>(user))->links;
    const auto link = std::ranges::find_if(links, is_shared_copy, &PlannedLink::lease);
    return link == links.end() ? Lease{} : link->lease;
  }
};

TEST_P(FullBeamTest, MostReviewsOfSmallSharesCompareNoCandidates) {
  fill_beams();
  const auto start_time = get_charged_time();
  std::size_t planned_count = 0;
  for (int count = 0; count < tunables.dwell_epochs; ++count)
    planned_count += run_epoch().planned_count;
  const auto time = get_charged_time() - start_time;
  charge_work(Work::planned_user, planned_count);
  charge_work(Work::beam_candidate, 4 * planned_count);
  EXPECT_LT(2 * time, get_charged_time() - start_time);
}

TEST_P(FullBeamTest, SmallSharesLeaveBeamsWhosePriceHasRisen) {
  fill_beams();
  const auto count_active_leases = [&](AccessNodeId node) {
    return std::ranges::count_if(leases[node],
                                 [](const auto& entry) { return entry.second.cap_units > 0; });
  };
  const AccessNodeId node = std::ranges::max_element(leases, {}, [&](const auto& entry) {
                              return count_active_leases(entry.first);
                            })->first;
  const auto first_count = count_active_leases(node);
  set_foreign_floors(node, 8000);
  for (int count = 0; count < 2 * tunables.dwell_epochs; ++count) run_epoch();
  EXPECT_LT(count_active_leases(node), first_count / 3);
}

TEST_P(FullBeamTest, CopyHasAWideMarginInIdleUnits) {
  add_user(0, 256'000);
  run_epoch();
  const Lease copy = find_copy(0);
  EXPECT_TRUE(CopyOptions::from_lease(copy).has_wide_margin);
  EXPECT_FALSE(CopyOptions::from_lease(copy).has_priority);
  EXPECT_EQ(copy.reserve_units, get_required_units(256'000, copy.cqi));
}

TEST_P(FullBeamTest, CopyHasNoMarginOnAFullBeam) {
  fill_beams();
  add_user(0, 256'000);
  run_epoch();
  EXPECT_FALSE(CopyOptions::from_lease(find_copy(0)).has_wide_margin);
  int copy_count = 0;
  visit_covering_leases(UserId{0}, [&](const Lease& lease, const BeamPass& pass) {
    copy_count += is_shared_copy(lease) && lease.cqi == get_cqi(pass.min_snr_db);
  });
  EXPECT_EQ(copy_count, 1);
}

TEST(CellCopyTest, OnlyCopiesOfMinimumsOnACellHavePriority) {
  const Network network = make_test_network({.cell_count = 1});
  const Tunables tunables;
  ViewCache views(network, RegionId{}, tunables.load_limits);
  Planner planner(network, tunables, get_policy("joint"), RegionId{}, views, 0);
  planner.start_at(0);
  const Vec3 position = network.cells.front().position;
  const LatLon point = to_lat_lon(position);
  for (std::uint32_t user = 0; user < 1000; ++user) {
    planner.add_user({.user = to_id<UserId>(user),
                      .tile = get_tile(position),
                      .lat_deg = static_cast<float>(point.lat_deg),
                      .lon_deg = static_cast<float>(point.lon_deg)},
                     1, {}, {256'000}, UserPhase::admitted);
  }
  connect_needed_nodes(planner, network, [](AccessNodeId) { return std::vector<UserLease>(); });
  std::set<bool> priorities;
  deliver_changes(planner, network, planner.run_pass([] { return false; }).pass,
                  [&](AccessNodeId, const LeaseChange& change) {
                    if (!is_shared_copy(*change.after)) return;
                    const bool has_priority = CopyOptions::from_lease(*change.after).has_priority;
                    EXPECT_EQ(has_priority, !network.is_satellite(change.after->protected_node));
                    priorities.insert(has_priority);
                  });
  EXPECT_EQ(priorities.size(), 2);
}

INSTANTIATE_TEST_SUITE_P(, FullBeamTest, testing::Values("joint"));

}  // namespace
}  // namespace skylease::scheduler

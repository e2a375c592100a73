#include "core/timing.hpp"
#include "scheduler/planner_fixture.hpp"

namespace skylease::scheduler {
namespace {

using testing::ElementsAre;

class PlannerClaimsTest : public PlannerTest {
 protected:
  static constexpr UserId user{0};
  static constexpr std::uint32_t min_rate_bps = 256'000;

  /// Returns a beam that covers the user for long, of an access node that has no lease for it.
  BeamPass find_unleased_pass() {
    return std::ranges::max(
        coverage.get_view(make_report(0).tile, epoch).passes, {}, [&](const BeamPass& pass) {
          return std::pair(pass.start_epoch <= epoch && !leases[pass.access_node].contains(user),
                           pass.end_epoch);
        });
  }

  static Lease make_floor_lease(const BeamPass& pass, std::uint32_t rate_bps, Cqi cqi = 3) {
    const auto unit_count = static_cast<std::uint16_t>(get_required_units(rate_bps, cqi));
    return {pass.beam, cqi, unit_count, unit_count};
  }

  void set_all_foreign_floors(std::uint16_t floor_units) {
    for (const auto& [node, stored] : leases) set_foreign_floors(node, floor_units);
  }

  void run_epochs(int epoch_count) {
    for (; epoch_count > 0; --epoch_count) run_epoch();
  }

  void admit_split_minimum(std::uint32_t rate_bps, std::uint32_t demand_bps = 0) {
    add_user(0, rate_bps, demand_bps, UserPhase::reserving);
    run_epoch();
    ASSERT_THAT(run_epoch().events, ElementsAre(UserEvent{user, Kind::reserved}));
    planner->admit_user(user);
    run_epoch();
  }
};

TEST_P(PlannerClaimsTest, SplitsAMinimumThatNoBeamHolds) {
  admit_split_minimum(900'000'000);
  EXPECT_GE(find_nodes(0, 1).size(), 2);
  EXPECT_GE(get_floor_rate_bps(0), 900'000'000);
}

TEST_P(PlannerClaimsTest, PartsOfASplitMinimumAreCaps) {
  admit_split_minimum(700'000'000, 2'000'000'000);
  ASSERT_GT(find_nodes(0, 1).size(), 1);
  for (const AccessNodeId node : find_nodes(0, 1)) {
    EXPECT_EQ(leases[node][user].cap_units, leases[node][user].floor_units);
  }
}

TEST_P(PlannerClaimsTest, SplitKeepsItsSizesWhileTheyFit) {
  admit_split_minimum(700'000'000);
  const AccessNodeId node = planner->find_user(user)->links.front().node;
  const Lease lease = leases[node][user];
  for (const AccessNodeId part_node : find_nodes(0, 1)) set_foreign_floors(part_node, 1);
  TerminalReport report = make_report(0);
  report.underserved = true;
  planner->apply_report(report, 2, {});
  run_epoch();
  EXPECT_EQ(leases[node][user].floor_units, lease.floor_units);
}

TEST_P(PlannerClaimsTest, PlansOnlyTheFloorsThatFit) {
  for (int index = 0; index < 200; ++index) add_user(index, 200'000'000);
  run_epoch();
  EXPECT_GE(get_floor_rate_bps(0), 200'000'000);
  EXPECT_EQ(get_floor_rate_bps(199), 0);
  for (const auto& [node, stored] : leases) {
    std::array<int, default_beam_count> floors{};
    for (const auto& [id, lease] : stored) floors[lease.beam] += lease.floor_units;
    EXPECT_THAT(floors, testing::Each(testing::Le(units_per_beam)));
  }
}

TEST_P(PlannerClaimsTest, RefusesAReservationWithoutRoom) {
  run_epoch();
  set_all_foreign_floors(units_per_beam - 100);
  add_user(0, 40'000'000, 0, UserPhase::reserving);
  EXPECT_THAT(run_epoch().events, ElementsAre(UserEvent{user, Kind::reservation_failed}));
}

TEST_P(PlannerClaimsTest, MinimumWithoutRoomGetsStandbysAndAFloorAfterALoadFalls) {
  run_epoch();
  set_all_foreign_floors(units_per_beam - 100);
  add_user(0, 40'000'000);
  run_epoch();
  EXPECT_EQ(get_floor_rate_bps(0), 0);
  EXPECT_EQ(find_nodes(0).size(), 2);
  set_all_foreign_floors(0);
  run_epochs(20);
  EXPECT_GE(get_floor_rate_bps(0), 40'000'000);
}

TEST_P(PlannerClaimsTest, AdoptsAMoveOfTheFloorVerbatimAndKeepsIt) {
  add_user(0, min_rate_bps);
  run_epochs(2);
  const AccessNodeId previous_node = *find_nodes(0, 1).begin();
  const BeamPass pass = find_unleased_pass();
  const Lease claimed = make_floor_lease(pass, min_rate_bps);
  planner->adopt_claim(pass.access_node, {user, claimed});
  planner->adopt_claim(previous_node, {user, {}});
  run_epoch();
  EXPECT_EQ(leases[pass.access_node][user], claimed);
  for (int count = 0; count < 30; ++count, run_epoch()) {
    ASSERT_THAT(find_nodes(0, 1), ElementsAre(pass.access_node));
    ASSERT_GE(get_floor_rate_bps(0), min_rate_bps);
  }
}

TEST_P(PlannerClaimsTest, PlansAFloorAgainAfterAReportOfItsLoss) {
  add_user(0, min_rate_bps);
  run_epochs(2);
  planner->adopt_claim(*find_nodes(0, 1).begin(), {user, {}});
  run_epoch();
  EXPECT_EQ(get_floor_rate_bps(0), 0);
  run_epochs(adoption_review_epochs);
  EXPECT_GE(get_floor_rate_bps(0), min_rate_bps);
}

TEST_P(PlannerClaimsTest, AdoptsNothingForAUserThatIsNotAdmitted) {
  run_epoch();
  for (const bool is_reserving : {false, true}) {
    if (is_reserving) add_user(0, min_rate_bps, 0, UserPhase::reserving);
    run_epoch();
    const BeamPass pass = find_unleased_pass();
    planner->adopt_claim(pass.access_node, {user, make_floor_lease(pass, min_rate_bps)});
    run_epoch();
    EXPECT_FALSE(find_nodes(0).contains(pass.access_node));
  }
}

TEST_P(PlannerClaimsTest, AdoptsAShareWhateverDemandWasReported) {
  add_user(0, 0);
  for (const std::uint32_t demand_bps : {0, 1'000'000}) {
    planner->apply_report(make_report(0, demand_bps), epoch + 2, {});
    run_epochs(2);
    const BeamPass pass = find_unleased_pass();
    planner->adopt_claim(pass.access_node, {user, {pass.beam, 3, 0, 50}});
    run_epoch();
    EXPECT_TRUE(find_nodes(0).contains(pass.access_node));
  }
}

TEST_P(PlannerClaimsTest, KeepsAdoptedPartsWhileNoBeamHasRoomForTheWholeFloor) {
  run_epoch();
  set_all_foreign_floors(units_per_beam - 1);
  add_user(0, min_rate_bps);
  std::set<AccessNodeId> nodes;
  for (int count = 0; count < 2; ++count) {
    run_epoch();
    const BeamPass pass = find_unleased_pass();
    planner->adopt_claim(pass.access_node,
                         {user, make_floor_lease(pass, min_rate_bps / 2, max_cqi)});
    nodes.insert(pass.access_node);
  }
  for (int count = 0; count < 40; ++count) {
    run_epoch();
    ASSERT_EQ(find_nodes(0, 1), nodes);
    ASSERT_GE(get_floor_rate_bps(0), min_rate_bps);
  }
  set_all_foreign_floors(0);
  run_epochs(25);
  EXPECT_EQ(find_nodes(0, 1).size(), 1);
  EXPECT_GE(get_floor_rate_bps(0), min_rate_bps);
}

TEST_P(PlannerClaimsTest, BestEffortTrafficLeavesAndAvoidsNodesThatMissItsHost) {
  constexpr std::uint32_t user_count = 50;
  const auto list_traffic_nodes = [&] {
    std::set<AccessNodeId> nodes;
    for (const auto& [node, stored] : leases) {
      for (const auto& [id, lease] : stored)
        if (lease.cap_units > 0) nodes.insert(node);
    }
    return nodes;
  };
  for (std::uint32_t index = 0; index < user_count; ++index) add_user(index, 0, 2'000'000);
  for (int count = 0; count < 12; ++count) run_epoch();
  const AccessNodeId node = *list_traffic_nodes().begin();
  const std::array<std::uint32_t, 1> host_indexes{0};
  planner->set_unreachable_hosts(node, host_indexes);
  for (int count = 0; count < 4; ++count) run_epoch();
  for (std::uint32_t index = 0; index < user_count; ++index) {
    add_user(user_count + index, 0, 2'000'000);
    TerminalReport report = make_report(index, 2'000'000);
    report.underserved = index % 2 == 0;
    planner->apply_report(report, 2, {});
    run_epoch();
    ASSERT_FALSE(list_traffic_nodes().contains(node)) << index;
    ASSERT_GT(get_cap_rate_bps(report), 0) << index;
  }
}

TEST_P(PlannerClaimsTest, UserOfAHostThatNoNodeReachesIsStillPlanned) {
  add_user(0, 0);
  run_epoch();
  const std::array<std::uint32_t, 1> host_indexes{0};
  for (std::size_t index = 0; index < network.get_access_node_count(); ++index)
    planner->set_unreachable_hosts(to_id<AccessNodeId>(index), host_indexes);
  add_user(1, 0, 2'000'000);
  run_epoch();
  EXPECT_GT(get_cap_rate_bps(make_report(1)), 0);
}

INSTANTIATE_TEST_SUITE_P(Policies, PlannerClaimsTest, testing::ValuesIn(get_policy_names()));

}  // namespace
}  // namespace skylease::scheduler

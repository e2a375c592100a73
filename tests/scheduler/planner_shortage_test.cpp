#include "scheduler/planner_fixture.hpp"

namespace skylease::scheduler {
namespace {

using testing::ElementsAre;
using PlannerShortageTest = PlannerTest;

TEST_P(PlannerShortageTest, SplitsAMinimumThatNoBeamHolds) {
  add_user(0, 900'000'000);
  run_epoch();
  EXPECT_GE(find_nodes(0, 1).size(), 2);
  EXPECT_GE(get_floor_rate_bps(0), 900'000'000);
}

TEST_P(PlannerShortageTest, RemovesTheFloorOfASilentUserUntilItReports) {
  add_user(0, 256'000);
  for (int count = 0; count < 5; ++count) {
    run_epoch();
    ASSERT_GE(get_floor_rate_bps(0), 256'000) << "feedback can have crossed the last report";
    planner->handle_unused_lease(*find_nodes(0, 1).begin(), UserId{0});
  }
  EXPECT_TRUE(run_epoch().events.empty());
  EXPECT_EQ(get_floor_rate_bps(0), 0);
  planner->apply_report(make_report(0), 2, {});
  EXPECT_TRUE(planner->has_urgent_users());
  run_epoch();
  EXPECT_GE(get_floor_rate_bps(0), 256'000);
}

TEST_P(PlannerShortageTest, IgnoresFeedbackThatCrossesAMoveOfTheMinimum) {
  add_user(0, 256'000);
  for (int count = 0; count < 10; ++count) run_epoch();
  const AccessNodeId previous_node = *find_nodes(0, 1).begin();
  planner->set_draining(previous_node, true);
  for (int count = 0; count < 3; ++count) run_epoch();
  ASSERT_THAT(find_nodes(0, 1), ElementsAre(testing::Ne(previous_node)));
  planner->handle_unused_lease(*find_nodes(0, 1).begin(), UserId{0});
  run_epoch();
  EXPECT_GE(get_floor_rate_bps(0), 256'000);
}

TEST_P(PlannerShortageTest, SuspendsWhatDoesNotFitAndResumesItBeforeANewcomer) {
  for (int user = 0; user < 200; ++user) add_user(user, 200'000'000);
  const PassResult first = run_epoch();
  ASSERT_THAT(first.events, testing::Contains(UserEvent{UserId{199}, Kind::suspended}));
  for (const auto& [node, stored] : leases) {
    std::array<int, beams_per_satellite> floors{};
    for (const auto& [user, lease] : stored) floors[lease.beam] += lease.floor_units;
    EXPECT_THAT(floors, testing::Each(testing::Le(units_per_beam)));
  }

  for (int count = 0; count < 4; ++count) run_epoch();
  add_user(500, 200'000'000, 0, UserPhase::reserving);
  // Modulations fall as satellites move, which can consume the units of a single release.
  for (int user = 0; user < 5; ++user) planner->remove_user(to_id<UserId>(user));
  std::vector<UserEvent> events;
  for (int count = 0; count < 4; ++count)
    std::ranges::copy(run_epoch().events, std::back_inserter(events));
  EXPECT_THAT(events, testing::Contains(testing::Field(&UserEvent::kind, Kind::resumed)));
  EXPECT_THAT(events, testing::Contains(UserEvent{UserId{500}, Kind::reservation_failed}));
}

TEST_P(PlannerShortageTest, SuspendedMinimumUsesAllItsLinksAndResumesInThePassAfterALoadFalls) {
  add_user(0, 0);
  run_epoch();
  for (const auto& [node, stored] : leases) set_foreign_floors(node, units_per_beam - 100);
  add_user(1, 40'000'000);
  ASSERT_THAT(run_epoch().events, ElementsAre(UserEvent{UserId{1}, Kind::suspended}));
  run_epoch();
  const PlannedLinks links = planner->find_user(UserId{1})->links;
  ASSERT_EQ(links.size(), max_links_per_user);
  for (const PlannedLink& link : links) {
    EXPECT_GE(link.lease.cap_units * get_unit_rate_bps(link.lease.cqi), 40'000'000);
  }
  set_foreign_floors(links.front().node, 0);
  EXPECT_THAT(planner->run_pass([] { return false; }, Priority::lost_link).events,
              ElementsAre(UserEvent{UserId{1}, Kind::resumed}));
}

TEST_P(PlannerShortageTest, MinimumInAShortageHasNoTrafficBesideItsFloor) {
  add_user(0, 40'000'000, 2'000'000'000);
  run_epoch();
  const PlannedLinks& links = planner->find_user(UserId{0})->links;
  ASSERT_GT(std::ranges::count_if(links, &PlannedLink::carries_traffic), 1);
  planner->declare_shortage(*find_nodes(0, 1).begin());
  run_epoch();
  for (const PlannedLink& link : links) {
    EXPECT_EQ(link.lease.cap_units > 0, link.lease.floor_units > 0);
  }
}

TEST_P(PlannerShortageTest, PartsOfASplitMinimumAreCapsAndNotRestorable) {
  add_user(0, 700'000'000, 2'000'000'000);
  run_epoch();
  ASSERT_GT(find_nodes(0, 1).size(), 1);
  for (const AccessNodeId node : find_nodes(0, 1)) {
    const Lease& lease = leases[node][UserId{0}];
    EXPECT_EQ(lease.cap_units, lease.floor_units);
    EXPECT_FALSE(lease.restorable);
  }
}

TEST_P(PlannerShortageTest, ProbationEndsWithAReportAndNoFailoverChangesIt) {
  const auto count_probationary_leases = [&] {
    return std::ranges::count_if(
        find_nodes(0), [&](AccessNodeId node) { return leases[node].at(UserId{0}).probationary; });
  };
  const auto run_failover = [&] {
    restart_planner();
    planner->add_user(make_report(0), 0, {}, {256'000}, UserPhase::admitted);
    for (int count = 0; count < 12; ++count) run_epoch();
  };
  TerminalReport request = make_report(0);
  request.probationary = true;
  planner->add_user(request, 1, {}, {256'000}, UserPhase::admitted);
  run_epoch();
  EXPECT_EQ(count_probationary_leases(), 2);
  run_failover();
  EXPECT_EQ(count_probationary_leases(), 2);

  planner->apply_report(make_report(0), 1, {});
  run_epoch();
  EXPECT_EQ(count_probationary_leases(), 0);
  run_failover();
  EXPECT_EQ(count_probationary_leases(), 0);
}

TEST_P(PlannerShortageTest, LeaseOfASuspendedMinimumStatesItsUnits) {
  run_epoch();
  for (const auto& [node, stored] : leases) set_foreign_floors(node, units_per_beam - 1);
  add_user(0, 2'000'000);
  ASSERT_THAT(run_epoch().events, ElementsAre(UserEvent{UserId{0}, Kind::suspended}));
  const Lease& lease = planner->find_user(UserId{0})->links.front().lease;
  EXPECT_EQ(lease.minimum_units, get_required_units(2'000'000, lease.cqi));
}

TEST_P(PlannerShortageTest, SplitKeepsItsSizesWhileTheyFit) {
  add_user(0, 700'000'000);
  run_epoch();
  const AccessNodeId node = planner->find_user(UserId{0})->links.front().node;
  const Lease lease = leases[node][UserId{0}];
  for (const AccessNodeId part_node : find_nodes(0, 1)) set_foreign_floors(part_node, 1);
  TerminalReport report = make_report(0);
  report.underserved = report.shortfall = true;
  planner->apply_report(report, 2, {});
  run_epoch();
  EXPECT_EQ(leases[node][UserId{0}].floor_units, lease.floor_units);
}

TEST_P(PlannerShortageTest, DeclaresAShortageIfOnlyALostNodeHasRoom) {
  add_user(0, 256'000);
  run_epoch();
  TerminalReport report = make_report(0);
  report.lost_nodes = {*find_nodes(0, 1).begin()};
  for (const auto& [node, stored] : leases) {
    if (node != report.lost_nodes[0]) set_foreign_floors(node, units_per_beam);
  }
  planner->apply_report(report, 2, {});
  EXPECT_THAT(run_epoch().events, testing::IsEmpty());
  ASSERT_GT(find_nodes(0).size(), 1);
  for (const AccessNodeId node : find_nodes(0)) {
    EXPECT_EQ(planner->has_own_shortage(node), node != report.lost_nodes[0]);
  }
}

TEST_P(PlannerShortageTest, ShortageOutlastsTheRestartOfAnAccessNode) {
  add_user(0, 256'000);
  run_epoch();
  for (const auto& [node, stored] : std::exchange(leases, {})) {
    planner->declare_shortage(node);
    planner->disconnect_node(node);
  }
  run_epoch();
  EXPECT_TRUE(planner->is_in_shortage(UserId{0}));
}

TEST_P(PlannerShortageTest, RemovesAnUnusedFloorAtTheEdgeOfACellAlthoughItsUserReports) {
  const Network cell_network = make_test_network({.cell_count = 1});
  const auto cell = to_id<AccessNodeId>(cell_network.get_access_node_count() - 1);
  LatLon position = to_lat_lon(cell_network.get_cell(cell).position);
  position.lat_deg += to_degrees((cell_network.get_cell(cell).radius_km + 0.01) / earth_radius_km);
  for (const bool has_shortfall : {false, true}) {
    const TerminalReport report{.tile = get_tile(to_position(position)),
                                .lat_deg = static_cast<float>(position.lat_deg),
                                .lon_deg = static_cast<float>(position.lon_deg),
                                .underserved = !has_shortfall,
                                .shortfall = has_shortfall};
    Planner cell_planner(cell_network, tunables, get_policy(GetParam()), RegionId{}, 0);
    cell_planner.connect_node(cell, {});
    cell_planner.add_user(report, 1, {}, {256'000}, UserPhase::admitted);
    cell_planner.run_pass([] { return false; });
    ASSERT_EQ(cell_planner.get_node(cell).get_lease_count(), 1);
    cell_planner.apply_report(report, 2, {});
    cell_planner.handle_unused_lease(cell, report.user);
    cell_planner.run_pass([] { return false; });
    EXPECT_EQ(cell_planner.get_node(cell).get_lease_count(), 0);
    cell_planner.apply_report(report, 3, {});
    cell_planner.run_pass([] { return false; });
    EXPECT_TRUE(cell_planner.find_user(report.user)->suspended);
  }
}

INSTANTIATE_TEST_SUITE_P(Policies, PlannerShortageTest, testing::ValuesIn(get_policy_names()));

}  // namespace
}  // namespace skylease::scheduler

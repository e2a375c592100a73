#include "scheduler/planner_fixture.hpp"

namespace skylease::scheduler {
namespace {

using testing::ElementsAre;

TEST_P(PlannerTest, KeepsMinimumsAndTwoLinksWhileSatellitesSet) {
  for (int user = 0; user < 10; ++user) add_user(user, user % 2 * 256'000);
  while (epoch < 6000) {
    run_epoch();
    for (int user = 0; user < 10; ++user) {
      ASSERT_GE(get_floor_rate_bps(user), user % 2 * 256'000) << "epoch " << epoch;
      ASSERT_GE(find_nodes(user).size(), 2);
    }
  }
}

TEST_P(PlannerTest, AnIdleNewcomerGetsLinksWhileInheritedUsersFillTheReviewQuota) {
  constexpr std::uint32_t newcomer = 100;
  for (std::uint32_t user = 0; user < newcomer; ++user)
    planner->add_user(make_report(user), 0, {}, {}, UserPhase::admitted);
  add_user(newcomer, 0);
  while (epoch < 10) {
    planner->begin_epoch(++epoch);
    connect_needed_nodes(*planner, network, [](AccessNodeId) { return std::vector<UserLease>(); });
    planner->run_pass([] { return false; }, Priority::review, 1);
  }
  EXPECT_EQ(planner->find_user(UserId{newcomer})->links.size(), 2);
  EXPECT_TRUE(planner->find_user(UserId{newcomer - 1})->links.empty());
}

TEST_P(PlannerTest, LeasesFollowTheWeightAndTheRateLimitOfChangedTerms) {
  const TerminalReport report = make_report(0, 900'000'000);
  planner->add_user(report, 1, {}, {.max_rate_bps = 4'000'000}, UserPhase::admitted);
  run_epoch();
  EXPECT_NEAR(get_cap_rate_bps(report), 4'000'000, get_unit_rate_bps(max_cqi));
  planner->change_terms(report.user, {.weight = 8, .max_rate_bps = 1'000'000});
  run_epoch();
  EXPECT_NEAR(get_cap_rate_bps(report), 1'000'000, get_unit_rate_bps(max_cqi));
  visit_covering_leases(report.user, [](const Lease& lease, const BeamPass&) {
    EXPECT_TRUE(lease.cap_units == 0 || lease.weight == 8);
  });
}

TEST_P(PlannerTest, DrainsTheLeaseOfAMovingUserThatCannotReportToANewLeader) {
  add_user(0, 256'000);
  run_epoch();
  const AccessNodeId node = *find_nodes(0).begin();
  restart_planner();
  TerminalReport stored = make_report(0);
  stored.moving = true;
  planner->add_user(stored, 0, {}, {256'000}, UserPhase::admitted);
  run_epoch();
  planner->set_draining(node, true);
  for (int count = 0; count < 20; ++count) run_epoch();
  EXPECT_TRUE(find_nodes(0).contains(node));
  for (int count = 0; count < 20; ++count) run_epoch();
  EXPECT_FALSE(find_nodes(0).contains(node));
}

TEST_P(PlannerTest, KeepsNoStandbyOnADrainingNodeBesideTheOnlyOtherNode) {
  add_user(0, 256'000);
  add_user(1, 0);
  run_epoch();
  const AccessNodeId remaining = *find_nodes(0).rbegin();
  for (std::uint32_t index = 0; index < network.get_access_node_count(); ++index)
    planner->set_draining(to_id<AccessNodeId>(index), index != to_index(remaining));
  for (int count = 0; count < 40; ++count) run_epoch();
  EXPECT_THAT(find_nodes(0), ElementsAre(remaining));
  EXPECT_GE(get_floor_rate_bps(0), 256'000);
  EXPECT_THAT(find_nodes(1), ElementsAre(remaining));
}

TEST_P(PlannerTest, KeepsTheOldLinkUntilTheNewOneIsConfirmed) {
  add_user(0, 256'000);
  run_epoch();
  const std::set<AccessNodeId> before = find_nodes(0, 1);
  while (find_nodes(0, 1) == before && epoch < 6000) run_epoch(false);
  for (int count = 0; count < 5; ++count) run_epoch(false);
  EXPECT_EQ(find_nodes(0, 1).size(), 2);
  for (int count = 0; count < 5; ++count) run_epoch();
  EXPECT_THAT(find_nodes(0, 1), ElementsAre(testing::Ne(*before.begin())));
}

TEST_P(PlannerTest, PlansALostMinimumBeforeTheDeadlineStopsThePass) {
  add_user(0, 256'000);
  run_epoch();
  for (int user = 1; user < 1000; ++user) add_user(user, 0, 1'000'000);
  TerminalReport report = make_report(0);
  report.lost_nodes = {*find_nodes(0, 1).begin()};
  planner->apply_report(report, 2, {});
  EXPECT_LT(run_epoch(true, true).planned_count, 1000);
  EXPECT_THAT(find_nodes(0, 1), ElementsAre(testing::Ne(report.lost_nodes[0])));
}

TEST_P(PlannerTest, UnderservedMinimumKeepsOneFloorWithinItsLinkLimit) {
  TerminalReport report = make_report(0);
  planner->add_user(report, 1, {}, {.min_rate_bps = 256'000, .max_links = 1}, UserPhase::admitted);
  run_epoch();
  report.underserved = true;
  planner->apply_report(report, 2, {});
  run_epoch();
  EXPECT_EQ(find_nodes(0, 1).size(), 1);
  EXPECT_GE(get_floor_rate_bps(0), 256'000);
  for (int count = 0; count < 12; ++count) run_epoch();
  EXPECT_EQ(find_nodes(0).size(), 1);
}

TEST_P(PlannerTest, SpreadsMinimumsOverAccessNodesEvenIfOneBeamHasRoomForAll) {
  constexpr int user_count = 1000;
  for (int user = 0; user < user_count; ++user) add_user(user, 8000);
  run_epoch();
  std::map<AccessNodeId, int> minimum_counts;
  for (int user = 0; user < user_count; ++user) ++minimum_counts[*find_nodes(user, 1).begin()];
  for (const auto& [node, count] : minimum_counts) EXPECT_LT(count, user_count / 4);
}

TEST_P(PlannerTest, KeepsTheReservationOfALostLinkUntilItsReplacementIsConfirmed) {
  add_user(0, 256'000);
  run_epoch();
  TerminalReport report = make_report(0);
  const PlannedLink standby = *std::next(planner->find_user(report.user)->links.begin());
  std::vector<ForeignLoad> loads(network.get_beam_count(standby.node), {.elastic_count = 5000});
  for (BeamIndex beam = 0; ForeignLoad & load : loads) load.beam = beam++;
  planner->set_foreign_loads(standby.node, loads);
  report.lost_nodes = {standby.lease.protected_node};
  planner->apply_report(report, 2, standby.node);
  run_epoch(false);
  EXPECT_EQ(leases[standby.node][report.user], standby.lease);
  for (int count = 0; count < 4; ++count) run_epoch();
  EXPECT_EQ(leases[standby.node][report.user].reserve_units, 0);
}

TEST_P(PlannerTest, SplitsALargeDemandAcrossThreeLinks) {
  add_user(0, 0, 3'000'000'000);
  run_epoch();
  EXPECT_EQ(
      std::ranges::count_if(planner->find_user(UserId{0})->links, &PlannedLink::carries_traffic),
      3);
}

TEST_P(PlannerTest, MovesANewFloorThatItsAccessNodeNeverConfirms) {
  add_user(0, 256'000, 0, UserPhase::reserving);
  for (int count = 0; count < 2; ++count) run_epoch();
  ASSERT_EQ(planner->find_user(UserId{0})->phase, UserPhase::reserved);
  planner->admit_user(UserId{0});
  run_epoch(false);
  const AccessNodeId failed_node = *find_nodes(0, 1).begin();
  planner->set_responsive(failed_node, false);
  for (int count = 0; count < 4; ++count) run_epoch(false);
  EXPECT_THAT(find_nodes(0, 1), testing::Contains(testing::Ne(failed_node)));
}

TEST_P(PlannerTest, ReservesOnlyAfterBothAccessNodesConfirm) {
  add_user(0, 256'000, 0, UserPhase::reserving);
  for (int count = 0; count < 3; ++count) EXPECT_TRUE(run_epoch(false).events.empty());
  const PlannedLinks links = planner->find_user(UserId{0})->links;
  ASSERT_EQ(links.size(), 2);
  EXPECT_TRUE(links[0].lease.tentative && links[1].lease.tentative);
  EXPECT_GT(links[1].lease.reserve_units, 0);
  EXPECT_EQ(links[1].lease.protected_node, links[0].node);

  planner->handle_unmet_lease(links[1].node, UserId{0});
  EXPECT_TRUE(run_epoch().events.empty());
  EXPECT_FALSE(find_nodes(0).contains(links[1].node));
  EXPECT_THAT(run_epoch().events, ElementsAre(UserEvent{UserId{0}, Kind::reserved}));
}

TEST_P(PlannerTest, KeepsAReservationWhoseConfirmationIsLate) {
  add_user(0, 256'000, 0, UserPhase::reserving);
  run_epoch(false);
  const std::set<AccessNodeId> nodes = find_nodes(0);
  ASSERT_EQ(nodes.size(), 2);
  planner->set_responsive(*nodes.begin(), false);
  for (int count = 0; count < 8; ++count) {
    run_epoch(false);
    EXPECT_EQ(find_nodes(0), nodes);
  }
  run_epoch(false);
  EXPECT_FALSE(find_nodes(0).contains(*nodes.begin()));
  EXPECT_EQ(find_nodes(0).size(), 2);
}

TEST_P(PlannerTest, RejectedReservationWaitsForUnreachableNodes) {
  add_user(0, 256'000, 0, UserPhase::reserving);
  run_epoch(false);
  const std::set<AccessNodeId> full_nodes = find_nodes(0);
  const auto set_others_responsive = [&](bool is_responsive) {
    for (std::size_t index = 0; index < network.get_access_node_count(); ++index) {
      if (!full_nodes.contains(to_id<AccessNodeId>(index)))
        planner->set_responsive(to_id<AccessNodeId>(index), is_responsive);
    }
  };
  std::vector<UserEvent> events;
  for (int count = 0; count < 12; ++count) {
    set_others_responsive(count >= 5);
    for (const AccessNodeId node : full_nodes) planner->handle_unmet_lease(node, UserId{0});
    std::ranges::copy(run_epoch().events, std::back_inserter(events));
  }
  EXPECT_THAT(events, ElementsAre(UserEvent{UserId{0}, Kind::reserved}));
}

TEST_P(PlannerTest, MovesNoUserAfterAFailover) {
  for (int user = 0; user < 300; ++user) add_user(user, 256'000, 20'000'000);
  for (int count = 0; count < 5; ++count) run_epoch();
  std::vector<std::set<AccessNodeId>> before(300);
  for (int user = 0; user < 300; ++user) before[user] = find_nodes(user, 1);
  restart_planner();
  for (int user = 0; user < 300; ++user) add_user(user, 256'000, 20'000'000);
  run_epoch();
  for (int user = 0; user < 300; ++user) EXPECT_EQ(find_nodes(user, 1), before[user]);
}

TEST_P(PlannerTest, IgnoresAReportThatALaterOneOvertook) {
  add_user(0, 0);
  planner->apply_report(make_report(0, 500), 3, {});
  planner->apply_report(make_report(0, 0), 2, {});
  EXPECT_EQ(planner->find_user(UserId{0})->demand_bps, 500);
}

TEST_P(PlannerTest, FollowsDemandThroughFadesLostLinksAndSettings) {
  constexpr std::uint32_t user_count = 12;
  std::vector<TerminalReport> reports;
  for (std::uint32_t user = 0; user < user_count; ++user) {
    const ServiceTerms terms{user % 4 == 0 ? 256'000U : 0, static_cast<std::uint8_t>(1 + user % 3)};
    planner->add_user(reports.emplace_back(make_report(user)), 1, {}, terms, UserPhase::admitted);
  }
  run_epoch();
  for (Random random(1); epoch < 5000;) {
    const auto changed_user = static_cast<std::uint32_t>(random.draw_index(user_count));
    TerminalReport& changed = reports[changed_user];
    changed.demand_bps = random.draw_index(3) * 1'000'000;
    if (random.draw_bernoulli(0.1)) changed.satellite_loss_db = random.draw_index(6);
    changed.lost_nodes.clear();
    if (random.draw_bernoulli(0.005)) changed.lost_nodes = {*find_nodes(changed_user).begin()};
    planner->apply_report(changed, epoch + 1, {});
    run_epoch();
    for (const AccessNodeId node : changed.lost_nodes) {
      ASSERT_FALSE(find_nodes(changed_user).contains(node));
    }
    for (const TerminalReport& report : reports) {
      const UserState& user = *planner->find_user(report.user);
      const std::uint64_t cap_rate_bps = get_cap_rate_bps(report);
      ASSERT_GE(cap_rate_bps, user.get_offered_rate_bps()) << "epoch " << epoch;
      ASSERT_EQ(cap_rate_bps > 0, user.get_offered_rate_bps() > 0) << "epoch " << epoch;
      ASSERT_GE(user.links.size(), user.get_required_link_count());
      const std::vector<BeamPass>& passes = coverage.get_view(user.tile, epoch).passes;
      for (const PlannedLink& link : user.links) {
        const auto pass = std::ranges::find(passes, link.node, &BeamPass::access_node);
        ASSERT_TRUE(pass != passes.end() && pass->set_epoch > epoch + 2) << "epoch " << epoch;
      }
    }
  }
}

TEST_P(PlannerTest, TurnsTheLinkOfAStoppedBurstIntoAStandbyInOneChange) {
  add_user(0, 0, 1'000'000);
  run_epoch();
  planner->apply_report(make_report(0), 2, {});
  run_epoch();
  for (const PlannedLink& link : planner->find_user(UserId{0})->links) {
    EXPECT_EQ(link.lease, Lease{});
  }
}

TEST_P(PlannerTest, PlansAFadeThatAChangeOfDemandFollowsInTheSameEpoch) {
  add_user(0, 256'000);
  run_epoch();
  TerminalReport report = make_report(0);
  report.satellite_loss_db = 6;
  planner->apply_report(report, 2, {});
  report.demand_bps = 1'000'000;
  planner->apply_report(report, 3, {});
  run_epoch();
  EXPECT_GE(get_cap_rate_bps(report), report.demand_bps);
}

TEST_P(PlannerTest, SpreadsFirstStandbysAndReplacesThemByLongPasses) {
  constexpr int user_count = 500;
  for (int user = 0; user < user_count; ++user) add_user(user, 0);
  run_epoch();
  for (const auto& [node, stored] : leases) EXPECT_LT(stored.size(), user_count / 2);

  std::vector<Epoch> remaining_epochs;
  while (epoch < 6000) {
    planner->begin_epoch(++epoch);
    connect_needed_nodes(*planner, network, [](AccessNodeId) { return std::span<UserLease>(); });
    const PassNumber pass = planner->run_pass([] { return false; }).pass;
    deliver_changes(*planner, network, pass, [&](AccessNodeId node, const LeaseChange& change) {
      if (change.before) return;
      const std::vector<BeamPass>& passes = coverage.get_view(make_report(0).tile, epoch).passes;
      remaining_epochs.push_back(
          std::ranges::find(passes, node, &BeamPass::access_node)->set_epoch - epoch);
    });
  }
  ASSERT_GE(remaining_epochs.size(), 2 * user_count);
  EXPECT_GT(
      std::reduce(remaining_epochs.begin(), remaining_epochs.end(), 0.0) / remaining_epochs.size(),
      0.8 * std::ranges::max(remaining_epochs));
}

INSTANTIATE_TEST_SUITE_P(Policies, PlannerTest, testing::ValuesIn(get_policy_names()));

}  // namespace
}  // namespace skylease::scheduler

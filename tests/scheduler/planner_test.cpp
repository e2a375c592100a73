#include "scheduler/planner.hpp"

#include <gmock/gmock.h>

#include <map>
#include <numeric>
#include <set>

#include "radio/link_budget.hpp"
#include "scheduler/minimum_split.hpp"
#include "support/planner_driver.hpp"
#include "support/test_network.hpp"
#include "topology/beams.hpp"

namespace skylease::scheduler {
namespace {

using testing::ElementsAre;
using Kind = UserEvent::Kind;

/// Connects a planner to access nodes that apply each plan at once.
class PlannerTest : public testing::TestWithParam<std::string> {
 protected:
  static TerminalReport make_report(std::uint32_t user, std::uint32_t demand_bps = 0) {
    return {.user = to_id<UserId>(user),
            .demand_bps = demand_bps,
            .tile = get_tile(to_position({41.15, -8.61})),
            .lat_deg = 41.15F,
            .lon_deg = -8.61F};
  }

  void add_user(std::uint32_t user, std::uint32_t min_rate_bps, std::uint32_t demand_bps = 0,
                UserPhase phase = UserPhase::admitted) {
    planner->add_user(make_report(user, demand_bps), 1, {}, {min_rate_bps}, phase);
  }

  void restart_planner() {
    planner.emplace(network, tunables, get_policy(GetParam()), RegionId{}, epoch);
  }
  void SetUp() override { restart_planner(); }

  PassResult run_epoch(bool confirm = true, bool past_deadline = false) {
    planner->begin_epoch(++epoch);
    connect_needed_nodes(*planner, network, [&](AccessNodeId node) {
      std::vector<UserLease> stored;
      for (const auto& [user, lease] : leases[node]) stored.push_back({user, lease});
      return stored;
    });
    PassResult result = planner->run_pass([&] { return past_deadline; });
    const auto apply_change = [&](AccessNodeId node, const LeaseChange& change) {
      auto& stored = leases[node];
      EXPECT_EQ(change.before,
                stored.contains(change.user) ? std::optional(stored[change.user]) : std::nullopt);
      stored.erase(change.user);
      if (change.after) stored[change.user] = *change.after;
    };
    deliver_changes(*planner, network, confirm ? std::optional(result.pass) : std::nullopt,
                    apply_change);
    return result;
  }

  std::set<AccessNodeId> find_nodes(std::uint32_t user, std::uint16_t min_floor_units = 0) {
    std::set<AccessNodeId> nodes;
    for (auto& [node, stored] : leases) {
      const auto found = stored.find(to_id<UserId>(user));
      if (found != stored.end() && found->second.floor_units >= min_floor_units) nodes.insert(node);
    }
    return nodes;
  }

  /// Sets the floors that other regions hold on each beam of `node`.
  void set_foreign_floors(AccessNodeId node, std::uint16_t floor_units) {
    std::vector<ForeignLoad> loads(network.get_beam_count(node), {0, floor_units, floor_units});
    for (std::size_t beam = 0; beam < loads.size(); ++beam) loads[beam].beam = beam;
    planner->set_foreign_loads(node, loads);
  }

  /// Visits the leases on beams that cover the user when the last plan takes effect.
  template <typename Visitor>
  void visit_covering_leases(UserId user, Visitor visit) {
    for (const BeamPass& pass : coverage.get_view(make_report(0).tile, epoch).passes) {
      const auto found = leases[pass.access_node].find(user);
      if (found != leases[pass.access_node].end() && found->second.beam == pass.beam &&
          pass.start_epoch <= epoch + 2 && epoch + 2 < pass.end_epoch) {
        visit(found->second, pass);
      }
    }
  }

  std::uint64_t get_floor_rate_bps(std::uint32_t user) {
    std::uint64_t rate_bps = 0;
    visit_covering_leases(to_id<UserId>(user), [&](const Lease& lease, const BeamPass&) {
      rate_bps += lease.floor_units * get_unit_rate_bps(lease.cqi);
    });
    return rate_bps;
  }

  /// Returns the rate of the user's caps that the channel supports when the last plan takes effect.
  std::uint64_t get_cap_rate_bps(const TerminalReport& report) {
    std::uint64_t rate_bps = 0;
    visit_covering_leases(report.user, [&](const Lease& lease, const BeamPass& pass) {
      const auto frame =
          compute_satellite_frame(network, pass.access_node, get_epoch_start(epoch + 2));
      const double snr_db = get_clear_sky_snr_db(*frame, get_tile_centre(report.tile), pass.beam);
      if (lease.cqi > get_cqi(snr_db - report.satellite_loss_db)) return;
      rate_bps += lease.cap_units * get_unit_rate_bps(lease.cqi);
    });
    return rate_bps;
  }

  const Network network = make_test_network({.cell_count = 0});
  Tunables tunables;
  CoverageCache coverage{network};
  Epoch epoch = 0;
  std::optional<Planner> planner;
  std::map<AccessNodeId, std::map<UserId, Lease>> leases;
};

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

TEST_P(PlannerTest, HedgesAnUnderservedMinimumBeyondItsLinkLimitForAShortTime) {
  TerminalReport report = make_report(0);
  planner->add_user(report, 1, {}, {.min_rate_bps = 256'000, .max_links = 1}, UserPhase::admitted);
  run_epoch();
  report.underserved = true;
  planner->apply_report(report, 2, {});
  run_epoch();
  EXPECT_EQ(find_nodes(0, 1).size(), 4);
  EXPECT_GE(get_floor_rate_bps(0), 4 * 256'000);
  for (int count = 0; count < 12; ++count) run_epoch();
  EXPECT_EQ(find_nodes(0).size(), 1);
}

TEST_P(PlannerTest, HedgesABoundedNumberOfUsers) {
  constexpr std::uint32_t user_count = 3000;
  for (std::uint32_t user = 0; user < user_count; ++user) {
    TerminalReport report = make_report(user);
    report.underserved = true;
    planner->add_user(report, 1, {}, {.min_rate_bps = 1000}, UserPhase::admitted);
  }
  run_epoch();
  int hedged_count = 0;
  for (std::uint32_t user = 0; user < user_count; ++user)
    hedged_count += find_nodes(user, 1).size() > 1;
  EXPECT_EQ(hedged_count, 1024);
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

TEST_P(PlannerTest, SplitsAMinimumThatNoBeamHolds) {
  add_user(0, 900'000'000);
  run_epoch();
  EXPECT_GE(find_nodes(0, 1).size(), 2);
  EXPECT_GE(get_floor_rate_bps(0), 900'000'000);
}

TEST_P(PlannerTest, RemovesTheFloorOfASilentUserUntilItReports) {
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

TEST_P(PlannerTest, IgnoresFeedbackThatCrossesAMoveOfTheMinimum) {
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

TEST(MinimumSplitTest, UsesAnAvoidedNodeOnlyIfTheOthersDoNotSuffice) {
  std::vector<Candidate> candidates;
  for (const int free_units : {100, 200, 900}) {
    candidates.push_back({.node = to_id<AccessNodeId>(candidates.size()),
                          .cqi = 5,
                          .avoided = free_units == 900,
                          .free_floor_units = free_units,
                          .score = 1});
  }
  const auto find_floors = [&](std::uint32_t unit_count) {
    const UserState user{
        .terms = {.min_rate_bps = unit_count * get_unit_rate_bps(5), .max_links = 2}};
    std::vector<int> floors;
    for (const FloorPart& part : find_split(user, candidates).value_or(MinimumSplit{})) {
      floors.push_back(part.floor_units);
    }
    return floors;
  };
  EXPECT_THAT(find_floors(300), ElementsAre(200, 100));
  EXPECT_THAT(find_floors(1000), ElementsAre(850, 150));
  EXPECT_THAT(find_floors(1101), testing::IsEmpty());
}

TEST_P(PlannerTest, SplitsALargeDemandAcrossThreeLinks) {
  add_user(0, 0, 3'000'000'000);
  run_epoch();
  EXPECT_EQ(
      std::ranges::count_if(planner->find_user(UserId{0})->links, &PlannedLink::carries_traffic),
      3);
}

TEST_P(PlannerTest, SuspendsWhatDoesNotFitAndResumesItBeforeANewcomer) {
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

TEST_P(PlannerTest, SuspendedMinimumUsesAllItsLinksAndResumesInThePassAfterALoadFalls) {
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

TEST_P(PlannerTest, MinimumInAShortageHasNoTrafficBesideItsFloor) {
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

TEST_P(PlannerTest, PartsOfASplitMinimumAreCapsAndNotRestorable) {
  add_user(0, 700'000'000, 2'000'000'000);
  run_epoch();
  ASSERT_GT(find_nodes(0, 1).size(), 1);
  for (const AccessNodeId node : find_nodes(0, 1)) {
    const Lease& lease = leases[node][UserId{0}];
    EXPECT_EQ(lease.cap_units, lease.floor_units);
    EXPECT_FALSE(lease.restorable);
  }
}

TEST_P(PlannerTest, ProbationEndsWithAReportAndNoFailoverChangesIt) {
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

TEST_P(PlannerTest, LeaseOfASuspendedMinimumStatesItsUnits) {
  run_epoch();
  for (const auto& [node, stored] : leases) set_foreign_floors(node, units_per_beam - 1);
  add_user(0, 2'000'000);
  ASSERT_THAT(run_epoch().events, ElementsAre(UserEvent{UserId{0}, Kind::suspended}));
  const Lease& lease = planner->find_user(UserId{0})->links.front().lease;
  EXPECT_EQ(lease.minimum_units, get_required_units(2'000'000, lease.cqi));
}

TEST_P(PlannerTest, SplitKeepsItsSizesWhileTheyFit) {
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

TEST_P(PlannerTest, DeclaresAShortageIfOnlyALostNodeHasRoom) {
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

TEST_P(PlannerTest, ShortageOutlastsTheRestartOfAnAccessNode) {
  add_user(0, 256'000);
  run_epoch();
  for (const auto& [node, stored] : std::exchange(leases, {})) {
    planner->declare_shortage(node);
    planner->disconnect_node(node);
  }
  run_epoch();
  EXPECT_TRUE(planner->is_in_shortage(UserId{0}));
}

TEST_P(PlannerTest, RemovesAnUnusedFloorAtTheEdgeOfACellAlthoughItsUserReports) {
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
    EXPECT_EQ(link.lease, Lease{.restorable = true});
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

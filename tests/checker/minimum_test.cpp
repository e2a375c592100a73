// Plants displaced, starved and intermittently served minimums, and the cases that excuse them.
#include "checker/planted_history.hpp"

namespace skylease::checker {
namespace {

using enum AdmissionEvent;
using testing::HasSubstr;

/// User 0 loses its units on cell A in epoch 100, and is served on cell B from epoch 102.
class DisplacementTest : public PlantedHistoryTest {
 protected:
  DisplacementTest() {
    admit_user(0, min_rate_bps, 2s);
    add_link(0, cell_b, 10'165ms);
    add_grant(0, cell_a, {20, 100});
    add_grant(0, cell_b, {102, end_epoch});
  }

  void revoke_grant() { add_grant(0, cell_a, {100, 100}, 0, 0); }

  /// Admits user 1 with a minimum of `unit_count` units, and moves it to cell A in epoch 103.
  AdmissionRecord& add_successor(int unit_count, Time admission_time) {
    admit_user(1, unit_count * get_unit_rate_bps(granted_cqi), admission_time);
    add_grant(1, cell_c, {get_epoch(admission_time), 103}, 0, unit_count);
    add_grant(1, cell_a, {103, end_epoch}, 0, unit_count);
    return admissions.back();
  }

  /// Like `add_successor` with a whole beam, but user 1 is suspended until epoch 103.
  AdmissionRecord& add_waiting_successor(Time admission_time) {
    AdmissionRecord& admission = add_successor(units_per_beam, admission_time);
    grants.erase(grants.end() - 2);
    add_event(1, admission_time, suspended);
    return admission;
  }

  /// Repeats `admission` at `time`, with the epoch of `time` as its admission epoch.
  AdmissionRecord& lower_rank(AdmissionRecord admission, Time time) {
    admission.time = time;
    admission.admission_epoch = get_epoch(time);
    return admissions.emplace_back(admission);
  }

  const Counts one_displacement = {{"displaced_minimum", 1}};
};

TEST_F(DisplacementTest, HandoverMustHaveNoGap) {
  revoke_grant();
  EXPECT_EQ(count_violations(), one_displacement);
  EXPECT_THAT(check_run().text,
              HasSubstr("user 0, access node 1 (a): fell under its minimum of 814300 bit/s "
                        "(priority 0, admission epoch 20) for epochs [100, 102) without a notice"));
  add_grant(0, cell_b, {100, 102});
  EXPECT_EQ(count_violations(), Counts{});
  EXPECT_EQ(count_exemptions(), Counts{});
}

TEST_F(DisplacementTest, GrantThatWouldHaveFailedIsNotDisplaced) {
  revoke_grant();
  FaultRecord& kill = add_fault("kill", Role::access_node, cell_a, 10'099ms);
  EXPECT_EQ(count_violations(), Counts{});
  kill.start += 1ms;
  EXPECT_EQ(count_violations(), one_displacement);
}

TEST_F(DisplacementTest, RadioLossExcusesAMissedMapButNoRevocation) {
  scenario.relay = {{.loss = 0.1}, {.end = 9s, .radio_loss = 0.1}};
  EXPECT_EQ(count_violations(), one_displacement);
  scenario.relay.back().end = 10s;
  EXPECT_EQ(count_violations(), Counts{});
  EXPECT_EQ(count_exemptions(), (Counts{{"delayed_map", 1}}));
  revoke_grant();
  EXPECT_EQ(count_violations(), one_displacement);
}

TEST_F(DisplacementTest, EndOfAnEarlierLinkToTheNodeIsNoWithdrawal) {
  scenario.relay = {{.radio_loss = 0.1}};
  grants.front().start_epoch = 99;
  add_grant(0, cell_c, {20, 99});
  links.front().start = 9860ms;
  add_link(0, cell_a, 2s, 9860ms, LinkEndReason::link_limit);
  EXPECT_EQ(count_violations()["displaced_minimum"], 0);
  links.front().end = 10s;
  links.front().end_reason = LinkEndReason::link_limit;
  EXPECT_EQ(count_violations()["displaced_minimum"], 1);
}

TEST_F(DisplacementTest, OnlyAFaultOfTheServingNodeExcusesAMissedMap) {
  add_fault("kill", Role::gateway, 0, 9800ms);
  add_fault("pause", Role::access_node, cell_c, 9700ms, 9800ms);
  EXPECT_EQ(count_violations(), one_displacement);
  add_fault("pause", Role::access_node, cell_a, 9700ms, 9800ms);
  EXPECT_EQ(count_exemptions(), (Counts{{"delayed_map", 1}}));
}

TEST_F(DisplacementTest, LateMapIsReportedApartOnlyWhereComputingTakesTime) {
  generator_lags.push_back({9950ms, 60ms});
  summary.models_cpu_time = true;
  EXPECT_EQ(count_exemptions(), (Counts{{"cpu_late_map", 1}}));
  summary.models_cpu_time = false;
  EXPECT_EQ(count_violations(), one_displacement);
  summary.simulated = false;
  EXPECT_EQ(count_violations(), Counts{});
  EXPECT_THAT(check_run().text, testing::ContainsRegex("Exemptions used +cpu_late_map 1\n"));
}

TEST_F(DisplacementTest, LateMapNeedsARecordedLagThatLinksSurvive) {
  summary.simulated = false;
  EXPECT_EQ(count_violations(), one_displacement);
  for (const auto& [time, lag, is_excused] : {std::tuple(9950ms, 9ms, false),
                                              {9950ms, 10ms, true},
                                              {8990ms, 10ms, false},
                                              {10'000ms, 60ms, false},
                                              {9950ms, 1200ms, true},
                                              {9950ms, 1201ms, false}}) {
    generator_lags = {{time, lag}};
    EXPECT_EQ(count_violations(), is_excused ? Counts{} : one_displacement) << lag.count();
  }
}

TEST_F(DisplacementTest, FalseAnnouncementOfNoGatewayIsNoExcuse) {
  scenario.relay = {{.radio_loss = 0.1}};
  links.front().end = 10s;
  links.front().end_reason = LinkEndReason::no_gateway;
  EXPECT_EQ(count_violations(), one_displacement);
  EXPECT_EQ(count_lost_epochs(), (Counts{{"false_gateway_loss", 2}}));
}

TEST_F(DisplacementTest, RecentFailureOfTheReplacementIsExcused) {
  revoke_grant();
  GrantRecord& replacement = add_grant(0, cell_c, {80, 101});
  FaultRecord& kill = add_fault("kill", Role::access_node, cell_c, 9850ms);
  EXPECT_EQ(count_violations(), Counts{});
  EXPECT_EQ(count_exemptions(), (Counts{{"failed_replacement", 1}}));
  kill.start = 8850ms;
  replacement.end_epoch = 91;
  EXPECT_EQ(count_violations(), one_displacement);
}

TEST_F(DisplacementTest, FailedGrantUnderTheMinimumIsNoReplacement) {
  revoke_grant();
  add_grant(0, cell_c, {80, 101}, 0, min_rate_units - 1);
  add_fault("kill", Role::access_node, cell_c, 9850ms);
  EXPECT_EQ(count_violations(), one_displacement);
}

TEST_F(DisplacementTest, GrantThatFollowedAFailureMayEndOnlyBeforeItsDetection) {
  revoke_grant();
  grants.front().start_epoch = 97;
  add_grant(0, cell_c, {20, 99});
  FaultRecord& cut = add_fault("cut", Role::access_node, cell_c, 9600ms);
  EXPECT_EQ(count_exemptions(), (Counts{{"failed_replacement", 1}}));
  cut.start -= 1ms;
  EXPECT_EQ(count_violations(), one_displacement);
}

TEST_F(DisplacementTest, ReplacementMayFailInTheEpochInWhichItWouldFirstWork) {
  revoke_grant();
  add_fade(0s, 9600ms, {.blocked = true});
  grants.front().start_epoch = 96;
  GrantRecord& replacement = add_grant(0, cell_c, {20, 99});
  FaultRecord& kill = add_fault("kill", Role::access_node, cell_c, 9600ms);
  EXPECT_EQ(count_violations()["displaced_minimum"], 0);
  EXPECT_EQ(count_exemptions()["failed_replacement"], 1);
  kill.start -= 1ms;
  EXPECT_EQ(count_violations()["displaced_minimum"], 1);
  kill.start += 1ms;
  replacement.rate_bps = min_rate_units * get_unit_rate_bps(max_cqi) + 1;
  EXPECT_EQ(count_violations()["displaced_minimum"], 1);
}

TEST_F(DisplacementTest, LaterArrivalAfterAPreemptionByAnEarlierOneIsNoOvercommit) {
  revoke_grant();
  add_event(0, 10s, suspended);
  add_waiting_successor(3s);
  admit_user(2, units_per_beam * get_unit_rate_bps(granted_cqi), 1s);
  add_grant(2, cell_a, {100, 103}, 0, units_per_beam - min_rate_units);
  EXPECT_EQ(count_violations()["overcommit"], 1);
  add_grant(2, cell_a, {100, 103}, units_per_beam - 1, 1);
  EXPECT_EQ(count_violations()["overcommit"], 0);
}

TEST_F(DisplacementTest, PreemptionByAHigherRankNeedsANoticeInTheFirstLostEpoch) {
  plants_shortage = true;
  revoke_grant();
  add_successor(units_per_beam - min_rate_units + 1, 1s);
  add_event(0, 10'100ms, suspended);
  EXPECT_EQ(count_violations(), one_displacement);
  admissions.back().time -= 1ms;
  EXPECT_EQ(count_violations(), Counts{});
  EXPECT_EQ(count_exemptions(), (Counts{{"preemption", 1}}));
}

TEST_F(DisplacementTest, FloorIsPreemptedWholeUntilALowerMinimumIsAcknowledged) {
  revoke_grant();
  add_event(0, 9s, request, 2, min_rate_bps / 2);
  add_event(0, 10s, suspended, 2);
  add_waiting_successor(1s);
  grants.back().units.unit_count = units_per_beam - min_rate_units + 1;
  grants.back().rate_bps = grants.back().units.unit_count * get_unit_rate_bps(granted_cqi);
  EXPECT_EQ(count_violations()["displaced_minimum"], 0);
  add_event(0, 9200ms, admitted, 2, min_rate_bps / 2);
  EXPECT_EQ(count_violations()["displaced_minimum"], 1);
}

TEST_F(DisplacementTest, VersionThatIsDiscardedAndThenAdoptedCountsOnce) {
  revoke_grant();
  add_event(0, 10s, suspended);
  add_waiting_successor(1s);
  grants.back().units.unit_count = units_per_beam / 2;
  grants.back().rate_bps = units_per_beam / 2 * get_unit_rate_bps(granted_cqi);
  grants.emplace_back(GrantRecord(grants.back())).adopted = false;
  EXPECT_EQ(count_violations()["displaced_minimum"], 1);
}

/// Only cell A records that user 2, of a higher rank, fills its beam in epoch 100.
class UnobservedFloorTest : public DisplacementTest {
 protected:
  UnobservedFloorTest() {
    revoke_grant();
    add_event(0, 10s, suspended);
    admit_user(2, units_per_beam * get_unit_rate_bps(granted_cqi), 1s, cell_c);
    add_grant(2, cell_c, {10, end_epoch}, 0, units_per_beam);
    floors = {{100, UserId{2}, AccessNodeId{cell_a}, units_per_beam, 0, granted_cqi}};
  }

  int count_displacements() const { return count_violations()["displaced_minimum"]; }
};

TEST_F(UnobservedFloorTest, EndOfALinkHidesOnlyTheFloorOfItsNode) {
  LinkRecord& link = add_link(2, cell_b, 1s, 9100ms, LinkEndReason::link_limit);
  EXPECT_EQ(count_displacements(), 1);
  link.access_node = AccessNodeId{cell_a};
  EXPECT_EQ(count_displacements(), 0);
  link.end -= 1ms;
  EXPECT_EQ(count_displacements(), 1);
}

TEST_F(UnobservedFloorTest, RadioLossHidesAFloorOnlyWithinOneSecondOfARecordedGrant) {
  scenario.relay = {{.radio_loss = 0.1}};
  GrantRecord& grant = add_grant(2, cell_a, {80, 90}, min_rate_units);
  EXPECT_EQ(count_displacements(), 1);
  ++grant.end_epoch;
  EXPECT_EQ(count_displacements(), 0);
}

TEST_F(UnobservedFloorTest, FloorCountsForOneSecondAfterItsRelease) {
  add_fault("kill", Role::terminal_host, 1, 9900ms);
  add_event(2, 9100ms, released, 2);
  EXPECT_EQ(count_displacements(), 0);
  admissions.back().time -= 1ms;
  EXPECT_EQ(count_displacements(), 1);
}

TEST_F(UnobservedFloorTest, FloorsMustFitBesideTheRecordedOnes) {
  add_fault("kill", Role::terminal_host, 1, 9900ms);
  admit_user(1, get_unit_rate_bps(granted_cqi), 3s);
  add_grant(1, cell_a, {30, end_epoch}, min_rate_units, 1);
  EXPECT_EQ(count_displacements(), 1);
  --floors[0].unit_count;
  EXPECT_EQ(count_displacements(), 0);
}

TEST_F(UnobservedFloorTest, LaterArrivalAfterAnUnobservedPreemptionIsNoOvercommit) {
  add_waiting_successor(3s);
  EXPECT_EQ(count_violations()["overcommit"], 1);
  add_fault("kill", Role::terminal_host, 1, 9900ms);
  EXPECT_EQ(count_violations()["overcommit"], 0);
}

TEST_F(UnobservedFloorTest, FloorsCountOnlyForHigherRanksThatCannotRecord) {
  AdmissionRecord& admission = admissions.back();
  EXPECT_EQ(count_displacements(), 1);
  FaultRecord& kill = add_fault("kill", Role::terminal_host, 1, 9900ms);
  EXPECT_EQ(count_displacements(), 0);
  EXPECT_EQ(count_exemptions()["unobserved_preemption"], 1);
  kill.start = 8s;
  EXPECT_EQ(count_displacements(), 1);
  kill.start = 9900ms;
  ++floors[0].cqi;
  EXPECT_EQ(count_displacements(), 1);
  --floors[0].cqi;
  admission.admission_epoch = 50;
  EXPECT_EQ(count_displacements(), 1);
}

TEST_F(DisplacementTest, RankIsPriorityThenLatestAdmissionEpoch) {
  plants_shortage = true;
  revoke_grant();
  add_event(0, 10s, suspended);
  AdmissionRecord& successor = add_successor(units_per_beam, 3s);
  EXPECT_EQ(count_violations(), one_displacement);
  successor.priority = 1;
  EXPECT_EQ(count_violations(), Counts{});
  successor.priority = 0;
  add_event(0, 5s, admitted);
  EXPECT_EQ(count_violations(), one_displacement);
  admissions.back().admission_epoch = 50;
  EXPECT_EQ(count_violations(), Counts{});
}

TEST_F(DisplacementTest, PriorityThatIsRaisedAgainAtOnceStillPermitsAPreemption) {
  plants_shortage = true;
  const auto plant_priority = [this](Time time, std::uint8_t priority) -> AdmissionRecord& {
    add_event(0, time, admitted);
    admissions.back().priority = priority;
    return admissions.back();
  };
  for (AdmissionRecord& row : admissions) row.priority = 3;
  revoke_grant();
  AdmissionRecord& lowered = plant_priority(9880ms, 1);
  AdmissionRecord& raised = plant_priority(9990ms, 3);
  add_event(0, 10s, suspended);
  add_successor(units_per_beam, 3s).priority = 2;
  EXPECT_EQ(count_violations()["displaced_minimum"], 0);
  lowered.time -= 100ms;
  raised.time -= 100ms;
  EXPECT_EQ(count_violations()["displaced_minimum"], 1);
}

TEST_F(DisplacementTest, PreemptorKeepsItsRankForTwoEpochs) {
  plants_shortage = true;
  revoke_grant();
  add_event(0, 10s, suspended);
  AdmissionRecord& lowered = lower_rank(add_successor(units_per_beam, 1s), 10'200ms);
  EXPECT_EQ(count_violations(), Counts{});
  lowered.time -= 1ms;
  EXPECT_EQ(count_violations(), (Counts{{"displaced_minimum", 1}, {"overcommit", 1}}));
}

TEST_F(DisplacementTest, DisplacedUserHasTheLastRankBeforeItsFirstLostEpoch) {
  plants_shortage = true;
  revoke_grant();
  AdmissionRecord& lowered = lower_rank(admissions.back(), 9999ms);
  add_event(0, 10s, suspended);
  add_successor(units_per_beam, 3s);
  EXPECT_EQ(count_violations(), Counts{});
  lowered.time += 1ms;
  EXPECT_EQ(count_violations(), one_displacement);
}

TEST_F(DisplacementTest, HandoverOfAnEarlierArrivalMustFillTheBeamInTheFirstLostEpoch) {
  constexpr int unit_count = units_per_beam - min_rate_units + 1;
  revoke_grant();
  add_event(0, 10s, suspended);
  add_waiting_successor(3s);
  admit_user(2, unit_count * get_unit_rate_bps(granted_cqi), 1s);
  add_grant(2, cell_c, {10, end_epoch}, 0, unit_count);
  add_grant(2, cell_a, {100, 103}, 0, unit_count);
  EXPECT_EQ(count_violations()["overcommit"], 0);
  grants.pop_back();
  add_grant(2, cell_a, {100, 103}, 0, unit_count - 1);
  EXPECT_EQ(count_violations()["overcommit"], 1);
  grants.pop_back();
  add_grant(2, cell_a, {101, 103}, 0, unit_count);
  EXPECT_EQ(count_violations()["overcommit"], 1);
}

TEST_F(DisplacementTest, OnlyTheUnitOfAUserThatLostALinkFillsTheBeam) {
  plants_shortage = true;
  revoke_grant();
  add_event(0, 10s, suspended);
  add_successor(units_per_beam - min_rate_units, 1s);
  admit_user(2, 0);
  add_grant(2, cell_a, {103, 105}, units_per_beam - 1, 1);
  EXPECT_EQ(count_violations(), one_displacement);
  add_link(2, cell_c, 1s, 9900ms, LinkEndReason::map_timeout);
  EXPECT_EQ(count_exemptions(), (Counts{{"preemption", 1}}));
}

TEST_F(DisplacementTest, FloorOfAServedMinimumContainsNoFirstUnit) {
  plants_shortage = true;
  revoke_grant();
  add_event(0, 10s, suspended);
  add_successor(units_per_beam - min_rate_units, 1s);
  add_link(1, cell_c, 1s, 9900ms, LinkEndReason::map_timeout);
  EXPECT_EQ(count_violations(), one_displacement);
}

TEST_F(DisplacementTest, PreemptionByTheFirstUnitOfALaterArrivalIsNoOvercommit) {
  constexpr int unit_count = units_per_beam - min_rate_units;
  revoke_grant();
  add_event(0, 10s, suspended);
  add_waiting_successor(3s);
  add_grant(1, cell_a, {100, 102}, units_per_beam - 1, 1);
  admit_user(2, unit_count * get_unit_rate_bps(granted_cqi), 1s);
  add_grant(2, cell_c, {103, end_epoch}, 0, unit_count);
  add_grant(2, cell_a, {100, 103}, 0, unit_count);
  EXPECT_EQ(count_violations()["overcommit"], 1);
  add_link(1, cell_c, 3s, 9900ms, LinkEndReason::map_timeout);
  EXPECT_EQ(count_violations()["overcommit"], 1) << "cell A recorded no first unit";
  floors = {{100, UserId{1}, AccessNodeId{cell_a}, 1, 0, granted_cqi, false}};
  EXPECT_EQ(count_violations()["overcommit"], 1) << "the recorded floor is that of a minimum";
  floors[0].is_first_unit = true;
  EXPECT_EQ(count_violations()["overcommit"], 0);
  grants.pop_back();
  add_grant(2, cell_a, {100, 103}, 0, unit_count - 1);
  add_grant(1, cell_a, {100, 102}, units_per_beam - 2, 1);
  EXPECT_EQ(count_violations()["overcommit"], 1) << "only one unit of user 1 may preempt";
}

TEST_F(DisplacementTest, LaterArrivalMayTakeUnitsThatWouldNotHaveServedTheMinimum) {
  revoke_grant();
  std::ranges::find(grants, 20, &GrantRecord::start_epoch)->units.unit_count = 2;
  std::ranges::find(grants, 20, &GrantRecord::start_epoch)->rate_bps =
      2 * get_unit_rate_bps(granted_cqi);
  add_waiting_successor(3s);
  const auto count_overcommits = [&](int previous_units, int remaining_units) {
    add_grant(0, cell_b, {20, 100}, 0, previous_units);
    add_grant(0, cell_b, {100, 102}, 0, remaining_units);
    const auto count = count_violations()["overcommit"];
    EXPECT_EQ(count_exemptions()["immaterial_beam"], 1 - count);
    grants.resize(grants.size() - 2);
    return count;
  };
  EXPECT_EQ(count_overcommits(min_rate_units, min_rate_units - 3), 0);
  EXPECT_EQ(count_overcommits(min_rate_units, min_rate_units - 2), 1) << "cell A would have served";
  EXPECT_EQ(count_overcommits(min_rate_units - 1, 1), 1) << "the minimum depended on cell A";
  add_link(0, cell_a, 2s, 10s, LinkEndReason::link_limit);
  EXPECT_EQ(count_overcommits(min_rate_units - 1, 1), 0) << "the terminal evicted cell A";
  EXPECT_EQ(count_overcommits(min_rate_units, min_rate_units - 2), 1) << "cell A would have served";
  add_grant(0, cell_c, {100, 102}, 0, 1);
  EXPECT_EQ(count_overcommits(min_rate_units, min_rate_units - 3), 0) << "it has only two links";
  EXPECT_EQ(count_overcommits(min_rate_units, min_rate_units - 2), 1)
      << "A and B would have served";
  scenario.populations[0].max_links = 3;
  EXPECT_EQ(count_overcommits(min_rate_units, min_rate_units - 3), 1) << "it has three links";
}

TEST_F(DisplacementTest, LateFirstGrantOfALaterAdmissionIsAnOvercommitUnlessItHasPriority) {
  revoke_grant();
  AdmissionRecord& successor = add_waiting_successor(3s);
  EXPECT_EQ(count_violations()["overcommit"], 1);
  EXPECT_THAT(check_run().text,
              HasSubstr("User 1 (priority 0, admission epoch 30) got 10000 units"));
  successor.priority = 1;
  EXPECT_EQ(count_violations()["overcommit"], 0);
}

TEST_F(DisplacementTest, LaterArrivalMayTakeTheUnitsOfAUserThatHasLeftTheBeam) {
  const int other_units = units_per_beam - min_rate_units;
  revoke_grant();
  admit_user(2, other_units * get_unit_rate_bps(granted_cqi), 1s);
  add_grant(2, cell_a, {20, 102}, min_rate_units, other_units);
  add_grant(2, cell_c, {102, end_epoch}, 0, other_units);
  add_waiting_successor(3s);
  GrantRecord& successor = grants.back();
  const auto count_overcommits = [&](int unit_count) {
    successor.units.unit_count = unit_count;
    successor.rate_bps = unit_count * get_unit_rate_bps(granted_cqi);
    return count_violations()["overcommit"];
  };
  EXPECT_EQ(count_overcommits(other_units), 0);
  EXPECT_EQ(count_overcommits(other_units + 1), 1);
}

TEST_F(DisplacementTest, OvercommitInAFadeMustLastForOverTwoSeconds) {
  revoke_grant();
  add_waiting_successor(3s);
  add_fade(0s, 30s, {.rain_loss_db = 1});
  grants[1].start_epoch = 120;
  EXPECT_EQ(count_violations()["overcommit"], 0);
  ++grants[1].start_epoch;
  EXPECT_EQ(count_violations()["overcommit"], 1);
}

TEST_F(DisplacementTest, FadeExcusesNoOvercommitByARecentArrival) {
  revoke_grant();
  add_waiting_successor(9s);
  add_fade(0s, 30s, {.rain_loss_db = 1});
  grants[1].start_epoch = 120;
  EXPECT_EQ(count_violations()["overcommit"], 1);
}

/// User 1, a train of a higher rank, preempts user 0. It starts to use cell A in epoch 103.
class MovingSuccessorTest : public DisplacementTest {
 protected:
  MovingSuccessorTest() {
    scenario.populations.front().count = 1;
    PopulationSpec& trains = scenario.populations.emplace_back(scenario.populations.front());
    trains.name = "trains";
    trains.kind = UserKind::train;
    trains.count = 3;
    trains.speed_kmh = 500;
    trains.routes = {{{44.9, 5}, {45.1, 5}}};
    revoke_grant();
    add_event(0, 10s, suspended);
    add_successor(units_per_beam, 1s);
    summary.end = 11s;
    for (GroundCell& cell : scenario.ground_cells) cell.radius_km = 100;
  }

  /// Moves cell A and user 0 ahead of user 1, which then enters that cell at about 9 s.
  void move_cell_ahead() {
    const Vec3 position = record_run().world.get_position(UserId{1}, 162);
    scenario.ground_cells.front() = {"a", position, 1};
    scenario.populations.front().area.centre = to_lat_lon(position);
  }
};

TEST_F(MovingSuccessorTest, HigherRankThatMovesInIsAnOvercommit) {
  EXPECT_EQ(count_violations(), Counts{});
  move_cell_ahead();
  EXPECT_EQ(count_violations(), (Counts{{"overcommit", 1}}));
}

TEST_F(MovingSuccessorTest, HandoverOfALaterArrivalExcusesNoOvercommit) {
  move_cell_ahead();
  grants.pop_back();
  add_grant(1, cell_a, {100, end_epoch}, 0, units_per_beam);
  EXPECT_EQ(count_violations(), (Counts{{"overcommit", 1}}));
  lower_rank(admissions.back(), 9900ms);
  EXPECT_EQ(count_violations(), (Counts{{"overcommit", 1}}));
}

TEST_F(DisplacementTest, CustomerThatReturnsWithinTheHysteresisIsNoLaterArrival) {
  revoke_grant();
  add_event(0, 10s, suspended);
  add_successor(units_per_beam, 500ms);
  lower_rank(admissions.back(), 800ms);
  scenario.populations.front().external = true;
  scenario.ground_cells.front().radius_km = 1;
  summary.end = 11s;
  // Cell A ends at 45.009 degrees. User 1 enters it in the epochs 8 and 95.
  const auto count_overcommits = [&](double outside_lat_deg) {
    RecordedRun run = record_run();
    const std::tuple<std::uint32_t, Epoch, double> positions[] = {
        {0, 0, 45}, {1, 0, 45.01}, {1, 8, 45.0088}, {1, 50, outside_lat_deg}, {1, 95, 45.0088}};
    for (const auto& [user, epoch, lat_deg] : positions) {
      ExternalRecord record{.epoch = epoch, .user = to_id<UserId>(user)};
      set_position(record, {lat_deg, 5});
      run.world.get_external_users().add_record(record);
    }
    const Verdict verdict =
        check_history(run.scenario, run.network, run.world, run.history, Threading::single_thread);
    const nlohmann::json report = nlohmann::json::parse(verdict.report_json);
    const int count = report["violations"]["overcommit"];
    EXPECT_EQ(report["excused"]["entry_hysteresis"], 1 - count);
    return count;
  };
  EXPECT_EQ(count_overcommits(45.0096), 0);
  EXPECT_EQ(count_overcommits(45.0098), 1);
}

/// Only cell A exists. User 3 needs all of it but one minimum's units, for which users 0 to 2
/// compete. User 0 is admitted at 9 s and suspended from then on.
class StarvationTest : public PlantedHistoryTest {
 protected:
  StarvationTest() {
    scenario.ground_cells.resize(1);
    constexpr int unit_count = units_per_beam - min_rate_units;
    admit_user(3, unit_count * get_unit_rate_bps(max_cqi));
    add_grant(3, cell_a, {10, end_epoch}, min_rate_units, unit_count, max_cqi);
    admit_waiter(0, 9s);
  }

  void admit_waiter(int user, Time time, std::uint8_t priority = 0) {
    const std::uint32_t sequence = get_epoch(time);
    add_event(user, time, admitted, sequence, min_rate_units * get_unit_rate_bps(max_cqi));
    admissions.back().priority = priority;
    add_event(user, time, suspended, sequence);
  }

  void serve_user(int user, EpochSpan epochs) {
    add_grant(user, cell_a, epochs, 0, min_rate_units, max_cqi);
  }

  /// Users 1 and 2, of a higher priority, hold the units in turn for 2 epochs, `gap` epochs apart.
  /// Each is admitted `lead` epochs before its grant, and released `lag` epochs after it.
  void plant_turnover(Epoch gap, Epoch lead, Epoch lag) {
    int user = 1;
    for (Epoch epoch = 80; epoch < end_epoch; epoch += gap + 2, user = 3 - user) {
      admit_waiter(user, get_epoch_start(epoch - lead), 1);
      serve_user(user, {epoch, epoch + 2});
      add_event(user, get_epoch_start(epoch + 2 + lag), released, epoch);
    }
  }
};

TEST_F(StarvationTest, FreedUnitsMustGoToTheHighestRankedWaiter) {
  plants_shortage = true;
  admit_waiter(1, 1s);
  serve_user(1, {10, 150});
  add_event(1, 15s, released, 11);
  admit_waiter(2, 10s);
  serve_user(2, {153, end_epoch});
  EXPECT_EQ(count_violations(), (Counts{{"overcommit", 5}, {"unserved_minimum", 1}}));
  EXPECT_THAT(check_run().text, HasSubstr("lower ranks hold 100 units, last user 2"));
  admissions.end()[-2].admission_epoch = 1;
  EXPECT_EQ(count_violations(), (Counts{{"overcommit", 5}}));
}

TEST_F(StarvationTest, LowerRankKeepsUnitsThatItHeldBeforeTheWait) {
  plants_shortage = true;
  admissions.end()[-2].admission_epoch = 1;
  admit_waiter(1, 1s);
  serve_user(1, {10, end_epoch});
  EXPECT_EQ(count_violations(), (Counts{{"overcommit", 5}}));
}

TEST_F(StarvationTest, ReleasedUnitsAreNotSpareIfAWaiterGetsThemWithinFiveEpochs) {
  plants_shortage = true;
  plant_turnover(5, 5, 0);
  EXPECT_EQ(count_violations(), (Counts{{"overcommit", 4}}));
}

TEST_F(StarvationTest, UnitsThatAreIdleForSixEpochsAreSpare) {
  plants_shortage = true;
  plant_turnover(6, 6, 0);
  EXPECT_EQ(count_violations(), (Counts{{"overcommit", 4}, {"unserved_minimum", 1}}));
}

TEST_F(StarvationTest, UnitsThatAreFreedBeforeTheirNextUserWaitsAreSpare) {
  plants_shortage = true;
  plant_turnover(5, 4, 0);
  EXPECT_EQ(count_violations(), (Counts{{"overcommit", 4}, {"unserved_minimum", 1}}));
}

TEST_F(StarvationTest, UnitsAreNotSpareInAMapThatPrecededTheirRelease) {
  // The units are idle in every second epoch, and their next user does not wait for them.
  const auto plant_releases = [&](Duration lead) {
    for (Epoch epoch = 80; epoch < end_epoch; epoch += 2) {
      admit_waiter(1, get_epoch_start(epoch), 1);
      GrantRecord& grant = add_grant(1, cell_a, {epoch, epoch + 1}, 0, min_rate_units, max_cqi);
      grant.received = grant.sent + 5ms;
      add_event(1, get_epoch_start(epoch + 1) - lead, released, epoch);
    }
  };
  const auto previous_rows = std::pair(admissions, grants);
  plant_releases(49ms);
  EXPECT_EQ(count_violations()["unserved_minimum"], 0);
  EXPECT_THAT(check_run().text, HasSubstr("release_after_map 1"));
  std::tie(admissions, grants) = previous_rows;
  plant_releases(50ms);
  EXPECT_EQ(count_violations()["unserved_minimum"], 1);
}

TEST_F(StarvationTest, WithdrawnUnitsAreSpare) {
  plant_turnover(5, 5, 1);
  EXPECT_GT(count_violations()["unserved_minimum"], 0);
}

/// User 0 is unserved in epochs [100, 115) and for a further `second_gap`.
class IntermittentServiceTest : public PlantedHistoryTest {
 protected:
  IntermittentServiceTest() { admit_user(0, min_rate_bps); }

  int count_unserved_periods(EpochSpan second_gap) {
    grants.clear();
    add_grant(0, cell_a, {10, 100});
    add_grant(0, cell_a, {115, second_gap.start});
    add_grant(0, cell_a, {second_gap.end, end_epoch});
    return count_violations()["unserved_minimum"];
  }
};

TEST_F(IntermittentServiceTest, GapsMayAddUpToTwoSecondsOfAnyFive) {
  EXPECT_EQ(count_unserved_periods({145, 150}), 0);
  EXPECT_EQ(count_unserved_periods({145, 151}), 0);
  EXPECT_EQ(count_unserved_periods({144, 150}), 1);
}

TEST_F(IntermittentServiceTest, NewDropSeparatesGaps) {
  add_link(0, cell_b, 1s);
  add_fault("kill", Role::access_node, cell_b, 13s);
  EXPECT_EQ(count_unserved_periods({135, 150}), 0);
}

TEST_F(IntermittentServiceTest, OnlyTheStartOfAFadeSeparatesGaps) {
  add_fade(5s, 13s, {.rain_loss_db = 1});
  EXPECT_EQ(count_unserved_periods({135, 150}), 1);
  scenario.fades.back().start = 12s;
  EXPECT_EQ(count_unserved_periods({135, 150}), 0);
}

}  // namespace
}  // namespace skylease::checker

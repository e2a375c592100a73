// Plants each violation of a deadline, and near misses that must not count.
#include "checker/planted_history.hpp"

namespace skylease::checker {
namespace {

using enum AdmissionEvent;

class DeadlineTest : public PlantedHistoryTest {
 protected:
  void delay_last_grant() {
    ++grants.back().start_epoch;
    grants.back().received += epoch_duration;
  }

  /// Leaves cell A alone, with user 1 on all of it, and suspends user 0 from 10 s. The minimum of
  /// user 1 needs all but `spare_units`; that of user 0 needs 100.
  void plant_suspension(int spare_units) {
    scenario.ground_cells.resize(1);
    admit_user(0, 100 * get_unit_rate_bps(max_cqi), 9s);
    add_event(0, 10s, suspended);
    admit_user(1, (units_per_beam - spare_units) * get_unit_rate_bps(max_cqi));
    add_grant(1, cell_a, {10, end_epoch}, 0, units_per_beam, max_cqi);
  }
};

TEST_F(DeadlineTest, RestoreMustComeWithinTwoSecondsOfThePhysicalDrop) {
  plant_cell_kill(0, 120);
  EXPECT_EQ(count_violations(), Counts{});
  delay_last_grant();
  EXPECT_EQ(count_violations(), (Counts{{"slow_restore", 1}}));
}

TEST_F(DeadlineTest, ShortenedDeadlineFindsANearMiss) {
  plant_cell_kill(0, 117);
  deadline_percent = 85;
  EXPECT_EQ(count_violations(), Counts{});
  deadline_percent = 80;
  EXPECT_EQ(count_violations(), (Counts{{"slow_restore", 1}}));
}

TEST_F(DeadlineTest, DroppedStandbyOfAnIdleUserNeedsAWorkingGrant) {
  admit_user(0, 0);
  add_fault("pause", Role::access_node, cell_a, 10s, 20s);
  add_grant(0, cell_b, {101, 105}, 0, 0);
  EXPECT_EQ(count_violations(), (Counts{{"slow_restore", 1}}));
  add_grant(0, cell_b, {105, 106}, 0, 1);
  EXPECT_EQ(count_violations(), Counts{});
}

TEST_F(DeadlineTest, ShortCutOfAStandbyNeedsNoGrantOnlyForAnIdleUser) {
  admit_user(0, 0);
  FaultRecord& cut = add_fault("cut", Role::access_node, cell_a, 10s, 10'301ms);
  EXPECT_EQ(count_violations(), (Counts{{"slow_restore", 1}}));
  cut.end = 10'300ms;
  EXPECT_EQ(count_violations(), Counts{});
  EXPECT_EQ(count_exemptions(), (Counts{{"idle_short_interruption", 1}}));
  demand = {{11s, UserId{0}, 1000}, {11'600ms, UserId{0}, 0}};
  EXPECT_EQ(count_violations(), (Counts{{"slow_restore", 1}}));
  demand.back().time -= epoch_duration;
  EXPECT_EQ(count_violations(), Counts{});
  demand = {{11'500ms, UserId{0}, 1000}};
  EXPECT_EQ(count_violations(), (Counts{{"slow_restore", 1}}));
  demand.front().time += 1ms;
  EXPECT_EQ(count_exemptions(), (Counts{{"idle_short_interruption", 1}}));
}

TEST_F(DeadlineTest, PauseThatSkipsAMapAndAnyKillDropTheLink) {
  admit_user(0, 0);
  FaultRecord& fault = add_fault("pause", Role::access_node, cell_a, 10s, 10'201ms);
  EXPECT_EQ(count_violations(), (Counts{{"slow_restore", 1}}));
  fault.end = 10'200ms;
  EXPECT_EQ(count_violations(), Counts{});
  fault.action = "kill";
  EXPECT_EQ(count_violations(), (Counts{{"slow_restore", 1}}));
}

TEST_F(DeadlineTest, ShortCutThatTheTerminalDetectedNeedsAGrant) {
  admit_user(0, 0);
  add_fault("cut", Role::access_node, cell_a, 10s, 10'250ms);
  links.push_back(links.front());
  links.back().start = 10'400ms;
  links.front().end = 10'300ms;
  links.front().end_reason = LinkEndReason::no_gateway;
  EXPECT_EQ(count_violations(), (Counts{{"slow_restore", 1}}));
}

TEST_F(DeadlineTest, StandbyRemovedBeforeItsCutIsDetectableNeedsNoGrant) {
  admit_user(0, 0);
  add_fault("cut", Role::access_node, cell_a, 10s);
  links.push_back(links.front());
  links.back().access_node = to_id<AccessNodeId>(cell_b);
  links.front().end = 10'299ms;
  links.front().end_reason = LinkEndReason::removed;
  EXPECT_EQ(count_violations(), Counts{});
  EXPECT_EQ(count_exemptions(), (Counts{{"idle_link_removed", 1}}));
  links.front().end = 10'300ms;
  EXPECT_EQ(count_violations(), (Counts{{"slow_restore", 1}}));
}

TEST_F(DeadlineTest, CutDropsALinkOnlyIfNoGatewayRemains) {
  admit_user(0, 0);
  FaultRecord& cut = add_fault("cut", Role::access_node, cell_a, 10s);
  cut.peers = {{Role::gateway, 0}, {Role::gateway, 1}};
  cut.cuts_inbound = false;
  EXPECT_EQ(count_violations(), Counts{});
  add_fault("kill", Role::gateway, 2, 15s);
  EXPECT_EQ(count_violations(), (Counts{{"slow_restore", 1}}));
}

TEST_F(DeadlineTest, LinkRemovedBeforeAFailureDoesNotDrop) {
  plant_cell_kill(0, end_epoch);
  links.front().end = 10s;
  links.front().end_reason = LinkEndReason::removed;
  EXPECT_EQ(count_violations(), Counts{});
}

TEST_F(DeadlineTest, RestoreIsOwedOnlyWithAnotherUsableAccessNode) {
  plant_cell_kill(0, end_epoch);
  add_fault("kill", Role::access_node, cell_b, 500ms);
  FaultRecord& kill = add_fault("kill", Role::access_node, cell_c, 500ms);
  EXPECT_EQ(count_violations(), Counts{});
  kill.end = 10s;
  EXPECT_EQ(count_violations(), (Counts{{"slow_restore", 1}}));
}

TEST_F(DeadlineTest, ReleaseEndsAllObligations) {
  plant_cell_kill(min_rate_bps, end_epoch);
  add_event(0, 11s, released, 2);
  add_event(1, 1s, request);
  add_event(1, 2s, released, 2);
  EXPECT_EQ(count_violations(), Counts{});
}

TEST_F(DeadlineTest, DeadlineBeyondTheEndOfTheRunIsNoViolation) {
  plant_cell_kill(min_rate_bps, end_epoch);
  add_event(1, 7s, request);
  summary.end = 12s;
  EXPECT_EQ(count_violations(), Counts{});
  EXPECT_EQ(check_run().unserved_user_count_at_end, 2);
  summary.end += epoch_duration;
  EXPECT_EQ(count_violations(),
            (Counts{{"slow_restore", 1}, {"unanswered_request", 1}, {"unserved_minimum", 1}}));
}

TEST_F(DeadlineTest, UserIsUnservedAtTheEndAfterTwoSecondsWithoutAnAnswer) {
  summary.end = 12s;
  add_event(0, 10s, request);
  EXPECT_EQ(check_run().unserved_user_count_at_end, 1);
  admissions.back().time += 1ms;
  EXPECT_EQ(check_run().unserved_user_count_at_end, 0);
}

TEST_F(DeadlineTest, RateJustUnderTheMinimumForOverTwoSecondsIsUnserved) {
  admit_user(0, min_rate_bps);
  add_grant(0, cell_a, {10, end_epoch}, 0, min_rate_units - 1);
  add_grant(0, cell_b, {30, end_epoch}, 0, 1);
  EXPECT_EQ(count_violations(), Counts{});
  delay_last_grant();
  EXPECT_EQ(count_violations(), (Counts{{"unserved_minimum", 1}}));
}

TEST_F(DeadlineTest, SuspensionWithoutEnoughSpareCapacityOnlyReducesAvailability) {
  plants_shortage = true;
  plant_suspension(99);
  // The two minimums exceed the only cell, so they are overadmitted in each sampled epoch.
  EXPECT_EQ(count_violations(), (Counts{{"overcommit", 5}}));
  EXPECT_EQ(count_lost_epochs(), (Counts{{"first_grant", 10}, {"suspended", 200}}));
  EXPECT_EQ(check_run().unserved_user_count_at_end, 0);
}

TEST_F(DeadlineTest, SuspensionBesideUnitsThatNoMinimumNeedsIsUnserved) {
  plants_shortage = true;
  plant_suspension(100);
  EXPECT_EQ(count_violations(), (Counts{{"unserved_minimum", 1}}));
  EXPECT_EQ(check_run().unserved_user_count_at_end, 1);
}

TEST_F(DeadlineTest, ProtectionCopyIsSpareCapacity) {
  plants_shortage = true;
  const GroundCell second_cell = scenario.ground_cells[1];
  plant_suspension(0);
  scenario.ground_cells.push_back(second_cell);
  add_grant(1, cell_b, {10, end_epoch}, 0, units_per_beam, max_cqi).origin =
      GrantOrigin::protection;
  EXPECT_EQ(count_violations(), (Counts{{"overcommit", 5}, {"unserved_minimum", 1}}));
}

TEST_F(DeadlineTest, FullBeamIsNoExcuseWithoutANotice) {
  plants_shortage = true;
  plant_suspension(0);
  add_event(0, 20s, resumed);
  EXPECT_EQ(count_violations(), (Counts{{"overcommit", 5}, {"unserved_minimum", 1}}));
}

TEST_F(DeadlineTest, AnswerMustComeWithinFiveSecondsOfTheFirstRequest) {
  add_event(0, 1s, request);
  add_event(0, 4s, request);
  add_event(0, 6s, refused);
  EXPECT_EQ(count_violations(), Counts{});
  admissions.back().time += 1ms;
  EXPECT_EQ(count_violations(), (Counts{{"unanswered_request", 1}}));
}

TEST_F(DeadlineTest, RequestIsOwedAnAnswerWithoutAQuorum) {
  for (const std::uint32_t index : {0, 1, 2}) add_fault("kill", Role::controller, index, 5s);
  add_event(0, 10s, request);
  EXPECT_EQ(count_violations(), (Counts{{"unanswered_request", 1}}));
  add_event(0, 15s, refused);
  admissions.back().reason = AdmissionReason::commit_timeout;
  EXPECT_EQ(count_violations(), Counts{});
}

TEST_F(DeadlineTest, AnswerClockIncludesTheWaitInTheHost) {
  add_event(0, 1s, queued);
  EXPECT_EQ(count_violations(), (Counts{{"unanswered_request", 1}}));
  add_event(0, 4s, request);
  add_event(0, 6s, refused);
  EXPECT_EQ(count_violations(), Counts{});
  admissions.back().time += 1ms;
  EXPECT_EQ(count_violations(), (Counts{{"unanswered_request", 1}}));
}

TEST_F(DeadlineTest, HostAnswersOnlyARequestThatItHasNotSent) {
  add_event(0, 10s, queued);
  add_event(0, 15s, refused);
  admissions.back().reason = AdmissionReason::overloaded;
  EXPECT_EQ(count_violations(), Counts{});
  admissions.front().event = request;
  EXPECT_EQ(count_violations(), (Counts{{"unanswered_request", 1}}));
}

TEST_F(DeadlineTest, UserThatItsHostHasRefusedMustAskAgain) {
  add_event(0, 1s, queued);
  add_event(0, 2s, refused);
  admissions.back().reason = AdmissionReason::overloaded;
  EXPECT_EQ(count_violations(), (Counts{{"unanswered_request", 1}}));
  add_event(0, 22s, queued);
  add_event(0, 23s, request);
  add_event(0, 24s, refused);
  EXPECT_EQ(count_violations(), Counts{});
}

TEST_F(DeadlineTest, LateDuplicateDoesNotAnswerANewerRequest) {
  add_event(0, 1s, request, 2);
  add_event(0, 2s, refused, 1);
  EXPECT_EQ(count_violations(), (Counts{{"unanswered_request", 1}}));
}

TEST_F(DeadlineTest, RepeatedRequestOfAnAdmittedUserNeedsAnAnswer) {
  admit_user(0, 0);
  add_event(0, 10s, request, 1, 0);
  EXPECT_EQ(count_violations(), (Counts{{"unanswered_request", 1}}));
}

TEST_F(DeadlineTest, AnswerClockStartsWhenABlockageEnds) {
  add_fade(0s, 10s, {.blocked = true});
  add_event(0, 1s, request);
  add_event(0, 15s, refused);
  EXPECT_EQ(count_violations(), Counts{});
}

TEST_F(DeadlineTest, ClocksStartWhenTheQuorumReturns) {
  plant_cell_kill(min_rate_bps, 170);
  add_fault("pause", Role::controller, 0, 10s, 15s);
  add_fault("cut", Role::controller, 1, 11s);
  EXPECT_EQ(count_violations(), Counts{});
  EXPECT_EQ(count_lost_epochs(), (Counts{{"access_node_failure", 30}, {"no_quorum", 40}}));
  EXPECT_EQ(count_exemptions(), (Counts{{"no_quorum", 2}}));
  EXPECT_EQ(get_report()["no_quorum"],
            R"([{"region": 0, "start_ms": 11000, "end_ms": 15000}])"_json);
  delay_last_grant();
  EXPECT_EQ(count_violations(), (Counts{{"slow_restore", 1}, {"unserved_minimum", 1}}));
}

TEST_F(DeadlineTest, RestartedReplicaVotesOnlyAfterCatchingUp) {
  add_fault("kill", Role::controller, 0, 5s, 10s);
  FaultRecord& second_kill = add_fault("kill", Role::controller, 1, 10'100ms, 20s);
  EXPECT_EQ(get_report()["no_quorum"],
            R"([{"region": 0, "start_ms": 10100, "end_ms": 20000}])"_json);
  second_kill.start = 12s;
  EXPECT_EQ(get_report()["no_quorum"].size(), 0);
  second_kill.start = 10'500ms;
  summary.voting_replicas = {{4s, {Role::controller, 0}}, {10'400ms, {Role::controller, 2}}};
  EXPECT_EQ(get_report()["no_quorum"].size(), 1);
  summary.voting_replicas.push_back({10'400ms, {Role::controller, 0}});
  EXPECT_EQ(get_report()["no_quorum"].size(), 0);
}

TEST_F(DeadlineTest, DiskWithSyncsOfOneSecondCountsAsFailed) {
  add_fault("kill", Role::controller, 0, 5s);
  FaultRecord& slow_disk = add_fault("slow_disk", Role::controller, 1, 10s, 15s);
  slow_disk.sync_duration = 1s;
  EXPECT_EQ(get_report()["no_quorum"],
            R"([{"region": 0, "start_ms": 10000, "end_ms": 16000}])"_json);
  slow_disk.sync_duration = 999ms;
  EXPECT_EQ(get_report()["no_quorum"].size(), 0);
}

TEST_F(DeadlineTest, SlowDiskIsNoExcuseWhileALeaderPlans) {
  plant_cell_kill(0, 130);
  add_fault("kill", Role::controller, 2, 5s);
  add_fault("slow_disk", Role::controller, 1, 9s, 15s).sync_duration = 2s;
  EXPECT_EQ(count_violations(), Counts{});
  for (Epoch epoch = 0; epoch < end_epoch; ++epoch)
    planning_passes.push_back({.epoch = epoch, .term = 1});
  EXPECT_EQ(count_violations(), (Counts{{"slow_restore", 1}}));
}

TEST_F(DeadlineTest, AnswerClockRunsWhileTheQuorumNeedsASlowDisk) {
  for (Epoch epoch = 0; epoch < end_epoch; ++epoch) {
    planning_passes.push_back({.epoch = epoch, .term = 1});
  }
  add_fault("kill", Role::controller, 2, 5s);
  add_fault("slow_disk", Role::controller, 1, 7s, 16s).sync_duration = 2s;
  add_event(0, 8s, request);
  add_event(0, 13001ms, refused);
  EXPECT_EQ(count_violations(), (Counts{{"unanswered_request", 1}}));
}

TEST_F(DeadlineTest, IsolatedNodeOwesServiceOnlyWithATermOfItsIncarnation) {
  scenario.ground_cells.resize(2);
  admit_user(0, min_rate_bps, 1s, cell_b);
  add_grant(0, cell_b, {10, 103});
  add_fault("kill", Role::access_node, cell_b, 10s);
  isolate_node(cell_a, 5s);
  EXPECT_EQ(count_violations(), Counts{});
  EXPECT_EQ(count_exemptions(), (Counts{{"no_term", 2}}));
  EXPECT_EQ(count_lost_epochs(), (Counts{{"no_controller_path", 200}}));
  add_plan(2s, 1);
  EXPECT_EQ(count_violations(), (Counts{{"slow_restore", 1}, {"unserved_minimum", 1}}));
  EXPECT_EQ(count_exemptions(), Counts{});
  add_fault("kill", Role::access_node, cell_a, 6s, 7s);
  EXPECT_EQ(count_exemptions(), (Counts{{"no_term", 2}}));
}

TEST_F(DeadlineTest, TokenIsValidForFifteenMinutesAfterTheLastPathToTheQuorum) {
  summary.end = scenario.run.duration = 920s;
  scenario.ground_cells.resize(1);
  admit_user(0, min_rate_bps);
  add_plan(500ms, 1);
  isolate_node(cell_a, 5s);
  GrantRecord& grant = add_grant(0, cell_a, {10, 9050});
  EXPECT_EQ(count_violations(), Counts{});
  EXPECT_EQ(count_exemptions(), (Counts{{"no_valid_token", 2}}));
  grant.end_epoch -= 21;
  EXPECT_EQ(count_violations(), (Counts{{"displaced_minimum", 1}, {"unserved_minimum", 1}}));
}

TEST_F(DeadlineTest, ComparisonOfAllLogsNeedsEveryPairOfReplicasConnected) {
  add_fault("kill", Role::controller, 1, 5s, 10s);
  add_fault("cut", Role::controller, 0, 6s, 15s).peers = {{Role::controller, 2}};
  EXPECT_EQ(get_report()["no_quorum"],
            R"([{"region": 0, "start_ms": 6000, "end_ms": 15000}])"_json);
}

TEST_F(DeadlineTest, MajorityOfLostLogsLeavesNoQuorumUntilTheNextTerm) {
  admit_user(0, 0);
  add_link(0, cell_a, 1s);
  add_plan(500ms, 1);
  add_grant(0, cell_a, {60, 120}).origin = GrantOrigin::restore;
  add_fault("kill", Role::controller, 0, 5s, 5100ms).empties_disk = true;
  FaultRecord& second_kill = add_fault("kill", Role::controller, 1, 5s, 5100ms);
  EXPECT_EQ(count_violations(), (Counts{{"unadopted_claim", 1}}));
  second_kill.empties_disk = true;
  EXPECT_EQ(count_violations(), Counts{});
  add_plan(9s, 2);
  EXPECT_EQ(get_report()["no_quorum"], R"([{"region": 0, "start_ms": 5000, "end_ms": 9000}])"_json);
  EXPECT_EQ(count_violations()["unadopted_claim"], 1);
}

TEST_F(DeadlineTest, AnswerIsOwedWhileAnyAccessNodeReachesAnyReplicaWithAQuorum) {
  add_event(0, 1s, request);
  add_plan(-1s, 1);
  isolate_node(cell_a, 0s);
  isolate_node(cell_b, 0s);
  FaultRecord& last_cut = isolate_node(cell_c, 0s);
  EXPECT_EQ(count_violations(), Counts{});
  EXPECT_EQ(count_exemptions(), (Counts{{"no_valid_token", 1}}));
  last_cut.peers.pop_back();
  EXPECT_EQ(count_violations(), (Counts{{"unanswered_request", 1}}));
}

TEST_F(DeadlineTest, RepeatedRequestIsOwedAnAnswerWhileAnyAccessNodeReachesAnyReplica) {
  admit_user(0, 0);
  add_link(0, cell_a, 1s);
  add_plan(500ms, 1);
  add_event(0, 6s, request);
  isolate_node(cell_b, 5s);
  isolate_node(cell_c, 5s);
  FaultRecord& cut = isolate_node(cell_a, 5s);
  EXPECT_EQ(count_violations(), Counts{});
  EXPECT_EQ(count_exemptions(), (Counts{{"no_replica_path", 1}}));
  cut.end = summary.end - 5s;
  EXPECT_EQ(count_violations(), Counts{});
  cut.end -= epoch_duration;
  EXPECT_EQ(count_violations(), (Counts{{"unanswered_request", 1}}));

  // A replica without a quorum still answers from its ledger.
  cut.end = infinite_time;
  std::erase(cut.peers, NodeAddress{Role::controller, 0});
  add_fault("cut", Role::controller, 0, 5s).peers = {{Role::controller, 1}, {Role::controller, 2}};
  EXPECT_EQ(count_violations(), (Counts{{"unanswered_request", 1}}));
}

TEST_F(DeadlineTest, OneFailedZoneOfThreeIsNoExcuseEvenIfItHoldsAMajority) {
  plant_cell_kill(0, 170);
  add_fault("kill", Role::controller, 0, 10s);
  add_fault("kill", Role::controller, 1, 10s);
  EXPECT_EQ(count_violations(), Counts{});
  RecordedRun run = record_run();
  run.network.controllers[1].zone = run.network.controllers[0].zone;
  EXPECT_EQ(check_history(scenario, run.network, run.world, run.history, Threading::single_thread)
                .violation_count,
            1);
}

}  // namespace
}  // namespace skylease::checker

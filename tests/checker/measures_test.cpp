#include "checker/planted_history.hpp"

namespace skylease::checker {
namespace {

using enum AdmissionEvent;
using MeasuresTest = PlantedHistoryTest;

TEST_F(MeasuresTest, AvailabilityStartsAfterWarmupAndLeavesOutBlockedEpochs) {
  scenario.run.warmup = 5s;
  add_fade(10s, 15s, {.blocked = true});
  admit_user(0, min_rate_bps);
  add_grant(0, cell_a, {20, 103});
  add_grant(0, cell_a, {154, end_epoch});
  EXPECT_DOUBLE_EQ(check_run().min_rate_availability, 196.0 / 200);
  EXPECT_EQ(count_lost_epochs(), (Counts{{"blockage_exit", 4}}));
  EXPECT_EQ(get_report()["drops_without_alternative"], 1);
}

TEST_F(MeasuresTest, VerdictLeadsWithLackOfCoverageOnlyWhereItDominates) {
  admit_user(0, min_rate_bps);
  GrantRecord& grant = add_grant(0, cell_a, {10, 250});
  add_fade(25s, 30s, {.blocked = true});
  EXPECT_EQ(get_report()["min_rate_availability"], 1);
  EXPECT_DOUBLE_EQ(get_report()["service_availability"], 240.0 / 290);
  EXPECT_THAT(check_run().text,
              testing::ContainsRegex("\n\n  Lack of coverage .* 16.7% of the time"));
  grant.end_epoch = 190;
  EXPECT_THAT(check_run().text, testing::Not(testing::HasSubstr("Lack of coverage")));
}

TEST_F(MeasuresTest, WorstTileNeedsTenThousandUserEpochs) {
  summary.end = scenario.run.duration = 1001s;
  scenario.ground_cells.back().position = to_position({45, 7});
  scenario.populations.front().count = 2;
  PopulationSpec& village = scenario.populations.emplace_back(scenario.populations.front());
  village.name = "village";
  village.area = Area{{45, 7}, 0.01};
  admit_user(0, min_rate_bps, 500ms);
  add_grant(0, cell_a, {5, 10'010});
  admit_user(2, min_rate_bps, 1s, cell_c);
  add_grant(2, cell_c, {20, 10'010});
  add_event(3, 1s, request);
  add_event(3, 2s, refused);
  const nlohmann::json report = get_report();
  EXPECT_DOUBLE_EQ(report["worst_tile_availability"], 0.999);
  EXPECT_EQ(report["worst_tile"]["admitted_share"], 0.5);
  summary.end -= epoch_duration;
  EXPECT_EQ(get_report()["worst_tile_availability"], 1);
}

TEST_F(MeasuresTest, PartialCopyAddsNothingToAPartialGrant) {
  admit_user(0, min_rate_bps);
  add_grant(0, cell_a, {10, end_epoch}, 0, 50);
  GrantRecord& second = add_grant(0, cell_b, {10, end_epoch}, 0, 99);
  EXPECT_EQ(check_run().min_rate_availability, 1);
  second.origin = GrantOrigin::protection;
  EXPECT_EQ(check_run().min_rate_availability, 0);
}

TEST_F(MeasuresTest, LostCopyGivesARestoreSampleOnlyIfItCarriedTheTraffic) {
  plant_cell_kill(min_rate_bps, 10);
  grants.front().origin = GrantOrigin::protection;
  EXPECT_EQ(get_report()["restore_ms"]["min_rate"]["unplanned"]["count"], 0);
  grants.back().start_epoch = 103;
  EXPECT_EQ(get_report()["restore_ms"]["min_rate"]["unplanned"]["max"], 250);
}

TEST_F(MeasuresTest, PlannedShareCountsOnlyUnitsThatCarryDemand) {
  admit_user(0, 0);
  demand = {{10s, UserId{0}, 1000}, {20s, UserId{0}, 0}};
  add_grant(0, cell_a, {95, 110}).origin = GrantOrigin::restore;
  add_grant(0, cell_a, {110, 250});
  add_grant(0, cell_b, {100, 200}).origin = GrantOrigin::protection;
  EXPECT_DOUBLE_EQ(get_report()["traffic"]["planned_unit_share"], 0.9);
}

TEST_F(MeasuresTest, OutagesAreAttributedToWhatHappenedToTheGrant) {
  admit_user(0, min_rate_bps);
  add_grant(0, cell_a, {10, 50}).received = 1050ms;
  add_grant(0, cell_a, {52, 103});
  add_grant(0, cell_a, {100, 103}, 0, 0);
  add_grant(0, cell_a, {103, 150});
  add_grant(0, cell_a, {150, 154}, 0, 10);
  add_grant(0, cell_a, {154, end_epoch});
  add_fault("cut", Role::access_node, cell_a, 20'050ms, 20'450ms);
  EXPECT_EQ(count_lost_epochs(), (Counts{{"first_grant", 1},
                                         {"missed_grant_map", 2},
                                         {"grant_withdrawn", 3},
                                         {"grant_reduced", 4},
                                         {"gateway_loss", 5}}));
}

TEST_F(MeasuresTest, MinimumIsRestoredByFiveServedEpochsInARow) {
  plant_cell_kill(min_rate_bps, 108);
  add_grant(0, cell_b, {103, 107});
  const nlohmann::json report = get_report();
  EXPECT_EQ(report["restore_ms"]["min_rate"]["unplanned"],
            R"({"count": 1, "p50": 750, "p99": 750, "p999": 750, "max": 750, "never": 0})"_json);
  EXPECT_EQ(report["restore_ms"]["min_rate"]["planned"]["count"], 0);
  EXPECT_EQ(report["restore_ms"]["best_effort"]["unplanned"]["count"], 0);
}

TEST_F(MeasuresTest, ProtectionCopyRestoresAtOnceAndIsNotCountedAsLeased) {
  scenario.run.warmup = 10s;
  plant_cell_kill(min_rate_bps, 10);
  grants.back().origin = GrantOrigin::protection;
  const nlohmann::json report = get_report();
  EXPECT_EQ(report["restore_ms"]["min_rate"]["unplanned"]["count"], 1);
  EXPECT_EQ(report["restore_ms"]["min_rate"]["unplanned"]["max"], 0);
  EXPECT_EQ(report["min_rate_availability"], 1);
  EXPECT_DOUBLE_EQ(report["leased_blocks_per_epoch"], 3.0 / 200);
}

TEST_F(MeasuresTest, UserWhoNeverRecoversFromADropWithAControllerFaultIsCounted) {
  plant_cell_kill(0, end_epoch);
  add_fault("kill", Role::controller, 0, 10'050ms);
  const nlohmann::json restores = get_report()["restore_ms"]["best_effort"];
  EXPECT_EQ(restores["unplanned_with_controller_fault"]["never"], 1);
  EXPECT_EQ(restores["unplanned"]["never"], 0);
}

TEST_F(MeasuresTest, UnplannedRestoreTimesAreSplitByCause) {
  plant_cell_kill(min_rate_bps, 102);
  grants.back().end_epoch = 204;
  add_fault("kill", Role::controller, 0, 10'050ms);
  add_link(0, cell_b, 9s);
  add_fault("cut", Role::access_node, cell_b, 20'050ms);
  add_grant(0, cell_c, {204, end_epoch});
  const nlohmann::json restores = get_report()["unplanned_restore_ms"]["min_rate"];
  EXPECT_EQ(restores["kill_or_pause"]["max"], 150);
  EXPECT_EQ(restores["cut"]["p50"], 350);
  EXPECT_EQ(restores["signal"]["count"], 0);
}

TEST_F(MeasuresTest, GapOfAHandoverIsAPlannedRestoreTime) {
  admit_user(0, min_rate_bps);
  add_grant(0, cell_a, {10, 100});
  add_grant(0, cell_a, {100, 100}, 0, 0);
  add_link(0, cell_b, 9s, 19'965ms, LinkEndReason::removed);
  add_grant(0, cell_b, {98, 200});
  add_grant(0, cell_c, {202, end_epoch});
  const nlohmann::json report = get_report();
  EXPECT_EQ(report["min_rate_handovers"],
            R"({"count": 2, "with_gap": 1, "gapless_share": 0.5})"_json);
  EXPECT_EQ(report["restore_ms"]["min_rate"]["planned"]["max"], 200);
  EXPECT_EQ(report["interrupted_min_rate_handovers"], 0);
}

TEST_F(MeasuresTest, HandoverToANodeThatFailsWithinFiveEpochsIsInterrupted) {
  admit_user(0, min_rate_bps);
  add_grant(0, cell_a, {10, 100});
  add_grant(0, cell_a, {100, 100}, 0, 0);
  add_link(0, cell_b, 9s);
  add_grant(0, cell_b, {98, 105});
  add_fault("kill", Role::access_node, cell_b, 10'250ms);
  add_grant(0, cell_c, {104, end_epoch});
  const nlohmann::json report = get_report();
  EXPECT_EQ(report["min_rate_handovers"]["with_gap"], 1);
  EXPECT_EQ(report["interrupted_min_rate_handovers"], 1);
}

TEST_F(MeasuresTest, DeliveredTrafficIsLimitedByDemandAndByGrants) {
  admit_user(0, 0);
  demand = {{9950ms, UserId{0}, 2 * min_rate_bps}, {15s, UserId{0}, 30'000}, {20s, UserId{0}, 0}};
  add_grant(0, cell_a, {103, 210});
  const nlohmann::json report = get_report();
  EXPECT_DOUBLE_EQ(report["traffic"]["offered_gbps"], (100 * min_rate_bps + 50 * 30'000) / 300e9);
  EXPECT_DOUBLE_EQ(report["traffic"]["delivered_gbps"], (47 * min_rate_bps + 50 * 30'000) / 300e9);
  EXPECT_EQ(report["best_effort_wait_ms"]["count"], 1);
  EXPECT_EQ(report["best_effort_wait_ms"]["max"], 350);
  EXPECT_DOUBLE_EQ(report["link_changes_per_user_minute"], 60.0 / 29);
}

TEST_F(MeasuresTest, AdmissionCountsAreCountsOfUsers) {
  admit_user(0, 0);
  for (const int user : {1, 2}) {
    for (const Time time : {1s, 2s, 3s}) add_event(user, time, request);
    add_event(user, 4s, refused);
    add_event(user, 29s, request, 2);
    add_event(user, 29'100ms, user == 1 ? refused : admitted, 2);
  }
  const nlohmann::json counts = get_report()["admissions"];
  EXPECT_EQ(counts["requested"], 3);
  EXPECT_EQ(counts["admitted"], 2);
  EXPECT_EQ(counts["refused_by_reason"], R"({"no_capacity": 1})"_json);
  EXPECT_EQ(counts["mean_min_rate_kbps"], min_rate_bps / 1000.0);
  EXPECT_EQ(counts["max_requests_per_answer"], 3);
  EXPECT_EQ(counts["answer_ms"],
            R"({"count": 5, "p50": 200, "p99": 3000, "p999": 3000, "max": 3000})"_json);
}

TEST_F(MeasuresTest, FailoverRunsFromTheLeadersFailureToTheFirstPlanOfANewTerm) {
  planning_passes = {{.epoch = 50, .term = 1, .compute_us = 1500, .missed = true}};
  add_plan(5s, 1);
  add_fault("pause", Role::controller, 1, 9s, 9500ms);
  add_fault("kill", Role::controller, 0, 10s);
  add_plan(10'800ms, 2);
  const nlohmann::json report = get_report();
  EXPECT_EQ(report["failover_ms"]["count"], 1);
  EXPECT_EQ(report["failover_ms"]["max"], 800);
  EXPECT_EQ(report["epoch_compute_ms"]["max"], 1.5);
  EXPECT_EQ(report["missed_epochs"], 1);
}

TEST_F(MeasuresTest, FailoverThatNeverCompletesIsCountedIfTheQuorumSurvived) {
  planning_passes = {{.epoch = 50, .term = 1}};
  add_plan(9900ms, 1);
  add_fault("kill", Role::controller, 0, 10s);
  EXPECT_EQ(get_report()["failover_ms"]["never"], 1);
  summary.end = 11'900ms;
  EXPECT_EQ(get_report()["failover_ms"]["never"], 0);
  summary.end = 30s;
  add_fault("kill", Role::controller, 1, 11s);
  EXPECT_EQ(get_report()["failover_ms"]["never"], 0);
}

TEST_F(MeasuresTest, SettlingEpochsAndDeferredUsersAreCountedAfterTheWarmup) {
  scenario.run.warmup = 5s;
  planning_passes = {{.epoch = 49, .term = 1, .deferred_count = 9, .settling_epochs = 9},
                     {.epoch = 60, .term = 2, .deferred_count = 7, .settling_epochs = 3},
                     {.epoch = 61, .term = 2, .deferred_count = 4}};
  const nlohmann::json report = get_report();
  EXPECT_EQ(report["settling_epochs"], 3);
  EXPECT_EQ(report["deferred_user_epochs"], 11);
}

TEST_F(MeasuresTest, FailoverIsTimedAfterAPowerLossRemovedTheLeadersRows) {
  add_plan(10'050ms, 1);
  add_plan(10'800ms, 2);
  add_fault("kill", Role::controller, 1, 2s, 5s);
  EXPECT_EQ(get_report()["failover_ms"]["count"], 0);
  add_fault("kill", Role::controller, 0, 10s, 15s);
  EXPECT_EQ(get_report()["failover_ms"]["max"], 800);
}

TEST_F(MeasuresTest, FailoverOfAReplacedMachineStartsAnEpochBeforeTheLastPlan) {
  add_plan(10'050ms, 1);
  add_plan(10'800ms, 2);
  add_fault("kill", Role::controller, 0, -2s, 15s);
  EXPECT_EQ(get_report()["failover_ms"]["max"], 850);
}

TEST_F(MeasuresTest, SkippedEpochIsMissedUnlessTheLeaderWasPaused) {
  for (const Epoch epoch : {50, 51, 54, 55, 76}) planning_passes.push_back({epoch, 1});
  add_fault("pause", Role::controller, 0, 5450ms, 7450ms);
  EXPECT_EQ(get_report()["missed_epochs"], 2);
}

TEST_F(MeasuresTest, GeneratorLagOverTheScenariosLimitInvalidatesTheRun) {
  generator_lags = {{5s, 21ms}};
  EXPECT_EQ(check_run().exit_status, ExitStatus::promises_kept);
  scenario.run.max_generator_lag_ms = 20;
  EXPECT_EQ(check_run().exit_status, ExitStatus::invalid_run);
  EXPECT_EQ(get_report()["valid"], false);
}

TEST_F(MeasuresTest, GeneratorLagOfTheWarmUpIsReportedAndInvalidatesNothing) {
  summary.simulated = false;
  scenario.run.warmup = 10s;
  scenario.run.max_generator_lag_ms = 20;
  generator_lags = {{5s, 3s}, {15s, 1ms}};
  const auto report = get_report();
  EXPECT_EQ(report["warmup_generator_lag_ms"]["max"], 3000);
  EXPECT_EQ(report["generator_lag_ms"]["max"], 1);
  EXPECT_EQ(report["valid"], true);
  EXPECT_NE(check_run().text.find("Load generator lag, warm-up"), std::string::npos);
}

}  // namespace
}  // namespace skylease::checker

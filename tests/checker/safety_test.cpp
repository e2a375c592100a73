// Plants each safety violation in a clean history, and near misses that must not count.
#include "checker/planted_history.hpp"
#include "core/errors.hpp"

namespace skylease::checker {
namespace {

using enum AdmissionEvent;
using testing::HasSubstr;

/// User 0 has a minimum on units [0, 100) of cell A. User 2, on the other host, is best effort.
class SafetyTest : public PlantedHistoryTest {
 protected:
  SafetyTest() {
    admit_user(0, min_rate_bps);
    add_grant(0, cell_a, {10, end_epoch});
    admit_user(2, 0);
    add_plan(500ms, 1);
  }
};

TEST_F(SafetyTest, CleanHistoryPasses) {
  const Verdict verdict = check_run();
  EXPECT_EQ(verdict.exit_status, ExitStatus::promises_kept) << verdict.text;
  EXPECT_EQ(verdict.violation_count, 0);
  EXPECT_EQ(verdict.min_rate_availability, 1);
  EXPECT_EQ(verdict.unserved_user_count_at_end, 0);
}

TEST_F(SafetyTest, OneSharedUnitInOneEpochIsADoubleGrant) {
  add_grant(2, cell_a, {50, 51}, 99, 10);
  EXPECT_EQ(count_violations(), (Counts{{"double_grant", 1}}));
  EXPECT_EQ(check_run().exit_status, ExitStatus::promise_broken);
  EXPECT_THAT(check_run().text, HasSubstr("double_grant at 5.000 s, user 2, access node 1 (a)"));
}

TEST_F(SafetyTest, AdjacentUnitsEpochsAndNodesAreNoDoubleGrant) {
  admit_user(3, 0);
  add_grant(2, cell_a, {50, 60}, 100, 10);
  add_grant(3, cell_a, {60, 70}, 100, 10);
  add_grant(3, cell_b, {50, 60}, 0, 200);
  EXPECT_EQ(count_violations(), Counts{});
}

TEST_F(SafetyTest, DiscardedGrantConflictsOnlyWithAnotherUser) {
  add_grant(0, cell_a, {40, 43}).adopted = false;
  EXPECT_EQ(count_violations(), Counts{});
  add_grant(2, cell_a, {50, 51}).adopted = false;
  EXPECT_EQ(count_violations(), (Counts{{"double_grant", 1}}));
}

TEST_F(SafetyTest, PauseOfATerminalHostInvalidatesOnlyAWindowThatContainsIt) {
  add_fault("pause", Role::terminal_host, 0, summary.end + 1s, summary.end + 7s);
  EXPECT_EQ(check_run().exit_status, ExitStatus::promises_kept);
  add_fault("pause", Role::terminal_host, 0, summary.end - 1s, summary.end + 1s);
  EXPECT_EQ(check_run().exit_status, ExitStatus::invalid_run);
}

TEST_F(SafetyTest, SafetyIsCheckedDuringWarmupAndOutranksAnInvalidRun) {
  scenario.run.warmup = 20s;
  summary.invalid_reasons = {"a fault missed its target"};
  EXPECT_EQ(check_run().exit_status, ExitStatus::invalid_run);
  add_grant(2, cell_a, {50, 51});
  EXPECT_EQ(check_run().exit_status, ExitStatus::promise_broken);
}

TEST_F(SafetyTest, ReportKeepsTheEarliestExamplesAtAnyThreadCount) {
  for (Epoch epoch = 90; epoch >= 20; epoch -= 10) add_grant(2, cell_a, {epoch, epoch + 1});
  const nlohmann::json report = get_report();
  EXPECT_EQ(report["violations"]["double_grant"], 8);
  EXPECT_EQ(report["violation_examples"].size(), 5);
  EXPECT_EQ(report["violation_examples"][0]["time_ms"], 2000);
  EXPECT_EQ(check_run(Threading::all_cores).report_json, check_run().report_json);
}

TEST_F(SafetyTest, StalePlanCountsOnlyIfAcceptedEvenAfterARestart) {
  add_plan(5s, 2);
  add_plan(6s, 1, PlanResult::stale_term);
  EXPECT_EQ(count_violations(), Counts{});
  EXPECT_EQ(get_report()["stale_plans_rejected"], 1);
  add_plan(7s, 1, PlanResult::accepted, 1);
  EXPECT_EQ(count_violations(), (Counts{{"stale_term", 1}}));
}

TEST_F(SafetyTest, GrantIsStaleOnlyIfFirstSentAfterAHigherTermOfItsRegion) {
  add_plan(4961ms, 2);
  add_grant(2, cell_a, {50, 51}, 100);
  add_grant(2, cell_a, {55, 56}, 100).region = RegionId{1};
  add_grant(2, cell_b, {60, 61}, 100);
  EXPECT_EQ(count_violations(), Counts{});
  add_grant(2, cell_a, {60, 61}, 100);
  EXPECT_EQ(count_violations(), (Counts{{"stale_term", 1}}));
}

TEST_F(SafetyTest, OnlyAClaimOnAnUnfencedIncarnationMayLackATerm) {
  const Counts stale{{"stale_term", 1}};
  add_plan(4s, 2);
  GrantRecord& grant = add_grant(2, cell_a, {60, 61}, 100);
  grant.term = 0;
  grant.origin = GrantOrigin::restore;
  EXPECT_EQ(count_violations(), stale) << "the node has not restarted";
  add_plan(7s, 2, PlanResult::accepted, 1);
  EXPECT_EQ(count_violations(), Counts{});
  grant.origin = GrantOrigin::plan;
  EXPECT_EQ(count_violations(), stale);
  grant.origin = GrantOrigin::restore;
  grant.term = 1;
  EXPECT_EQ(count_violations(), stale);
  grant.term = 0;
  plans_by_incarnation[1].front().time = 5s;
  EXPECT_EQ(count_violations(), stale) << "the new incarnation has a term";
}

TEST_F(SafetyTest, OnlyRowsAfterTheEndCanNameAnUnknownRegion) {
  add_plan(summary.end + 1s, 1);
  PlanRecord& plan = plans_by_incarnation[0].back();
  plan.region = RegionId{1};
  planning_passes.push_back({.epoch = end_epoch + 10, .region = plan.region});
  EXPECT_EQ(count_violations(), Counts{});
  plan.time = summary.end - 1s;
  EXPECT_THROW(check_run(), InputError);
}

TEST_F(SafetyTest, LowerVersionSentLaterIsARegressionEvenIfDiscarded) {
  add_grant(2, cell_a, {50, 60}, 100);
  GrantRecord& later = add_grant(2, cell_a, {60, 61}, 100);
  later.version = 49;
  later.adopted = false;
  EXPECT_EQ(count_violations(), (Counts{{"version_regression", 1}}));
}

TEST_F(SafetyTest, ReorderedVersionIsARegressionOnlyIfAdopted) {
  add_grant(2, cell_a, {51, 60}, 100);
  GrantRecord& delayed = add_grant(2, cell_a, {50, 53}, 100);
  delayed.received = 5150ms;
  EXPECT_EQ(count_violations(), (Counts{{"version_regression", 1}}));
  delayed.adopted = false;
  EXPECT_EQ(count_violations(), Counts{});
}

TEST_F(SafetyTest, VersionMustKeepItsRangesAcrossALapse) {
  for (const Epoch start : {50, 70}) {
    add_grant(2, cell_a, {start, start + 10}, 100).version = 50;
    add_grant(2, cell_a, {start, start + 10}, 500).version = 50;
  }
  EXPECT_EQ(count_violations(), Counts{});
  ++grants.back().units.first_unit;
  EXPECT_EQ(count_violations(), (Counts{{"version_regression", 1}}));
}

TEST_F(SafetyTest, VersionCannotBothGrantAndRevoke) {
  add_grant(2, cell_a, {50, 60}, 100);
  add_grant(2, cell_a, {50, 60}, 0, 0);
  EXPECT_EQ(count_violations(), (Counts{{"version_regression", 1}}));
}

TEST_F(SafetyTest, RefusalOrLowerMinimumAfterAnAcknowledgementIsALostAdmission) {
  add_event(0, 5s, request, 2);
  add_event(0, 6s, refused, 2);
  EXPECT_EQ(count_violations(), (Counts{{"lost_admission", 1}}));
  add_event(0, 7s, admitted, 2, min_rate_bps - 1);
  EXPECT_EQ(count_violations(), (Counts{{"lost_admission", 2}}));
}

TEST_F(SafetyTest, OnlyATimeoutOfTheAcknowledgedRequestCanBeVoided) {
  add_event(0, 5s, voided);
  EXPECT_EQ(count_violations(), (Counts{{"lost_admission", 1}}));
  admissions.back().reason = AdmissionReason::commit_timeout;
  EXPECT_EQ(count_violations(), Counts{});
  admissions.back().sequence = 2;
  EXPECT_EQ(count_violations(), (Counts{{"lost_admission", 1}}));
}

TEST_F(SafetyTest, TimeoutJustifiesNoVoidedAnswer) {
  add_event(3, 15s, request);
  add_event(3, 16s, refused);
  admissions.back().reason = AdmissionReason::commit_timeout;
  add_event(3, 17s, voided);
  EXPECT_EQ(count_violations(), (Counts{{"lost_admission", 1}}));
  admissions.back().reason = AdmissionReason::commit_timeout;
  EXPECT_EQ(count_violations(), (Counts{{"lost_admission", 1}}));
}

TEST_F(SafetyTest, LateDuplicateAndRefusalAfterAReleaseAreNoLostAdmission) {
  add_event(0, 5s, request, 2);
  add_event(0, 6s, admitted, 2);
  add_event(0, 7s, refused, 1);
  add_event(2, 5s, released, 2, 0);
  add_event(2, 6s, admitted, 1, 0);
  add_event(2, 7s, request, 3, 0);
  add_event(2, 8s, refused, 3, 0);
  EXPECT_EQ(count_violations(), Counts{});
}

TEST_F(SafetyTest, AcknowledgementOfLessThanTheRequestIsALostAdmission) {
  admissions.front().min_rate_bps += 1;
  EXPECT_EQ(count_violations(), (Counts{{"lost_admission", 1}}));
}

TEST_F(SafetyTest, UserWithoutLinksForOverFiveSecondsIsForgotten) {
  links.back().end = 10s;
  LinkRecord& next = add_link(2, cell_b, 15s);
  EXPECT_EQ(count_violations(), Counts{});
  next.start += 1ms;
  EXPECT_EQ(count_violations(), (Counts{{"lost_admission", 1}}));
}

TEST_F(SafetyTest, NonexistentUnitOrBeamIsAnOvercommit) {
  add_grant(2, cell_a, {50, 51}, units_per_beam - 10, 10);
  EXPECT_EQ(count_violations(), Counts{});
  add_grant(2, cell_a, {60, 61}, units_per_beam - 10, 11);
  add_grant(2, cell_a, {70, 71}).beam = 1;
  EXPECT_EQ(count_violations(), (Counts{{"overcommit", 2}}));
}

TEST_F(SafetyTest, GrantWithoutAnAdmissionIsAnOvercommitUnlessTheAnswerIsPending) {
  add_grant(3, cell_b, {298, end_epoch});
  EXPECT_EQ(count_violations(), (Counts{{"overcommit", 1}}));
  add_event(3, 29s, request);
  EXPECT_EQ(count_violations(), Counts{});
  add_event(3, 29'100ms, refused);
  admissions.back().reason = AdmissionReason::commit_timeout;
  EXPECT_EQ(count_violations(), Counts{});
  add_event(3, 29'200ms, refused);
  EXPECT_EQ(count_violations(), (Counts{{"overcommit", 1}}));
}

TEST_F(SafetyTest, TimeoutOfAReplacingRequestLeavesTheAdmissionUndecided) {
  add_grant(3, cell_b, {298, end_epoch});
  add_event(3, 29s, request, 2);
  add_event(3, 29'050ms, request, 3);
  add_event(3, 29'100ms, refused, 3);
  admissions.back().reason = AdmissionReason::commit_timeout;
  EXPECT_EQ(count_violations(), Counts{});
  add_event(3, 29'200ms, refused, 3);
  EXPECT_EQ(count_violations(), (Counts{{"overcommit", 1}}));
}

TEST_F(SafetyTest, RefusalOfAReplacedRequestLeavesTheAdmissionUndecided) {
  add_grant(3, cell_b, {298, end_epoch});
  add_event(3, 29s, request, 2);
  add_event(3, 29'050ms, request, 3);
  add_event(3, 29'100ms, refused, 2);
  EXPECT_EQ(count_violations(), Counts{});
}

TEST_F(SafetyTest, RefusalAfterAReleaseDecidesNoEarlierRequest) {
  add_event(3, 20s, request, 1);
  add_event(3, 22s, refused, 1);
  admissions.back().reason = AdmissionReason::commit_timeout;
  add_grant(3, cell_b, {225, 232});
  add_event(3, 23s, released, 2);
  add_event(3, 24s, request, 3);
  add_event(3, 24'100ms, refused, 3);
  EXPECT_EQ(count_violations(), Counts{});
  admissions[admissions.size() - 4].reason = AdmissionReason::no_capacity;
  EXPECT_EQ(count_violations(), (Counts{{"overcommit", 1}}));
}

TEST_F(SafetyTest, NewAdmissionThatDisplacesAMinimumIsAnOvercommit) {
  grants.front().end_epoch = 103;
  add_grant(0, cell_a, {100, 100}, 0, 0);
  add_grant(0, cell_b, {110, end_epoch});
  admit_user(1, min_rate_bps, 10'300ms);
  const GrantRecord& whole_beam = add_grant(1, cell_a, {103, end_epoch}, 0, units_per_beam);
  EXPECT_EQ(count_violations(), (Counts{{"displaced_minimum", 1}}));
  admissions.back().min_rate_bps = whole_beam.rate_bps;
  EXPECT_EQ(count_violations(), (Counts{{"displaced_minimum", 1}, {"overcommit", 1}}));
}

TEST_F(SafetyTest, DisplacementCountsOnlyIfLaterAdmissionsHoldTheMissingUnits) {
  const std::uint32_t unit_rate_bps = get_unit_rate_bps(granted_cqi);
  grants.front().end_epoch = 103;
  add_grant(0, cell_a, {100, 100}, 0, 0);
  add_grant(0, cell_b, {110, end_epoch});
  admit_user(1, unit_rate_bps, 10'300ms);
  add_grant(1, cell_a, {103, end_epoch}, 0, 1);
  add_grant(3, cell_b, {10, 103}, 0, units_per_beam);
  add_grant(3, cell_a, {103, end_epoch}, 1, units_per_beam - 1);
  admit_user(3, (units_per_beam - min_rate_units) * unit_rate_bps);
  EXPECT_EQ(count_violations(), (Counts{{"displaced_minimum", 1}, {"overcommit", 1}}));
  admissions.back().min_rate_bps += unit_rate_bps;
  EXPECT_EQ(count_violations(), (Counts{{"displaced_minimum", 1}}));
}

TEST_F(SafetyTest, LinkLimitAllowsAReplacementAtTheSameInstant) {
  add_link(0, cell_b, 1s, 10s, LinkEndReason::link_limit);
  LinkRecord& third = add_link(0, cell_c, 10s);
  EXPECT_EQ(count_violations(), Counts{});
  third.start -= 1us;
  EXPECT_EQ(count_violations(), (Counts{{"link_limit", 1}}));
}

TEST_F(SafetyTest, UnitsBeforeTheStartOfTheirLinkCountTowardTheLinkLimit) {
  add_link(0, cell_b, 1s, 10s, LinkEndReason::removed);
  add_link(0, cell_c, 10s);
  GrantRecord& grant = add_grant(0, cell_c, {99, 110}, 5000);
  EXPECT_EQ(count_violations(), (Counts{{"link_limit", 1}}));
  grant.start_epoch = 100;
  EXPECT_EQ(count_violations(), Counts{});
}

TEST_F(SafetyTest, MissingFileOfAGrantingAccessNodeInvalidatesTheRun) {
  RecordedRun run = record_run();
  std::erase_if(run.history.files,
                [](const RecordFile& file) { return file.node.role == Role::access_node; });
  const Verdict verdict =
      check_history(scenario, run.network, run.world, run.history, Threading::single_thread);
  EXPECT_EQ(verdict.exit_status, ExitStatus::invalid_run);
  EXPECT_THAT(verdict.text, HasSubstr("Invalid run: cell:a"));
}

TEST_F(SafetyTest, MissingTruncatedOrForeignHostFileIsAnError) {
  const RecordedRun run = record_run();
  const auto expect_error = [&](const auto& damage_files, const std::string& expected) {
    RunHistory history = run.history;
    damage_files(history.files);
    EXPECT_THAT(
        [&] { check_history(run.scenario, run.network, run.world, history, Threading::all_cores); },
        testing::ThrowsMessage<InputError>(HasSubstr(expected)));
  };
  expect_error([](auto& files) { files.erase(files.begin()); }, "terminal host 0 is missing");
  expect_error([](auto& files) { files[1].contents.pop_back(); }, "terminal-host-1: truncated");
  expect_error([](auto& files) { files[1].contents = files[0].contents; }, "not on this host");
  expect_error([](auto& files) { files[2] = files[0]; }, "additional record file");
}

}  // namespace
}  // namespace skylease::checker

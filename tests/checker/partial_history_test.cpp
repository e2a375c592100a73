// Plants histories that lack requests, terminal hosts or the records of a crashed machine.
#include <sstream>

#include "checker/planted_history.hpp"
#include "checker/records/unrecorded_machines.hpp"
#include "checker/reports/table_export.hpp"
#include "core/timing.hpp"

namespace skylease::checker {
namespace {

using enum AdmissionEvent;
using testing::HasSubstr;

const Counts one_lost_admission = {{"lost_admission", 1}};

/// The history starts with an admission under sequence 1, and a repeated request with sequence
/// 1030.
class RestartedHostTest : public PlantedHistoryTest {
 protected:
  RestartedHostTest() {
    add_event(0, 0s, admitted);
    add_link(0, cell_a, 0s);
    add_grant(0, cell_a, {0, end_epoch});
  }
};

TEST_F(RestartedHostTest, AnswerToARequestBeforeTheHistoryCanLowerTheMinimum) {
  add_event(0, 100ms, request, 1030, min_rate_bps / 2);
  add_event(0, 200ms, admitted, 2, min_rate_bps / 2);
  add_event(0, 300ms, admitted, 1030, min_rate_bps / 2);
  EXPECT_EQ(count_violations(), Counts{});
  admissions[2].sequence = 1;
  EXPECT_EQ(count_violations(), one_lost_admission);
}

TEST_F(RestartedHostTest, RefusedChangeKeepsTheTermsOfARequestBeforeTheHistory) {
  add_event(0, 100ms, request, 1030, 2 * min_rate_bps);
  add_event(0, 300ms, admitted, 1030, min_rate_bps / 2);
  EXPECT_EQ(count_violations(), one_lost_admission);
  admissions.back().change_refusal = AdmissionReason::no_capacity;
  EXPECT_EQ(count_violations(), Counts{});
  admissions[1].sequence = admissions[2].sequence = 2;
  EXPECT_EQ(count_violations(), one_lost_admission);
}

TEST_F(RestartedHostTest, LaterRefusedChangeMustKeepTheAcknowledgedTerms) {
  add_event(0, 100ms, request, 1030);
  add_event(0, 300ms, admitted, 1030);
  add_event(0, 5s, request, 1032, 2 * min_rate_bps);
  add_event(0, 5200ms, admitted, 1032, min_rate_bps / 2);
  admissions.back().change_refusal = AdmissionReason::no_capacity;
  EXPECT_EQ(count_violations(), one_lost_admission);
}

/// A user with one link releases at 10 s, and has two links before it transmits its next request.
class ReleasedLinkLimitTest : public PlantedHistoryTest {
 protected:
  ReleasedLinkLimitTest() {
    admit_user(0, 0);
    links.back().end = 10s;
    add_event(0, 10s, released, 2, 0);
    for (AdmissionRecord& row : admissions) row.max_links = 1;
    for (const int cell : {cell_a, cell_b}) add_link(0, cell, 10'250ms);
  }

  void request_links(std::uint32_t sequence, int max_links) {
    for (const auto& [time, event] : {std::pair(10'400ms, request), {10'600ms, admitted}}) {
      add_event(0, time, event, sequence, 0);
      admissions.back().max_links = max_links;
    }
  }
};

TEST_F(ReleasedLinkLimitTest, LimitOfTheNextRequestAppliesBeforeItsTransmission) {
  request_links(3, 2);
  EXPECT_EQ(count_violations(), Counts{});
  add_link(0, cell_c, 10'250ms, 10'350ms);
  EXPECT_EQ(count_violations(), (Counts{{"link_limit", 1}}));
}

TEST_F(ReleasedLinkLimitTest, OnlyARequestThatWasNeverTransmittedExplainsMoreLinks) {
  request_links(4, 1);
  links.back().end = 10'500ms;
  EXPECT_EQ(count_violations(), Counts{});
  admissions[3].sequence = admissions[4].sequence = 3;
  EXPECT_EQ(count_violations(), (Counts{{"link_limit", 1}}));
}

TEST_F(ReleasedLinkLimitTest, AnswerAfterTheReleaseSetsNoLimit) {
  AdmissionRecord late_answer = admissions[1];
  late_answer.time = 10'450ms;
  admissions.erase(admissions.begin() + 1);
  admissions.front().time = 9900ms;
  request_links(3, 2);
  admissions.back().time = 12s;
  admissions.insert(std::prev(admissions.end()), late_answer);
  EXPECT_EQ(count_violations(), Counts{});
}

class PartialHistoryTest : public PlantedHistoryTest {
 protected:
  static Verdict check_recorded_run(const RecordedRun& run) {
    return check_history(run.scenario, run.network, run.world, run.history,
                         Threading::single_thread);
  }

  /// The machine of cell A has no history from 2 s on.
  Verdict check_after_crash() {
    RecordedRun run = record_run();
    const FaultRecord outage{2s, infinite_time, "kill", "a",
                             NodeAddress{Role::access_node, cell_a}};
    run.history.summary.faults = {outage};
    std::erase_if(run.history.files,
                  [&](const RecordFile& file) { return file.node == outage.node; });
    narrow_outages({&outage, 1}, run.history);
    return check_recorded_run(run);
  }
};

TEST_F(PartialHistoryTest, AccessNodeWithoutHistoryRunsWhileItHasLinks) {
  plant_cell_kill(min_rate_bps, 104);
  EXPECT_EQ(check_after_crash().violation_count, 0);
  grants.back().start_epoch = 125;
  EXPECT_THAT(check_after_crash().text, HasSubstr("slow_restore at 10.060 s"));
}

TEST_F(PartialHistoryTest, GrantCanExpireWithinTheExtendedMapTimeoutOfAnUndatedCrash) {
  plant_cell_kill(min_rate_bps, 115);
  links.front().end = 10'300ms + extended_map_timeout;
  EXPECT_EQ(check_after_crash().violation_count, 0);
  EXPECT_THAT(check_after_crash().text, HasSubstr("undated_crash 1"));
  links.front().end += 1ms;
  EXPECT_THAT(check_after_crash().text, HasSubstr("displaced_minimum at 10.300 s"));
}

TEST_F(PartialHistoryTest, GrantOfAnotherUserDatesTheCrash) {
  plant_cell_kill(min_rate_bps, 115);
  links.front().end = 10'300ms + extended_map_timeout;
  admit_user(1, min_rate_bps);
  links.back().end = links.front().end;
  links.back().end_reason = LinkEndReason::map_timeout;
  add_grant(1, cell_a, {10, 115}, min_rate_units);
  EXPECT_THAT(check_after_crash().text, HasSubstr("displaced_minimum at 10.300 s, user 0"));
}

TEST_F(PartialHistoryTest, WithdrawalBeforeAnUndatedCrashIsADisplacement) {
  plant_cell_kill(min_rate_bps, 115);
  links.front().end = 10'060ms + extended_map_timeout;
  add_grant(0, cell_a, {103, 103}, 0, 0);
  EXPECT_THAT(check_after_crash().text, HasSubstr("displaced_minimum at 10.300 s"));
}

TEST_F(PartialHistoryTest, OutageOnAnAccessNodeWithoutHistoryIsAViolation) {
  plant_cell_kill(min_rate_bps, 104);
  grants.front().end_epoch = 30;
  add_grant(0, cell_a, {60, 103});
  EXPECT_THAT(check_after_crash().text, HasSubstr("unserved_minimum at 3.000 s"));
}

TEST_F(PartialHistoryTest, BesideAHostWithoutHistoryOnlyANoticeExcusesAnOutage) {
  admit_user(0, min_rate_bps);
  add_grant(0, cell_a, {10, 100});
  Time unobserved_end = infinite_time;
  const auto check_without_host = [&] {
    RecordedRun run = record_run();
    run.history.unrecorded_hosts = {1};
    run.history.unobserved_periods = {{0s, unobserved_end}};
    return check_recorded_run(run);
  };
  EXPECT_EQ(check_without_host().violation_count, 2);
  add_event(0, 10s, suspended);
  EXPECT_EQ(check_run().violation_count, 3);
  EXPECT_EQ(check_without_host().violation_count, 0);
  EXPECT_THAT(check_without_host().text, HasSubstr("not checked: the users of terminal hosts 1"));
  EXPECT_EQ(check_without_host().exit_status, ExitStatus::invalid_run);
  EXPECT_THAT(check_without_host().text, HasSubstr("unrecorded_users 3"));
  unobserved_end = 2s;
  EXPECT_EQ(check_without_host().violation_count, 3);
}

TEST_F(PartialHistoryTest, FloorsOfOtherUsersAreNotExported) {
  for (const int user : {0, 1}) floors.push_back({50, to_id<UserId>(user), AccessNodeId{cell_a}});
  std::ostringstream output;
  export_table({record_run()}, "floors", UserSpan{1, 2}, output);
  EXPECT_THAT(output.str(), testing::EndsWith("first_unit\n50,1,0,1,0,0,0\n"));
}

}  // namespace
}  // namespace skylease::checker

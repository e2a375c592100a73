#include "checker/planted_history.hpp"
#include "checker/promises/deadline_checks.hpp"
#include "checker/promises/displacement_checks.hpp"
#include "checker/promises/grant_checks.hpp"
#include "checker/promises/rank_checks.hpp"
#include "checker/promises/takeover_checks.hpp"
#include "history/history_writer.hpp"

namespace skylease::checker {
namespace {

class TakeoverCheckTest : public PlantedHistoryTest {
 protected:
  /// Plants one grant under assignment 0, and one under assignment 11.
  Counts compare_grants(EpochSpan previous_epochs, EpochSpan successor_epochs) {
    const GrantRecord& previous = add_grant(0, cell_a, previous_epochs);
    const GrantRecord& successor = add_grant(0, cell_a, successor_epochs);
    const std::array tenures{TenureRecords{0, {.grants = {&previous, 1}}},
                             TenureRecords{11, {.grants = {&successor, 1}}}};
    const RecordedRun run = record_run();
    ViolationLog log;
    check_takeovers(run.make_context(), tenures, log);
    Counts counts;
    for (std::size_t index = 0; index < violation_names.size(); ++index) {
      if (const auto count = static_cast<int>(log.get_count(to_id<ViolationKind>(index))))
        counts[std::string(violation_names[index])] = count;
    }
    return counts;
  }
};

TEST_F(TakeoverCheckTest, SuccessorMayStartOnlyWhenThePreviousGrantExpires) {
  EXPECT_EQ(compare_grants({10, 50}, {50, 90}), Counts());
  EXPECT_EQ(compare_grants({10, 50}, {49, 90}), (Counts{{"double_grant", 1}}));
}

TEST_F(TakeoverCheckTest, TwoInstancesMayNotGetOneVersion) {
  EXPECT_EQ(compare_grants({10, 10}, {10, 90}), (Counts{{"version_regression", 1}}));
}

TEST_F(TakeoverCheckTest, LowerAssignmentMayFollowOnlyAfterARestartOfTheNode) {
  EXPECT_EQ(compare_grants({60, 90}, {10, 50}), (Counts{{"stale_term", 1}}));
  add_fault("kill", Role::access_node, cell_a, 5s, 5500ms);
  EXPECT_EQ(compare_grants({60, 90}, {10, 50}), Counts());
}

TEST_F(TakeoverCheckTest, RestatedAssignmentIsNoTakeover) {
  RecordedRun run = record_run();
  run.network.standby_count = 1;
  const auto host = to_id<TerminalHostId>(run.network.get_first_customer_host());
  RecordFile& file = run.history.files.emplace_back(RecordFile{get_instance_address(host, 1)});
  HistoryWriter writer(&file.contents);
  for (const AssignmentRecord row : {AssignmentRecord{1s, 11}, {5s, 20, false}, {9s, 31}})
    writer.add_assignment(row);
  writer.close();
  const std::vector<Tenure> tenures = read_tenures(run.history, run.network).at(host);
  ASSERT_EQ(tenures.size(), 2);
  EXPECT_FALSE(tenures[0].is_takeover);
  EXPECT_TRUE(tenures[1].is_takeover);
}

TEST_F(TakeoverCheckTest, RestatedPositionAppliesAlthoughItPrecedesItsFile) {
  scenario.populations[0].external = true;
  RecordedRun run = record_run();
  run.network.standby_count = 1;
  const auto host = to_id<TerminalHostId>(run.network.get_first_customer_host());
  const auto add_file = [&](int instance, AssignmentRecord assignment, ExternalRecord position) {
    RecordFile& file =
        run.history.files.emplace_back(RecordFile{get_instance_address(host, instance)});
    HistoryWriter writer(&file.contents);
    writer.add_assignment(assignment);
    writer.add_record(position);
    writer.close();
  };
  // Both files start at a rotation. The takeover and a move have happened between the two.
  add_file(0, {6s, 0}, {.epoch = 5, .lat_microdeg = 1});
  add_file(1, {9s, 11}, {.epoch = 80, .lat_microdeg = 2});
  add_external_users(run.history, run.network, run.world);
  const ExternalUsers& users = run.world.get_external_users();
  ASSERT_TRUE(users.find_last_record(UserId{0}));
  EXPECT_EQ(users.find_record(UserId{0}, 89)->lat_microdeg, 1);
  EXPECT_EQ(users.find_record(UserId{0}, 90)->lat_microdeg, 2);
}

/// The host of user 0 is taken over at 10 s.
class TakeoverExcuseTest : public PlantedHistoryTest {
 protected:
  /// The predecessor has `predecessor_rows`, and the successor all planted rows.
  ViolationLog check_user(const RecordedRun& run) {
    RunContext context = run.make_context();
    context.tenures[TerminalHostId{0}] = tenures;
    context.unrecorded_hosts = unrecorded_hosts;
    const std::vector admission_rows(admissions.begin(), admissions.end());
    const std::vector link_rows(links.begin(), links.end());
    const std::vector grant_rows(grants.begin(), grants.end());
    const std::array records{
        TenureRecords{0, {.admissions = predecessor_rows}},
        TenureRecords{11,
                      {.admissions = admission_rows, .links = link_rows, .grants = grant_rows}}};
    Visibility visibility(context);
    const UserTimeline user(context, visibility, UserId{0}, records[1].records);
    ViolationLog log;
    check_grants(user, visibility, records, AcceptedTerms(run.network.get_access_node_count()),
                 log);
    check_ranks(user, log);
    check_deadlines(user, {}, log);
    displacements.clear();
    collect_displacements(user, displacements, log);
    return log;
  }

  std::uint64_t count_overcommits() {
    return check_user(record_run()).get_count(ViolationKind::overcommit);
  }

  /// Returns the number of lost admissions if user 0 moves a few metres in `epoch`.
  std::uint64_t count_lost_admissions(Epoch epoch, std::optional<EpochSpan> booked_epochs = {}) {
    RecordedRun run = record_run();
    if (booked_epochs)
      run.world.get_external_users().add_bookings(
          make_booking_record(0, *booked_epochs, min_rate_bps));
    for (const auto& [start, lat_deg] : {std::pair<Epoch, double>{0, 45}, {epoch, 45.0001}}) {
      ExternalRecord record{.epoch = start, .terms = {min_rate_bps}};
      set_position(record, {lat_deg, 5});
      run.world.get_external_users().add_record(record);
    }
    last_log = check_user(run);
    return last_log.get_count(ViolationKind::lost_admission);
  }

  ViolationLog last_log;  ///< Of `count_lost_admissions`.
  std::vector<Tenure> tenures{
      {.times = {0s, infinite_time}},
      {.assignment = 11, .times = {10s, infinite_time}, .is_takeover = true}};
  std::vector<Displacement> displacements;  ///< Those of `check_user` without an exemption.
  std::vector<AdmissionRecord> predecessor_rows;
  std::vector<std::uint32_t> unrecorded_hosts;
};

TEST_F(TakeoverExcuseTest, SuccessorInheritsOnlyTheGrantsOfARequest) {
  add_grant(0, cell_a, {103, 106});
  EXPECT_EQ(count_overcommits(), 1);
  predecessor_rows.push_back({9s, UserId{0}, 1});
  EXPECT_EQ(count_overcommits(), 0);
  EXPECT_EQ(check_user(record_run()).get_count(Exemption::inherited_grant), 1);
  grants.back().received = 11s;
  EXPECT_EQ(count_overcommits(), 1);
  grants.back().received = 10'999ms;
  EXPECT_EQ(count_overcommits(), 0);
  tenures[1].is_takeover = false;
  EXPECT_EQ(count_overcommits(), 1);
}

TEST_F(TakeoverExcuseTest, CrashedProcessCanHaveLostARequest) {
  add_grant(0, cell_a, {103, 106});
  summary.simulated = false;
  EXPECT_EQ(count_overcommits(), 0);
  tenures[0].times.end = 10s;
  EXPECT_EQ(count_overcommits(), 1);
}

TEST_F(TakeoverExcuseTest, RankFallsOnlyWithAMoveAtTheTakeover) {
  scenario.populations[0].external = true;
  admit_user(0, min_rate_bps);
  admissions.back().admission_epoch = 9;
  add_event(0, 10'200ms, AdmissionEvent::admitted);
  admissions.back().admission_epoch = 70;
  EXPECT_EQ(count_lost_admissions(100), 0);
  EXPECT_EQ(last_log.get_count(Exemption::unrecorded_move), 1);
  EXPECT_EQ(count_lost_admissions(200), 1);
}

TEST_F(TakeoverExcuseTest, RankCanFallInAnEpochWhoseInstanceHasNoHistory) {
  scenario.populations[0].external = true;
  admit_user(0, min_rate_bps);
  admissions.back().admission_epoch = 9;
  add_event(0, 10'200ms, AdmissionEvent::admitted);
  admissions.back().admission_epoch = 70;
  unrecorded_hosts = {0};
  tenures[0].duty = {0s, 5s};
  EXPECT_EQ(count_lost_admissions(200), 0);
  EXPECT_EQ(last_log.get_count(Exemption::unrecorded_move), 1);
  tenures[0].duty = {0s, 8s};
  EXPECT_EQ(count_lost_admissions(200), 1);
}

TEST_F(TakeoverExcuseTest, TakeoverAfterABookingExcusesNoLowerRank) {
  scenario.populations[0].external = true;
  admit_user(0, min_rate_bps);
  admissions.back().admission_epoch = 9;
  add_event(0, 10'200ms, AdmissionEvent::admitted);
  admissions.back().admission_epoch = 70;
  for (AdmissionRecord& row : admissions) row.max_links = 2;
  // This booking follows the rank's epoch and precedes the answer. The user moves long after both.
  EXPECT_EQ(count_lost_admissions(200, EpochSpan{80, 90}), 1);
}

TEST_F(TakeoverExcuseTest, HostNoticesTheEndOfABookingWithinOneMinute) {
  scenario.populations[0].external = true;
  scenario.run.duration = summary.end = 90s;
  admit_user(0, min_rate_bps);
  admissions.back().admission_epoch = 9;
  add_event(0, 80s, AdmissionEvent::admitted);
  for (AdmissionRecord& row : admissions) row.max_links = 2;
  const auto count_with_rank = [&](Epoch rank_epoch) {
    admissions.back().admission_epoch = rank_epoch;
    return count_lost_admissions(1, EpochSpan{5, 150});
  };
  EXPECT_EQ(count_with_rank(150), 0);
  EXPECT_EQ(last_log.get_count(Exemption::late_booking_exit), 0);
  EXPECT_EQ(count_with_rank(769), 0);
  EXPECT_EQ(last_log.get_count(Exemption::late_booking_exit), 1);
  EXPECT_EQ(count_with_rank(770), 1);
}

TEST_F(TakeoverExcuseTest, RankOfAnAnnouncedMoveIsNotJudgedAfterAnEarlierRelease) {
  scenario.populations[0].external = true;
  admit_user(0, min_rate_bps);
  admissions.back().admission_epoch = 9;
  add_event(0, 15s, AdmissionEvent::admitted);
  admissions.back().admission_epoch = 170;
  add_event(0, 18s, AdmissionEvent::released, 2);
  EXPECT_EQ(count_lost_admissions(1), 1);
  admissions.back().time = 16s;
  EXPECT_EQ(count_lost_admissions(1), 0);
  EXPECT_EQ(last_log.get_count(Exemption::cancelled_move), 1);
  ++admissions[2].admission_epoch;
  EXPECT_EQ(count_lost_admissions(1), 1) << "no move is announced over 2 s ahead";
}

TEST_F(TakeoverExcuseTest, SuccessorMissesMapsOnlyUntilThePreviousGrantsExpire) {
  tenures[0].duty = {0s, 10s};
  admit_user(0, min_rate_bps);
  GrantRecord& grant = add_grant(0, cell_a, {10, 103});
  EXPECT_EQ(check_user(record_run()).get_count(Exemption::takeover_map), 1);
  EXPECT_EQ(displacements.size(), 0);
  grant.end_epoch = 104;
  EXPECT_EQ(check_user(record_run()).get_count(Exemption::takeover_map), 0);
  EXPECT_EQ(displacements.size(), 1);
}

/// User 0 is admitted with sequence 1. The rows from 10 s on are those of a successor.
class SequenceGapTest : public PlantedHistoryTest {
 protected:
  SequenceGapTest() {
    admit_user(0, min_rate_bps);
    admissions.back().admission_epoch = 9;
  }

  void add_answer(Time time, std::uint32_t sequence, AdmissionEvent event) {
    add_event(0, time, AdmissionEvent::request, sequence);
    add_event(0, time, event, sequence);
    admissions.back().admission_epoch = get_epoch(time);
  }

  std::uint64_t count_lost_admissions() {
    constexpr Time takeover_time = 10s;
    std::array<RecordFile, 2> files;
    for (const bool is_successor : {false, true}) {
      files[is_successor].node = get_instance_address(TerminalHostId{0}, is_successor);
      HistoryWriter writer(&files[is_successor].contents);
      for (const AdmissionRecord& row : admissions) {
        if ((row.time >= takeover_time) == is_successor) writer.add_record(row);
      }
      writer.add_record(LinkRecord{is_successor ? takeover_time : 1s, infinite_time, UserId{0},
                                   AccessNodeId{cell_a}});
      writer.close();
    }
    const RecordedRun run = record_run();
    RunContext context = run.make_context();
    const TimeSpan successor_times{takeover_time, infinite_time};
    context.tenures[TerminalHostId{0}] = {
        {&files[0], 0, {0s, infinite_time}, {0s, takeover_time}},
        {&files[1], 11, successor_times, successor_times, /*is_takeover=*/true}};
    const HostHistory host(context, TerminalHostId{0}, {0, 1});
    HostCursor cursor(host);
    Visibility visibility(context);
    const UserTimeline user(context, visibility, UserId{0}, cursor.read_user_records(UserId{0}));
    ViolationLog log;
    check_ranks(user, log);
    check_deadlines(user, {}, log);
    return log.get_count(ViolationKind::lost_admission);
  }
};

TEST_F(SequenceGapTest, RefusalOrLowerRankNeedsARecordedRelease) {
  for (const AdmissionEvent event : {AdmissionEvent::refused, AdmissionEvent::admitted}) {
    admissions.resize(2);
    add_answer(10s, 3, event);
    EXPECT_EQ(count_lost_admissions(), 1);
    admissions.resize(2);
    add_event(0, 10s, AdmissionEvent::released, 2);
    add_answer(10s, 3, event);
    EXPECT_EQ(count_lost_admissions(), 0);
  }
}

TEST_F(SequenceGapTest, RestatedReleaseEndsNoLaterAdmission) {
  add_event(0, 3s, AdmissionEvent::released, 2);
  add_answer(4s, 3, AdmissionEvent::admitted);
  add_event(0, 10s, AdmissionEvent::released, 2);
  add_answer(10s, 5, AdmissionEvent::refused);
  EXPECT_EQ(count_lost_admissions(), 1);
}

}  // namespace
}  // namespace skylease::checker

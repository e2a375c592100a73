// Plants undecided requests, lowered ranks, and terms that only grants show.
#include "checker/planted_history.hpp"

namespace skylease::checker {
namespace {

using enum AdmissionEvent;

class DecisionTest : public PlantedHistoryTest {
 protected:
  void add_timeout(Time time, std::uint32_t sequence = 1) {
    add_event(0, time, refused, sequence, 0);
    admissions.back().reason = AdmissionReason::commit_timeout;
  }
};

TEST_F(DecisionTest, WorkingQuorumOwesACommittedAnswerAfterTimeouts) {
  for (Time time = 1s; time < 22s; time += 2s) {
    add_event(0, time, request, 1, 0);
    add_timeout(time + 1s);
  }
  add_event(0, 22s, refused, 1, 0);
  EXPECT_EQ(count_violations(), Counts{});
  admissions.back().time += 1ms;
  EXPECT_EQ(count_violations(), (Counts{{"unanswered_request", 1}}));
  for (const int replica : {0, 1}) add_fault("kill", Role::controller, replica, 10s);
  EXPECT_EQ(count_violations(), Counts{});
}

TEST_F(DecisionTest, OnlyANewOrHigherMinimumAlsoNeedsTheQuorumOfTheRegistry) {
  for (Time time = 1s; time < 24s; time += 2s) {
    add_event(0, time, request, 1, 1000);
    add_timeout(time + 1s);
  }
  add_fault("kill", Role::registry, 0, 10s);
  EXPECT_EQ(count_violations(), (Counts{{"unanswered_request", 1}}));
  add_fault("kill", Role::registry, 1, 10s);
  EXPECT_EQ(count_violations(), Counts{});
  for (AdmissionRecord& row : admissions) row.min_rate_bps = 0;
  EXPECT_EQ(count_violations(), (Counts{{"unanswered_request", 1}}));
}

class RegistryWaitTest : public DecisionTest {
 protected:
  /// Controller 0 leads, and a request for a minimum gets only timeouts from 2 s on.
  RegistryWaitTest() {
    for (Epoch epoch = 2; epoch < end_epoch + 2; ++epoch)
      planning_passes.push_back({.epoch = epoch, .term = 1});
    for (Time time = 1s; time < 30s; time += 2s) {
      add_event(0, time, request, 1, 1000);
      add_timeout(time + 500ms);
    }
  }

  void add_registry_leader(std::uint32_t index, Time start) {
    for (Time time = start; time < summary.end; time += 1s)
      registry_terms[index].push_back({time, 2});
  }

  const Counts one_violation = {{"unanswered_request", 1}};
};

TEST_F(RegistryWaitTest, OnlyACutOfAllPathsBetweenTheLeadersExcusesATimeout) {
  add_registry_leader(1, 0s);
  FaultRecord& cut = add_fault("cut", Role::controller, 0, 5s);
  cut.peers = {{Role::registry, 1}};
  EXPECT_EQ(count_violations(), one_violation);
  cut.peers = {{Role::registry, 0}, {Role::registry, 1}};
  EXPECT_EQ(count_violations(), one_violation);
  EXPECT_EQ(count_exemptions(), Counts{});
  cut.peers.push_back({Role::registry, 2});
  EXPECT_EQ(count_violations(), Counts{});
  EXPECT_EQ(count_exemptions(), (Counts{{"no_registry", 1}}));
  cut.end = 10s;
  EXPECT_EQ(count_violations(), Counts{});
  cut.end = 9900ms;
  EXPECT_EQ(count_violations(), one_violation);
  cut.end = infinite_time;
  cut.node->index = 2;
  EXPECT_EQ(count_violations(), one_violation);
}

TEST_F(RegistryWaitTest, LostLogsExcuseATimeoutOnlyUntilTheNextTerm) {
  for (const int index : {0, 1})
    add_fault("kill", Role::registry, index, 1s, 2s).empties_disk = true;
  EXPECT_EQ(count_violations(), Counts{});
  add_registry_leader(2, 4s);
  EXPECT_EQ(count_violations(), one_violation);
}

TEST_F(DecisionTest, RefusalOfAnEarlierRequestLeavesALaterOneUndecided) {
  add_event(0, 28s, request, 2, 0);
  add_event(0, 28'100ms, request, 3, 0);
  add_event(0, 28'200ms, refused, 2, 0);
  add_grant(0, cell_a, {290, end_epoch});
  EXPECT_EQ(count_violations(), Counts{});
  admissions.back().sequence = 3;
  EXPECT_EQ(count_violations(), (Counts{{"overcommit", 1}}));
}

TEST_F(DecisionTest, RefusalAfterAReleaseDoesNotDecideTheReleasedRequest) {
  add_event(0, 1s, request, 1, 0);
  add_timeout(3s);
  add_grant(0, cell_a, {35, 40});
  add_event(0, 4s, released, 2, 0);
  add_event(0, 5s, request, 3, 0);
  add_event(0, 6s, refused, 3, 0);
  EXPECT_EQ(count_violations(), Counts{});
  admissions[1].reason = AdmissionReason::no_capacity;
  EXPECT_EQ(count_violations(), (Counts{{"overcommit", 1}}));
}

TEST_F(DecisionTest, OnlyAHigherMinimumLowersTheRankOfAFixedUser) {
  admit_user(0, min_rate_bps / 2);
  admissions.back().admission_epoch = 9;
  add_grant(0, cell_a, {10, end_epoch});
  add_event(0, 9800ms, request, 2);
  add_event(0, 10s, admitted, 2);
  admissions.back().admission_epoch = 99;
  EXPECT_EQ(count_violations(), Counts{});
  for (AdmissionRecord& row : admissions) row.min_rate_bps = min_rate_bps;
  EXPECT_EQ(count_violations(), (Counts{{"lost_admission", 1}}));
  summary.end = 10'500ms;
  EXPECT_EQ(count_violations(), (Counts{{"lost_admission", 1}}));
  summary.end = 30s;
  admissions.back().admission_epoch = 1000;
  EXPECT_EQ(count_violations(), (Counts{{"lost_admission", 1}}));
  admissions.back().admission_epoch = 99;
  summary.start = 15s;
  EXPECT_EQ(count_violations(), Counts{});
}

TEST_F(DecisionTest, OnlyAHigherUplinkMinimumLowersTheRankBesideAnEqualPairedRate) {
  admit_user(0, min_rate_bps);
  admissions.back().admission_epoch = 9;
  for (AdmissionRecord& row : admissions) row.rates = {min_rate_bps, 0, 2000, 0};
  add_grant(0, cell_a, {10, end_epoch});
  add_event(0, 9800ms, request, 2);
  add_event(0, 10s, admitted, 2);
  admissions.back().admission_epoch = 99;
  for (const std::uint32_t uplink_bps : {1999, 2000, 2001}) {
    for (AdmissionRecord& row : admissions) {
      if (row.sequence == 2) row.rates = {min_rate_bps, 0, uplink_bps, 0};
    }
    EXPECT_EQ(count_violations().contains("lost_admission"), uplink_bps <= 2000) << uplink_bps;
  }
}

class CellExitTest : public DecisionTest {
 protected:
  /// The rank of user 0 falls at 10 s.
  CellExitTest() {
    for (GroundCell& cell : scenario.ground_cells) cell.radius_km = 0.1;
    admit_user(0, min_rate_bps);
    admissions.back().admission_epoch = 9;
    add_event(0, 10'200ms, admitted);
    admissions.back().admission_epoch = 100;
  }

  /// Puts user 0 at each latitude from the given epoch on, if it is external.
  int count_lost_admissions(const std::map<Epoch, double>& latitudes_deg) {
    RecordedRun run = record_run();
    for (const auto& [epoch, lat_deg] : latitudes_deg) {
      ExternalRecord record{.epoch = epoch, .terms = {min_rate_bps}};
      set_position(record, {lat_deg, 5});
      run.world.get_external_users().add_record(record);
    }
    if (!booking_list.empty())
      run.world.get_external_users().add_bookings({.booking_list = booking_list});
    if (later_bookings) run.world.get_external_users().add_bookings(*later_bookings);
    const Verdict verdict =
        check_history(run.scenario, run.network, run.world, run.history, Threading::single_thread);
    return nlohmann::json::parse(verdict.report_json)["violations"]["lost_admission"];
  }

  /// Books the cells and their surroundings for user 0, from epoch 5 on.
  void book_area(Epoch end_epoch, std::uint32_t rate_bps = min_rate_bps) {
    booking_list = make_booking_record(0, {5, end_epoch}, rate_bps).booking_list;
    for (AdmissionRecord& row : admissions) row.max_links = 2;
  }

  std::string booking_list;
  std::optional<BookingRecord> later_bookings;
};

TEST_F(CellExitTest, OnlyAMoveOutOfACellLowersTheRankOfACustomer) {
  scenario.populations[0].external = true;
  EXPECT_EQ(count_lost_admissions({{0, 45}, {100, 45.002}}), 0);
  EXPECT_EQ(count_lost_admissions({{0, 45}, {100, 45.0001}}), 1);
  add_fade(10s, 30s, {.blocked = true});
  EXPECT_EQ(count_lost_admissions({{0, 45}, {20, 45.0001}}), 1);
}

TEST_F(CellExitTest, MoveWithinABookingLowersNoRank) {
  scenario.populations[0].external = true;
  book_area(end_epoch);
  EXPECT_EQ(count_lost_admissions({{0, 45}, {100, 45.002}}), 1);
  EXPECT_EQ(count_lost_admissions({{0, 45}, {100, 45.02}}), 0);
  book_area(end_epoch, min_rate_bps - 1);
  EXPECT_EQ(count_lost_admissions({{0, 45}, {100, 45.002}}), 0);
}

TEST_F(CellExitTest, EndOfABookingLowersTheRankWithoutAMove) {
  scenario.populations[0].external = true;
  book_area(100);
  EXPECT_EQ(count_lost_admissions({{0, 45}}), 0);
  book_area(130);
  EXPECT_EQ(count_lost_admissions({{0, 45}}), 1);
}

TEST_F(CellExitTest, BookingThatArrivesAfterTheEndOfTheLastOneDoesNotCoverThatEnd) {
  scenario.populations[0].external = true;
  book_area(100);
  later_bookings = make_booking_record(0, {5, end_epoch}, min_rate_bps);
  later_bookings->epoch = 99;
  EXPECT_EQ(count_lost_admissions({{0, 45}}), 0);
  later_bookings->epoch = 98;
  EXPECT_EQ(count_lost_admissions({{0, 45}}), 1);
}

TEST_F(CellExitTest, CancellationInTheFirstEpochOfABookingLowersTheRank) {
  scenario.populations[0].external = true;
  book_area(end_epoch);
  later_bookings = BookingRecord{.epoch = 99};
  for (const Epoch start_epoch : {99, 101}) {
    booking_list = make_booking_record(0, {start_epoch, end_epoch}, min_rate_bps).booking_list;
    EXPECT_EQ(count_lost_admissions({{0, 45}}), start_epoch == 101);
  }
}

TEST_F(CellExitTest, VehicleThatBooksItsRouteKeepsItsRankInAnotherTile) {
  scenario.populations[0].kind = UserKind::ship;
  scenario.populations[0].speed_kmh = 60'000;
  EXPECT_EQ(count_lost_admissions({}), 0);
  scenario.populations[0].book_route = true;
  EXPECT_EQ(count_lost_admissions({}), 1);
}

TEST_F(CellExitTest, RankIsWithinTwoSecondsOfTheMove) {
  scenario.populations[0].external = true;
  EXPECT_EQ(count_lost_admissions({{0, 45}, {80, 45.002}}), 0);
  EXPECT_EQ(count_lost_admissions({{0, 45}, {79, 45.002}}), 1);
}

TEST_F(CellExitTest, LeavingARetiredCellLowersNoRank) {
  scenario.populations[0].external = true;
  for (GroundCell& cell : scenario.ground_cells) cell.lifetime.end_epoch = 50;
  EXPECT_EQ(count_lost_admissions({{0, 45}, {100, 45.002}}), 1);
}

TEST_F(CellExitTest, VehicleKeepsItsRankWhenItLeavesACell) {
  scenario.populations[0].kind = UserKind::ship;
  scenario.populations[0].speed_kmh = 36;
  EXPECT_EQ(count_lost_admissions({}), 1);
}

TEST_F(DecisionTest, LedgerOfAProcessCountsIfItLedAtTheEnd) {
  summary.simulated = false;
  ledger.push_back({.user = UserId{0}, .in_ledger = true});
  planning_passes.push_back({.epoch = end_epoch, .term = 1});
  EXPECT_EQ(count_violations(), (Counts{{"leaked_lease", 1}}));
  planning_passes.back().epoch = 200;
  EXPECT_EQ(count_violations(), Counts{});
  planning_passes.back().epoch = end_epoch;
  add_event(0, 1s, released, 1, 0);
  add_event(0, 30'010ms, request, 2, 0);
  EXPECT_EQ(count_violations(), Counts{});
}

TEST_F(DecisionTest, GrantProvesThatItsTermWasAccepted) {
  for (const int user : {0, 2}) admit_user(user, 0);
  add_grant(0, cell_a, {10, end_epoch}).term = 2;
  EXPECT_EQ(count_violations(), Counts{});
  GrantRecord& later_grant = add_grant(2, cell_a, {20, end_epoch}, min_rate_units);
  EXPECT_EQ(count_violations(), (Counts{{"stale_term", 1}}));
  later_grant.term = 2;
  add_plan(500ms, 1);
  EXPECT_EQ(count_violations(), Counts{});
  add_plan(5s, 1);
  EXPECT_EQ(count_violations(), (Counts{{"stale_term", 1}}));
}

}  // namespace
}  // namespace skylease::checker

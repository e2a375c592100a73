// Plants suspensions with each cause, and just outside its area and time.
#include "checker/planted_history.hpp"

namespace skylease::checker {
namespace {

using enum AdmissionEvent;

/// User 0 is suspended in the epochs [200, 210). Only cell A covers it, and cell C is 80 km away.
class SuspensionTest : public PlantedHistoryTest {
 protected:
  SuspensionTest() {
    for (const int index : {1, 2}) scenario.ground_cells[index].position = to_position({45, 6});
    admit_user(0, min_rate_bps);
    add_grant(0, cell_a, {10, 200});
    add_event(0, 19'960ms, suspended);
    add_event(0, 20'960ms, resumed);
    add_grant(0, cell_a, {210, end_epoch});
  }

  static int count_uncaused(const RecordedRun& run) {
    const Verdict verdict =
        check_history(run.scenario, run.network, run.world, run.history, Threading::single_thread);
    return nlohmann::json::parse(verdict.report_json)["violations"]["uncaused_suspension"];
  }
  int count_uncaused() const { return count_uncaused(record_run()); }

  /// Makes all users customers. `user` moves by a few metres in `epoch`.
  RecordedRun record_move(std::uint32_t user, Epoch epoch) {
    scenario.populations[0].external = true;
    RecordedRun run = record_run();
    for (const auto& [id, start, lat_deg] :
         {std::tuple<std::uint32_t, Epoch, double>{0, 0, 45}, {1, 0, 45}, {user, epoch, 45.0001}}) {
      ExternalRecord record{.epoch = start, .user = to_id<UserId>(id)};
      set_position(record, {lat_deg, 5});
      run.world.get_external_users().add_record(record);
    }
    return run;
  }
  int count_after_move(std::uint32_t user, Epoch epoch) {
    return count_uncaused(record_move(user, epoch));
  }
  int count_with_booking(int user, EpochSpan epochs, Epoch move_epoch = 2 * end_epoch) {
    for (AdmissionRecord& row : admissions) row.max_links = 2;
    RecordedRun run = record_move(user, move_epoch);
    run.world.get_external_users().add_bookings(make_booking_record(user, epochs, min_rate_bps));
    return count_uncaused(run);
  }
};

TEST_F(SuspensionTest, SuspensionWithoutACauseFailsTheRun) {
  EXPECT_EQ(count_uncaused(), 1);
  EXPECT_THAT(check_run().text, testing::HasSubstr("uncaused_suspension at 20.000 s, user 0"));
}

TEST_F(SuspensionTest, NoticeBesideAWorkingGrantIsNoSuspension) {
  add_grant(0, cell_a, {200, 210});
  EXPECT_EQ(count_uncaused(), 0);
}

TEST_F(SuspensionTest, FadeExplainsItsOwnTimeAndFiveSeconds) {
  add_fade(10s, 16s, {.rain_loss_db = 3});
  EXPECT_EQ(count_uncaused(), 0);
  scenario.fades.back().end = 15'900ms;
  EXPECT_EQ(count_uncaused(), 1);
  scenario.fades.back().start = 20'100ms;
  scenario.fades.back().end = 30s;
  EXPECT_EQ(count_uncaused(), 1);
}

TEST_F(SuspensionTest, RainWithinTheMarginExplainsOnlyTheFirstFiveSeconds) {
  add_fade(10s, 30s, {.rain_loss_db = scenario.tunables.fade_margin_db});
  admissions.pop_back();
  grants.back().start_epoch = 250;
  EXPECT_EQ(count_uncaused(), 0);
  grants.back().start_epoch = 251;
  EXPECT_EQ(count_uncaused(), 1);
  scenario.fades.back().loss_db += 0.1;
  EXPECT_EQ(count_uncaused(), 0);
}

TEST_F(SuspensionTest, OneFailedNodeExplainsOnlyFiveSecondsOfAProtectedMinimum) {
  add_fault("slow_cpu", Role::access_node, cell_a, 10s);
  admissions.pop_back();
  grants.back().start_epoch = 250;
  EXPECT_EQ(count_uncaused(), 0);
  grants.back().start_epoch = 251;
  EXPECT_EQ(count_uncaused(), 1);
  admissions[1].reason = AdmissionReason::unprotected;
  EXPECT_EQ(count_uncaused(), 0);
  admissions[1].reason = AdmissionReason::none;
  add_fault("kill", Role::access_node, cell_b, 10s);
  EXPECT_EQ(count_uncaused(), 0);
}

TEST_F(SuspensionTest, DeadReplicaIsALastingCauseOnlyWithoutAQuorum) {
  FaultRecord& fault = add_fault("kill", Role::controller, 0, 16s);
  EXPECT_EQ(count_uncaused(), 0);
  fault.start = 15s;
  EXPECT_EQ(count_uncaused(), 1);
  add_fault("kill", Role::controller, 1, 10s);
  EXPECT_EQ(count_uncaused(), 0);
}

TEST_F(SuspensionTest, EndOfABookingIsACauseOnlyForItsOwnUser) {
  admit_user(1, min_rate_bps);
  add_grant(1, cell_a, {10, end_epoch}, min_rate_units);
  EXPECT_EQ(count_with_booking(0, {5, 150}), 0);
  EXPECT_EQ(count_with_booking(0, {5, 250}), 1);
  EXPECT_EQ(count_with_booking(0, {20, 150}), 1) << "its request was tested for a whole day";
  EXPECT_EQ(count_with_booking(1, {5, 150}), 1);
}

TEST_F(SuspensionTest, MoveWithinABookingIsNoCause) {
  EXPECT_EQ(count_with_booking(0, {250, 300}, /*move_epoch=*/50), 0);
  EXPECT_EQ(count_with_booking(0, {5, 300}, /*move_epoch=*/50), 1);
}

TEST_F(SuspensionTest, FadeInAnotherAreaIsNoCause) {
  add_fade(10s, 30s, {.rain_loss_db = 3});
  scenario.fades.back().area.centre = {45, 6};
  EXPECT_EQ(count_uncaused(), 1);
}

TEST_F(SuspensionTest, FaultIsACauseOnlyOnTheUsersPaths) {
  FaultRecord& fault = add_fault("pause", Role::access_node, cell_c, 18s, 18'500ms);
  EXPECT_EQ(count_uncaused(), 1);
  fault.node = {Role::registry, 0};
  EXPECT_EQ(count_uncaused(), 1);
  fault.node = {Role::terminal_host, 1};
  EXPECT_EQ(count_uncaused(), 1);
  for (const NodeAddress node : {NodeAddress{Role::access_node, cell_a},
                                 {Role::gateway, 0},
                                 {Role::controller, 0},
                                 {Role::terminal_host, 0}}) {
    fault.node = node;
    fault.end = 18'500ms;
    fault.start = 18s;
    EXPECT_EQ(count_uncaused(), 0);
    fault.start = 15s;
    fault.end = 15'500ms;
    EXPECT_EQ(count_uncaused(), 1);
  }
}

TEST_F(SuspensionTest, OwnMoveIsACauseFromThenOn) {
  EXPECT_EQ(count_after_move(0, 50), 0);
  EXPECT_EQ(count_after_move(0, 201), 1);
  EXPECT_EQ(count_after_move(0, 5), 1) << "the request was tested at the new position";
}

TEST_F(SuspensionTest, MoveOfAnotherMinimumIsACauseWhileItHoldsUnitsInTheArea) {
  admit_user(1, min_rate_bps);
  GrantRecord& grant = add_grant(1, cell_a, {10, 160}, min_rate_units);
  EXPECT_EQ(count_after_move(1, 50), 0);
  grant.end_epoch = 159;
  EXPECT_EQ(count_after_move(1, 50), 1);
}

TEST_F(SuspensionTest, FirstUnitIsACauseButNoOtherGrant) {
  admit_user(1, 0);
  add_link(1, cell_b, 1s, 19s, LinkEndReason::map_timeout);
  GrantRecord& grant = add_grant(1, cell_a, {195, 205}, min_rate_units, 1);
  EXPECT_EQ(count_uncaused(), 1);
  grant.origin = GrantOrigin::restore;
  EXPECT_EQ(count_uncaused(), 0);
}

TEST_F(SuspensionTest, ChangeOfTheNetworkIsACauseFromThenOn) {
  scenario.ground_cells[2].lifetime.end_epoch = 100;
  EXPECT_EQ(count_uncaused(), 0);
  scenario.ground_cells[2].lifetime.end_epoch = 201;
  EXPECT_EQ(count_uncaused(), 1);
}

TEST_F(SuspensionTest, AdmissionCoversTwentyFourHours) {
  constexpr Epoch day_epochs = 24h / epoch_duration;
  admissions[1].admission_epoch = 200 - day_epochs;
  EXPECT_EQ(count_uncaused(), 0);
  ++admissions[1].admission_epoch;
  EXPECT_EQ(count_uncaused(), 1);
}

TEST_F(SuspensionTest, LagIsACauseOnlyWhereComputingTakesTime) {
  generator_lags.push_back({19s, 50ms});
  EXPECT_EQ(count_uncaused(), 1);
  summary.simulated = false;
  EXPECT_EQ(count_uncaused(), 0);
  generator_lags.back().time = 15s;
  EXPECT_EQ(count_uncaused(), 1);
}

TEST_F(SuspensionTest, LagsExplainOnlyTheFirstFiveSeconds) {
  summary.simulated = false;
  for (Time time = 19s; time < summary.end; time += 1s) generator_lags.push_back({time, 50ms});
  admissions.pop_back();
  grants.back().start_epoch = 250;
  EXPECT_EQ(count_uncaused(), 0);
  grants.back().start_epoch = 251;
  EXPECT_EQ(count_uncaused(), 1);
}

TEST_F(SuspensionTest, CausesBeforeAWindowAreUnknown) {
  summary.start = 16s;
  EXPECT_EQ(count_uncaused(), 0);
  summary.start = 15'900ms;
  EXPECT_EQ(count_uncaused(), 1);
}

}  // namespace
}  // namespace skylease::checker

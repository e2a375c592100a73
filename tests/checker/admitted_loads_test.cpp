// Plants minimums that cannot fit together. All are suspended, so that no grant shows the excess.
#include <gtest/gtest-spi.h>

#include "checker/ground_truth/user_channel.hpp"
#include "checker/planted_history.hpp"

namespace skylease::checker {
namespace {

class AdmittedLoadsTest : public PlantedHistoryTest {
 protected:
  /// Each of the four users needs `unit_count` units of any of the three cells.
  void admit_users(int unit_count) {
    admissions.clear();
    links.clear();
    const RecordedRun run = record_run();
    const RunContext context = run.make_context();
    Visibility visibility(context);
    for (const std::uint32_t user : {0, 1, 2, 3}) {
      const UserChannel channel(context, visibility, UserId{user},
                                run.world.get_user(UserId{user}));
      admit_user(user, unit_count * get_unit_rate_bps(channel.list_clear_sky_beams(0).at(0).cqi));
      add_event(user, 1s, AdmissionEvent::suspended);
    }
  }

  int count_overcommits() const { return count_violations()["overcommit"]; }
};

TEST_F(AdmittedLoadsTest, ProtectedMinimumsMustFitWithoutAnyOneAccessNode) {
  admit_users(units_per_beam / 2);
  EXPECT_EQ(count_overcommits(), 0);
  admit_users(units_per_beam / 2 + 1);
  EXPECT_EQ(count_overcommits(), 6);
  add_event(3, 15s, AdmissionEvent::released, 2);
  EXPECT_EQ(count_overcommits(), 3);
}

TEST_F(AdmittedLoadsTest, OveradmissionOfFiveSecondsIsFound) {
  admit_users(units_per_beam / 2 + 1);
  add_event(3, 6s, AdmissionEvent::released, 2);
  EXPECT_EQ(count_overcommits(), 1);
}

TEST_F(AdmittedLoadsTest, KnownIssueOveradmissionBetweenTheTestedEpochsPasses) {
  admit_users(units_per_beam / 2 + 1);
  ASSERT_EQ(count_overcommits(), 6);
  // The first tested epoch is 49.
  add_event(3, 4s, AdmissionEvent::released, 2);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(count_overcommits(), 0), "count_overcommits");
}

TEST_F(AdmittedLoadsTest, UnprotectedMinimumsMustFitOnAllAccessNodes) {
  for (const int excess : {0, 1}) {
    admit_users(units_per_beam * 3 / 4 + excess);
    for (AdmissionRecord& row : admissions) {
      if (row.event == AdmissionEvent::admitted) row.reason = AdmissionReason::unprotected;
    }
    EXPECT_EQ(count_overcommits(), 6 * excess);
  }
}

TEST_F(AdmittedLoadsTest, FaultsAndMovesAreNoOveradmission) {
  add_fault("kill", Role::access_node, cell_b, 2s);
  admit_users(units_per_beam / 2);
  EXPECT_EQ(count_overcommits(), 0);
  scenario.populations[0].kind = UserKind::ship;
  scenario.populations[0].speed_kmh = 10;
  admit_users(units_per_beam);
  EXPECT_EQ(count_overcommits(), 0);
}

TEST_F(AdmittedLoadsTest, OnlyARequestThatABookingCoveredIsUntestedAfterThatBooking) {
  admit_users(units_per_beam / 2 + 1);
  scenario.populations[0].external = true;
  for (AdmissionRecord& row : admissions) row.max_links = 2;
  const auto count_with_booking = [this](EpochSpan epochs) {
    RecordedRun run = record_run();
    const std::uint32_t rate_bps = admissions.front().min_rate_bps;
    for (const std::uint32_t user : {0, 1, 2, 3}) {
      ExternalRecord record{.user = UserId{user}, .terms = {rate_bps}};
      set_position(record, {45, 5});
      run.world.get_external_users().add_record(record);
    }
    run.world.get_external_users().add_bookings(make_booking_record(0, epochs, rate_bps));
    const Verdict verdict =
        check_history(run.scenario, run.network, run.world, run.history, Threading::single_thread);
    return nlohmann::json::parse(verdict.report_json)["violations"]["overcommit"].get<int>();
  };
  // The request is in epoch 8, and the loads are tested in the epochs 49, 99, ..., 299.
  EXPECT_EQ(count_with_booking({1000, 2000}), 6);
  EXPECT_EQ(count_with_booking({20, 50}), 6);
  EXPECT_EQ(count_with_booking({5, 150}), 3);
}

}  // namespace
}  // namespace skylease::checker

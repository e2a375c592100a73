// Plants priorities and changes of terms.
#include "checker/planted_history.hpp"

namespace skylease::checker {
namespace {

using enum AdmissionEvent;

class TermsTest : public PlantedHistoryTest {
 protected:
  TermsTest() { admit_user(0, min_rate_bps); }

  /// Returns the acknowledgement, which arrives in epoch 100.
  AdmissionRecord& change_minimum(std::uint32_t rate_bps) {
    add_event(0, 9800ms, request, 2, rate_bps);
    add_event(0, 10s, admitted, 2, rate_bps);
    return admissions.back();
  }
};

TEST_F(TermsTest, HigherMinimumIsOwedAfterTheChangeDelay) {
  change_minimum(2 * min_rate_bps);
  GrantRecord& old_grant = add_grant(0, cell_a, {10, end_epoch});
  EXPECT_EQ(count_violations(), (Counts{{"unserved_minimum", 1}}));
  old_grant.end_epoch = 106;
  add_grant(0, cell_a, {106, end_epoch}, 0, 2 * min_rate_units);
  EXPECT_EQ(count_violations(), Counts{});
  EXPECT_EQ(get_report()["min_rate_user_epochs"]["lost"], 1);
  EXPECT_EQ(get_report()["admissions"]["accepted_changes"], 1);
}

TEST_F(TermsTest, OldMinimumMustHaveNoGapDuringAnIncrease) {
  change_minimum(2 * min_rate_bps);
  add_grant(0, cell_a, {10, 101});
  add_grant(0, cell_a, {102, end_epoch}, 0, 2 * min_rate_units);
  EXPECT_EQ(count_violations(), (Counts{{"displaced_minimum", 1}}));
}

TEST_F(TermsTest, MinimumEndsWithTheRequestForBestEffort) {
  change_minimum(0);
  GrantRecord& grant = add_grant(0, cell_a, {10, 99});
  EXPECT_EQ(count_violations(), Counts{});
  EXPECT_EQ(get_report()["min_rate_user_epochs"]["total"], 89);
  --grant.end_epoch;
  EXPECT_EQ(count_violations(), (Counts{{"displaced_minimum", 1}}));
}

TEST_F(TermsTest, RefusedChangeMustStateAReasonAndKeepTheMinimum) {
  add_grant(0, cell_a, {10, end_epoch});
  AdmissionRecord& answer = change_minimum(2 * min_rate_bps);
  answer.min_rate_bps = min_rate_bps;
  EXPECT_EQ(count_violations(), (Counts{{"lost_admission", 1}}));
  answer.change_refusal = AdmissionReason::no_capacity;
  EXPECT_EQ(count_violations(), Counts{});
  EXPECT_EQ(get_report()["admissions"]["refused_changes"], 1);
  --answer.min_rate_bps;
  EXPECT_EQ(count_violations(), (Counts{{"lost_admission", 1}}));
}

TEST_F(TermsTest, RequestedPriorityMustBeAcknowledged) {
  add_grant(0, cell_a, {10, end_epoch});
  admissions.front().priority = 2;
  EXPECT_EQ(count_violations(), (Counts{{"lost_admission", 1}}));
}

TEST_F(TermsTest, LowerLinkLimitAppliesAfterTheChangeDelay) {
  add_grant(0, cell_a, {10, end_epoch});
  for (AdmissionRecord& row : admissions) row.max_links = 2;
  change_minimum(min_rate_bps).max_links = 1;
  LinkRecord& link = add_link(0, cell_b, 1s, 10'500ms, LinkEndReason::link_limit);
  EXPECT_EQ(count_violations(), Counts{});
  link.end += 1ms;
  EXPECT_EQ(count_violations(), (Counts{{"link_limit", 1}}));
}

TEST_F(TermsTest, HigherPriorityMustNotWaitBesideALowerOneThatWasServedFirst) {
  plants_shortage = true;
  add_event(0, 1s, suspended);
  for (const int cell : {cell_a, cell_b, cell_c}) {
    admit_user(cell, units_per_beam * get_unit_rate_bps(granted_cqi), 500ms, cell);
    add_grant(cell, cell, {5, end_epoch}, 0, units_per_beam);
  }
  EXPECT_EQ(count_violations(), Counts{});
  for (AdmissionRecord& row : admissions) row.priority = row.user == UserId{0};
  EXPECT_EQ(count_violations(), (Counts{{"unserved_minimum", 1}}));
  EXPECT_EQ(get_report()["priorities"]["0"]["min_rate_availability"], 1);
  EXPECT_EQ(get_report()["priorities"]["1"]["min_rate_availability"], 0);
}

}  // namespace
}  // namespace skylease::checker

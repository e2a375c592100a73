// Plants changes and requests that span the start or the end of a window.
#include "checker/planted_history.hpp"

namespace skylease::checker {
namespace {

using enum AdmissionEvent;
using WindowBoundaryTest = PlantedHistoryTest;

TEST_F(WindowBoundaryTest, RestatedLinkLimitAppliesAfterFiveEpochs) {
  summary.start = 10s;
  add_event(0, 10s, admitted, 2, 0);
  admissions.back().max_links = 1;
  add_link(0, cell_a, 1s);
  add_link(0, cell_b, 1s, 10'500ms, LinkEndReason::link_limit);
  EXPECT_EQ(count_violations(), Counts{});
  links.back().end += 1ms;
  EXPECT_EQ(count_violations(), (Counts{{"link_limit", 1}}));
}

TEST_F(WindowBoundaryTest, LinkLimitThatAppliesAfterTheEndIsNotJudged) {
  admit_user(0, 0);
  for (AdmissionRecord& row : admissions) row.max_links = 2;
  add_link(0, cell_b, 1s);
  add_grant(0, cell_a, {10, end_epoch + 3});
  add_event(0, 29'600ms, admitted, 2, 0);
  admissions.back().max_links = 1;
  EXPECT_EQ(count_violations(), Counts{});
  admissions.back().time = 29'400ms;
  EXPECT_EQ(count_violations(), (Counts{{"link_limit", 2}}));
}

TEST_F(WindowBoundaryTest, LowerTermsBeforeTheWindowCanHaveAnUnrecordedRequest) {
  admit_user(0, min_rate_bps);
  add_grant(0, cell_a, {10, end_epoch});
  add_event(0, 9s, admitted, 2, min_rate_bps / 2);
  summary.start = 10s;
  EXPECT_EQ(count_violations(), Counts{});
  EXPECT_EQ(count_exemptions(), (Counts{{"unrecorded_users", 1}}));
  admissions.back().time = 10s;
  EXPECT_EQ(count_violations(), (Counts{{"lost_admission", 1}}));
  admissions.back().time = 9s;
  admissions.back().sequence = 1;
  EXPECT_EQ(count_violations(), (Counts{{"lost_admission", 1}}));
}

TEST_F(WindowBoundaryTest, GrantCanPrecedeARestatedRequest) {
  add_grant(0, cell_a, {95, 105});
  add_link(0, cell_a, 9s, 10'500ms, LinkEndReason::released);
  add_event(0, 10s, request);
  add_event(0, 10'500ms, released, 2);
  EXPECT_EQ(count_violations(), (Counts{{"overcommit", 1}}));
  summary.start = 10s;
  EXPECT_EQ(count_violations(), Counts{});
}

}  // namespace
}  // namespace skylease::checker

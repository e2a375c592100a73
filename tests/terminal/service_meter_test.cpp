#include "terminal/service_meter.hpp"

#include <gmock/gmock.h>

namespace skylease::terminal {
namespace {

using testing::ElementsAre;

class ServiceMeterTest : public testing::Test {
 protected:
  void add_review(Epoch epoch, bool is_served) {
    review.is_served = is_served;
    meter.update_status(status, epoch, review);
  }

  ServiceMeter meter;
  ServiceStatus status;
  ServiceReview review{.needs_service = true, .has_minimum = true};
};

TEST_F(ServiceMeterTest, TheWaitForTheFirstGrantIsUnservedButNoRestore) {
  add_review(10, false);
  add_review(12, true);
  add_review(20, false);
  add_review(41, true);
  const ServiceTotals totals = meter.get_totals(50);
  EXPECT_EQ(totals.min_rate_user_epochs, 40);
  EXPECT_EQ(totals.unserved_user_epochs, 23);
  EXPECT_THAT(totals.restore_counts, ElementsAre(0, 0, 0, 0, 0, 0, 1));
}

TEST_F(ServiceMeterTest, ARestoreWithinOneEpochCountsOnlyIfAGrantHadFailed) {
  for (const bool is_served : {true, false, true}) add_review(1, is_served);
  EXPECT_EQ(meter.get_totals(2).unserved_user_epochs, 0);
  review.has_failed_grant = true;
  for (const bool is_served : {false, true}) add_review(2, is_served);
  EXPECT_EQ(meter.get_totals(3).unserved_user_epochs, 1);
  EXPECT_THAT(meter.get_totals(3).restore_counts, ElementsAre(1, 0, 0, 0, 0, 0, 0));
}

TEST_F(ServiceMeterTest, BestEffortCountsOnlyRestoresAfterALinkFailure) {
  review.has_minimum = false;
  add_review(0, true);
  add_review(1, false);
  add_review(9, true);
  review.has_link_failure = true;
  add_review(10, false);
  add_review(12, true);
  EXPECT_EQ(meter.get_totals(20).unserved_user_epochs, 0);
  EXPECT_THAT(meter.get_totals(20).restore_counts, ElementsAre(0, 1, 0, 0, 0, 0, 0));
}

TEST_F(ServiceMeterTest, AnInterruptionContinuesAfterUncoveredTimeWhichIsNotCounted) {
  add_review(0, true);
  add_review(10, false);
  review.is_covered = false;
  add_review(25, false);
  review.is_covered = true;
  add_review(100, false);
  add_review(110, true);
  const ServiceTotals totals = meter.get_totals(120);
  EXPECT_EQ(totals.min_rate_user_epochs, 45);
  EXPECT_EQ(totals.unserved_user_epochs, 25);
  EXPECT_EQ(totals.restore_epochs, 25);
  EXPECT_THAT(totals.restore_counts, ElementsAre(0, 0, 0, 0, 0, 0, 1));
}

TEST_F(ServiceMeterTest, AChangeOfTermsDoesNotRestartAnInterruption) {
  add_review(0, true);
  add_review(10, false);
  review.has_minimum = false;
  add_review(25, false);
  add_review(35, true);
  EXPECT_EQ(meter.get_totals(40).restore_epochs, 25);
}

}  // namespace
}  // namespace skylease::terminal

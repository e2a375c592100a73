#include "controller/pass_schedule.hpp"

#include <gtest/gtest.h>

#include "deployment/event_order.hpp"

namespace skylease::controller {
namespace {

using scheduler::Priority;

class PassScheduleTest : public testing::Test {
 protected:
  PassScheduleTest() { schedule.begin_epoch(10, 1'000'000); }

  PassSchedule schedule;
};

TEST_F(PassScheduleTest, OnlyUrgentUsersFollowACompletePeriodicPass) {
  EXPECT_EQ(schedule.choose_lowest_priority({.periodic = true}), Priority::review);
  schedule.finish_pass(Priority::review, Priority::none, 5);
  EXPECT_EQ(schedule.choose_lowest_priority({}), std::nullopt);
  EXPECT_EQ(schedule.choose_lowest_priority({.urgent_user_count = 1}), Priority::lost_link);
}

TEST_F(PassScheduleTest, ReviewsContinueUntilTheQuotaIsUsed) {
  const std::size_t quota = schedule.get_review_quota();
  schedule.finish_pass(Priority::review, Priority::review, quota - 1);
  EXPECT_EQ(schedule.choose_lowest_priority({}), Priority::review);
  schedule.finish_pass(Priority::review, Priority::review, 1);
  EXPECT_EQ(schedule.choose_lowest_priority({}), std::nullopt);
  schedule.begin_epoch(11, 1'000'000);
  EXPECT_EQ(schedule.get_review_quota(), quota);
}

TEST_F(PassScheduleTest, NewcomersPrecedeReviewsButNotChangedUsers) {
  schedule.finish_pass(Priority::review, Priority::changed, 0);
  EXPECT_EQ(schedule.choose_lowest_priority({.has_newcomers = true}), Priority::changed);
  schedule.finish_pass(Priority::changed, Priority::none, 0);
  EXPECT_EQ(schedule.choose_lowest_priority({.has_newcomers = true}), std::nullopt);
  EXPECT_EQ(schedule.choose_lowest_priority({}), Priority::review);
}

TEST_F(PassScheduleTest, AnInputBacklogLeavesOnlyPeriodicAndUrgentPasses) {
  EXPECT_EQ(schedule.choose_lowest_priority({.has_input_backlog = true}), std::nullopt);
  EXPECT_EQ(schedule.choose_lowest_priority({.urgent_user_count = 1, .has_input_backlog = true}),
            Priority::lost_link);
  EXPECT_EQ(schedule.choose_lowest_priority({.periodic = true, .has_input_backlog = true}),
            Priority::review);
}

TEST_F(PassScheduleTest, OnlyAFewUrgentUsersArePlannedWhileSettling) {
  EXPECT_EQ(schedule.choose_lowest_priority({.is_settling = true, .urgent_user_count = 10}),
            Priority::lost_link);
  EXPECT_EQ(schedule.choose_lowest_priority({.is_settling = true, .urgent_user_count = 10'000}),
            std::nullopt);
}

TEST_F(PassScheduleTest, ALatePassEndsBeforeThePeriodicPlansAreDue) {
  EXPECT_EQ(schedule.get_budget(true, get_epoch_start(10) + 15ms), 20ms);
  EXPECT_EQ(schedule.get_budget(true, get_epoch_start(10) + 50ms), 5ms);
  EXPECT_EQ(schedule.get_budget(false, get_epoch_start(11) + 12ms), 1500us);
}

TEST_F(PassScheduleTest, MessagesAfterAnExtraPassLeaveTimeForThePeriodicOne) {
  // Sending the plans and deciding admissions, in a region with a million users.
  constexpr Duration call_overhead = 18ms;
  const Time due_time = get_epoch_start(11) + planning_offset;
  for (Time start = due_time - 60ms; start < due_time; start += 1ms) {
    TimerGate gate(start);
    Time now = start + schedule.get_budget(false, start) + call_overhead;
    while (!gate.should_fire_timer(now, now >= due_time, Time::min())) now += 1ms;
    ASSERT_LT(now - due_time, 40ms) << "start " << start.count() << " us";
  }
}

}  // namespace
}  // namespace skylease::controller

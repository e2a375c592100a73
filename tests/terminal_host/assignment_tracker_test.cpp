#include "terminal_host/assignment_tracker.hpp"

#include <gtest/gtest.h>

#include "support/fake_context.hpp"

namespace skylease::terminal_host {
namespace {

class AssignmentTrackerTest : public testing::Test {
 protected:
  bool deliver_beacon(Assignment assignment) {
    wire::Message message;
    message.mutable_beacon();
    message.set_assignment(assignment);
    return tracker.filter_message({Role::access_node, 0}, message.SerializeAsString());
  }

  Network network{.customer_host_count = 1, .standby_count = 2};
  FakeContext context;
  AssignmentTracker tracker{network, get_instance_address(TerminalHostId{0}, 1), context};
};

TEST_F(AssignmentTrackerTest, StopsOnlyForAnAssignmentThatHasStarted) {
  EXPECT_EQ(tracker.find_due_assignment(), std::nullopt);
  tracker.observe_committed_assignment(11);
  EXPECT_EQ(tracker.find_due_assignment(), 11);
  tracker.start_serving(11);
  tracker.observe_committed_assignment(22);
  EXPECT_EQ(tracker.find_due_assignment(), 11);
  deliver_beacon(22);
  EXPECT_EQ(tracker.find_due_assignment(), std::nullopt);
}

TEST_F(AssignmentTrackerTest, HandlesOnlyItsOwnMessagesAndCorrectsLowerOnes) {
  tracker.start_serving(21);
  EXPECT_TRUE(deliver_beacon(21));
  EXPECT_TRUE(context.messages.empty());
  EXPECT_FALSE(deliver_beacon(11));
  wire::Message notice;
  ASSERT_TRUE(notice.ParseFromString(context.messages.at(0).payload));
  EXPECT_EQ(notice.assignment(), 21);
}

}  // namespace
}  // namespace skylease::terminal_host

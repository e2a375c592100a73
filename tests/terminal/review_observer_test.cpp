#include "terminal/group_fixture.hpp"

namespace skylease::terminal {
namespace {

using ReviewObserverTest = GroupFixture;

// The event stream learns of changes through the observer.
TEST_F(ReviewObserverTest, SeesASuspensionThatASearchCausesAfterTheReview) {
  bool is_suspension_observed = false;
  group.set_review_observer([&](const Terminal& terminal) {
    if (terminal.user == user) is_suspension_observed = terminal.admission.suspended;
  });
  rooms.fill(make_room(0));
  admit_user({.min_rate_bps = 64'000});
  while (!group.get_terminal(user).admission.suspended && context.now < 3s)
    run_until(context.now + 1ms);
  ASSERT_TRUE(group.get_terminal(user).admission.suspended);
  EXPECT_TRUE(is_suspension_observed);
}

}  // namespace
}  // namespace skylease::terminal

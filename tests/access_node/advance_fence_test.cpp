#include "access_node/node_fixture.hpp"

namespace skylease {
namespace {

class AdvanceFenceTest : public AccessNodeTest {
 protected:
  wire::FenceReceipt exchange_fence(Term term, std::uint64_t incarnation = 0) {
    wire::Message message;
    message.mutable_advance_fence()->set_term(term);
    message.mutable_advance_fence()->set_confirmed_incarnation(incarnation);
    messages.clear();
    deliver_message(get_address(leader), message);
    return select_messages(wire::Message::kFenceReceipt).at(0).message.fence_receipt();
  }
};

TEST_F(AdvanceFenceTest, GivesAConfirmedTermWithoutASession) {
  const wire::FenceReceipt receipt = exchange_fence(2);
  EXPECT_EQ(receipt.highest_term(), 0);
  EXPECT_EQ(exchange_fence(2, receipt.incarnation()).highest_term(), 2);
  run_for(2s);
  EXPECT_TRUE(select_messages(wire::Message::kSessionSegment).empty());

  EXPECT_EQ(exchange_fence(1, receipt.incarnation()).highest_term(), 2);
  send_fence(leader);
  EXPECT_EQ(context.plans.back().result, PlanResult::stale_term);
  send_fence(successor);
  EXPECT_EQ(context.plans.back().result, PlanResult::accepted);

  restart_node();
  EXPECT_EQ(exchange_fence(2, receipt.incarnation()).highest_term(), 0);
}

TEST_F(AdvanceFenceTest, LeavesAnOpenSessionIntact) {
  open_session(leader);
  exchange_fence(1);
  exchange_fence(2);
  send_plan(leader, {make_lease(0, 0, 10)});
  EXPECT_EQ(context.plans.back().result, PlanResult::accepted);
  EXPECT_EQ(context.plans.back().term, 1);
}

}  // namespace
}  // namespace skylease

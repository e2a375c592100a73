#include "controller/acknowledgement_queue.hpp"

#include "controller/overload_timing.hpp"
#include "scheduler/planner_fixture.hpp"

namespace skylease::controller {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr UserId user{0};

class AcknowledgementQueueTest : public scheduler::PlannerTest {
 protected:
  void SetUp() override {
    PlannerTest::SetUp();
    queue.emplace(queue_network, *planner, [this](UserId /*user*/, AccessNodeId node) {
      answer_nodes.push_back(to_index(node));
    });
  }

  void queue_newcomer(std::uint32_t min_rate_bps) {
    add_user(to_index(user), min_rate_bps);
    queue->add_user(user, AccessNodeId{7});
  }

  void run_planned_epochs(int epoch_count, bool confirms_plans = true) {
    for (int count = 0; count < epoch_count; ++count) {
      queue->begin_epoch(epoch + 1);
      queue->handle_planned_users(run_epoch(confirms_plans).watched_users);
    }
  }

  void run_unplanned_epochs(Epoch epoch_count) {
    for (Epoch count = 0; count < epoch_count; ++count) {
      planner->begin_epoch(++epoch);
      queue->begin_epoch(epoch);
    }
  }

  Network queue_network = network;
  std::optional<AcknowledgementQueue> queue;
  std::vector<std::uint32_t> answer_nodes;
};

TEST_P(AcknowledgementQueueTest, BestEffortUserIsAcknowledgedWithItsFirstPlan) {
  queue_newcomer(0);
  run_unplanned_epochs(80);
  queue->add_user(user, AccessNodeId{8});
  EXPECT_THAT(answer_nodes, IsEmpty());
  EXPECT_FALSE(queue->can_acknowledge(user));
  run_planned_epochs(1);
  EXPECT_THAT(answer_nodes, ElementsAre(8));
  EXPECT_EQ(find_nodes(0).size(), 2);
  EXPECT_TRUE(queue->can_acknowledge(user));
}

TEST_P(AcknowledgementQueueTest, DelayOfAMinimumStartsWithItsPlan) {
  queue_newcomer(256'000);
  run_unplanned_epochs(80);
  run_planned_epochs(1 + plan_lead_epochs);
  EXPECT_THAT(answer_nodes, IsEmpty());
  run_planned_epochs(1);
  EXPECT_THAT(answer_nodes, ElementsAre(7));
}

TEST_P(AcknowledgementQueueTest, MinimumAlsoWaitsForTheLeaseOfALimitedGateway) {
  queue_network.gateways.back().capacity_bps = 1'000'000'000;
  queue_newcomer(256'000);
  run_planned_epochs(1 + plan_lead_epochs + 4);
  EXPECT_THAT(answer_nodes, IsEmpty());
  run_planned_epochs(1);
  EXPECT_THAT(answer_nodes, ElementsAre(7));
}

TEST_P(AcknowledgementQueueTest, RefusedFloorIsPlannedAgainBeforeTheAcknowledgement) {
  queue_newcomer(256'000);
  run_planned_epochs(2);
  for (const auto links = planner->find_user(user)->links; const auto& link : links) {
    if (link.carries_minimum()) planner->adopt_claim(link.node, {user, {}});
  }
  run_planned_epochs(2 * plan_lead_epochs);
  EXPECT_THAT(answer_nodes, IsEmpty());
  run_planned_epochs(1);
  EXPECT_THAT(answer_nodes, ElementsAre(7));
  EXPECT_TRUE(queue->can_acknowledge(user));
}

TEST_P(AcknowledgementQueueTest, UnconfirmedFloorExtendsTheDelayOnce) {
  queue_newcomer(256'000);
  run_planned_epochs(1 + plan_lead_epochs + confirmation_timeout_epochs, false);
  EXPECT_THAT(answer_nodes, IsEmpty());
  run_planned_epochs(1, false);
  EXPECT_THAT(answer_nodes, ElementsAre(7));
}

TEST_P(AcknowledgementQueueTest, MinimumThatFitsNowhereGetsItsTokenAfterTheRetries) {
  queue_newcomer(4'000'000'000);
  run_planned_epochs(inherited_state_timeout_epochs);
  EXPECT_THAT(answer_nodes, IsEmpty());
  run_planned_epochs(min_rate_answer_delay_epochs);
  EXPECT_THAT(answer_nodes, ElementsAre(7));
}

TEST_P(AcknowledgementQueueTest, UserThatNoPassReachesIsAcknowledgedBeforeTheDecisionDeadline) {
  queue_newcomer(0);
  run_unplanned_epochs(max_first_plan_wait / epoch_duration);
  EXPECT_THAT(answer_nodes, ElementsAre(7));
}

TEST_P(AcknowledgementQueueTest, RemovedUserIsNotAcknowledged) {
  queue_newcomer(0);
  queue->remove_user(user);
  run_planned_epochs(1);
  run_unplanned_epochs(max_first_plan_wait / epoch_duration);
  EXPECT_THAT(answer_nodes, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(, AcknowledgementQueueTest, testing::Values("joint"));

}  // namespace
}  // namespace skylease::controller

// The order in which a planner that is short of time plans its users.
#include "scheduler/planner_fixture.hpp"

namespace skylease::scheduler {
namespace {

class PlannerBacklogTest : public PlannerTest {
 protected:
  static constexpr std::uint32_t backlog_user_count = 1000;

  /// Adds users from number 1 on. A pass that is past its deadline reaches 256 of them.
  void add_backlog_users() {
    for (std::uint32_t user = 1; user <= backlog_user_count; ++user) add_user(user, 0, 1000);
  }
  Priority get_queued_priority(std::uint32_t user) {
    return planner->find_user(to_id<UserId>(user))->queued_priority;
  }
};

TEST_P(PlannerBacklogTest, FirstLinksAndReservationsPrecedeChangesOfDemand) {
  add_backlog_users();
  run_epoch();
  for (std::uint32_t user = 1; user <= backlog_user_count; ++user)
    planner->apply_report(make_report(user, 2000), 2, {});
  add_user(0, 0, 1000);
  const std::uint32_t end_user = backlog_user_count + 1 + 240;
  for (std::uint32_t user = backlog_user_count + 1; user < end_user; ++user)
    add_user(user, 16'000, 0, UserPhase::reserving);
  run_epoch(true, /*past_deadline=*/true);
  EXPECT_FALSE(find_nodes(0).empty());
  EXPECT_FALSE(find_nodes(end_user - 1).empty());
  EXPECT_EQ(get_queued_priority(backlog_user_count), Priority::changed);
}

TEST_P(PlannerBacklogTest, ExpiringLinkIsReplacedWhileRoutineWorkIsNeverReached) {
  add_user(0, 0, 1'000'000);
  run_epoch();
  const std::set<AccessNodeId> first_nodes = find_nodes(0);
  while (epoch < 4000) {
    // Only the queues before those of newcomers get any time.
    planner->begin_epoch(++epoch);
    connect_needed_nodes(*planner, network, [](AccessNodeId) { return std::vector<UserLease>(); });
    const PassResult result = planner->run_pass([] { return false; }, Priority::link_expiry);
    deliver_changes(*planner, network, result.pass, [&](AccessNodeId node, const auto& change) {
      leases[node].erase(change.user);
      if (change.after) leases[node][change.user] = *change.after;
    });
    ASSERT_GT(get_cap_rate_bps(make_report(0)), 0) << "epoch " << epoch;
  }
  EXPECT_NE(find_nodes(0), first_nodes);
}

TEST_P(PlannerBacklogTest, NewLeaderReplacesSettingLinksAheadOfTheReviewQuota) {
  add_backlog_users();
  for (std::uint32_t user = 1; user <= backlog_user_count; ++user)
    planner->apply_report(make_report(user), 2, {});
  run_epoch();
  const auto is_setting = [&](const BeamPass& pass) {
    return pass.set_epoch < epoch + 20 && !leases[pass.access_node].empty();
  };
  const auto find_setting_node = [&]() -> std::optional<AccessNodeId> {
    const std::vector<BeamPass>& passes = coverage.get_view(make_report(0).tile, epoch).passes;
    const auto pass = std::ranges::find_if(passes, is_setting);
    return pass == passes.end() ? std::nullopt : std::optional(pass->access_node);
  };
  while (!find_setting_node()) ++epoch;
  const AccessNodeId node = *find_setting_node();
  restart_planner();
  for (std::uint32_t user = 1; user <= backlog_user_count; ++user)
    planner->add_user(make_report(user), 0, {}, {}, UserPhase::admitted);
  run_epoch(true, false, /*max_review_count=*/1);
  EXPECT_THAT(leases[node], testing::IsEmpty());
  EXPECT_GT(planner->get_queued_review_count(), 0);
}

TEST_P(PlannerBacklogTest, BestEffortLeavesASatelliteAFailoverBeforeItSets) {
  constexpr Epoch failover_epochs = 15;
  for (std::uint32_t user = 0; user < 200; ++user) add_user(user, 0);
  int setting_count = 0;
  while (epoch < 4000) {
    run_epoch();
    for (const BeamPass& pass : coverage.get_view(make_report(0).tile, epoch).passes) {
      if (pass.set_epoch != epoch + failover_epochs) continue;
      EXPECT_THAT(leases[pass.access_node], testing::IsEmpty()) << "epoch " << epoch;
      ++setting_count;
    }
  }
  EXPECT_GT(setting_count, 5);
}

TEST_P(PlannerBacklogTest, WaitIsThatOfTheOldestQueuedUser) {
  add_backlog_users();
  run_epoch(true, /*past_deadline=*/true);
  add_user(0, 0);
  run_epoch(true, /*past_deadline=*/true);
  EXPECT_EQ(planner->get_wait_epochs(Priority::first_link), 2);
  EXPECT_EQ(planner->get_wait_epochs(Priority::reservation), 0);
  run_epoch();
  EXPECT_EQ(planner->get_wait_epochs(Priority::review), 0);
}

INSTANTIATE_TEST_SUITE_P(, PlannerBacklogTest, testing::Values("joint", "price"));

}  // namespace
}  // namespace skylease::scheduler

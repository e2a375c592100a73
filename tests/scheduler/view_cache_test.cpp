#include "scheduler/view_cache.hpp"

#include <gmock/gmock.h>

#include "support/fake_context.hpp"
#include "support/planner_driver.hpp"
#include "support/test_network.hpp"

namespace skylease::scheduler {
namespace {

/// Runs tasks only in `run_tasks`.
struct DeferringContext : FakeContext {
  TaskId start_task(TaskLane lane, const std::function<void()>& task) override {
    EXPECT_EQ(lane, TaskLane::geometry);
    tasks.push_back(task);
    return {lane, tasks.size()};
  }
  bool is_task_complete(TaskId task) override { return task.sequence <= completed_count; }
  void run_tasks() {
    while (completed_count < tasks.size()) tasks[completed_count++]();
  }

  std::vector<std::function<void()>> tasks;
  std::size_t completed_count = 0;
};

class ViewCacheTest : public testing::Test {
 protected:
  void finish_tasks(Epoch epoch) {
    do {
      context.run_tasks();
      views.update_views(epoch);
    } while (context.completed_count < context.tasks.size());
  }

  /// Returns a planner with one user in each of `tiles`.
  std::unique_ptr<Planner> make_planner(Epoch epoch) {
    auto planner =
        std::make_unique<Planner>(network, tunables, get_policy("price"), RegionId{}, views, epoch);
    for (std::uint32_t index = 0; index < tiles.size(); ++index) {
      planner->add_user({.user = to_id<UserId>(index), .demand_bps = 1000, .tile = tiles[index]}, 1,
                        {}, {}, UserPhase::admitted);
    }
    return planner;
  }

  Network network = make_test_network({.cell_count = 0});
  const TileId tile = network.subscribers.front().tile;
  const std::vector<TileId> tiles = find_tiles_within(get_tile_centre(tile), 300);
  Tunables tunables;
  DeferringContext context;
  ViewCache views{network, RegionId{}, tunables.load_limits, &context};
};

TEST_F(ViewCacheTest, RequestedViewArrivesWithItsTask) {
  EXPECT_EQ(views.request_view(tile, -40), nullptr);
  views.update_views(-40);
  EXPECT_THAT(views.take_finished_tiles(), testing::IsEmpty());
  finish_tasks(-40);
  EXPECT_THAT(views.take_finished_tiles(), testing::ElementsAre(tile));
  ASSERT_NE(views.request_view(tile, -40), nullptr);
  EXPECT_EQ(*views.request_view(tile, -40), CoverageCache(network).compute_view(tile, -40));
  EXPECT_EQ(views.get_miss_count(), 0);
}

TEST_F(ViewCacheTest, MissDoesNotWaitForATask) {
  views.request_view(tile, 7);
  EXPECT_EQ(views.get_view(tile, 7), CoverageCache(network).compute_view(tile, 7));
  EXPECT_EQ(views.get_miss_count(), 1);
  EXPECT_THAT(views.take_finished_tiles(), testing::ElementsAre(tile));
}

TEST_F(ViewCacheTest, NetworkChangeReplacesThePrefetchedView) {
  views.request_view(tile, 0);
  finish_tasks(0);
  const Epoch next_epoch = get_view_start(tile, 0) + view_interval_epochs;
  const AccessNodeId retired = views.get_view(tile, next_epoch).passes.front().access_node;
  network.satellites[to_index(retired)].lifetime.end_epoch = next_epoch;
  ++network.revision;
  views.handle_network_change(0);
  views.update_views(0);
  finish_tasks(0);
  EXPECT_EQ(views.get_view(tile, next_epoch),
            CoverageCache(network).compute_view(tile, next_epoch));
  EXPECT_EQ(views.get_miss_count(), 0);
}

TEST_F(ViewCacheTest, FollowersPlannerRequestsNoView) {
  make_planner(0);
  EXPECT_THAT(context.tasks, testing::IsEmpty());
}

TEST_F(ViewCacheTest, NewPlannerComputesNoViewAndNeedsNodesOnceTasksFinish) {
  const auto planner = make_planner(0);
  planner->start_at(0);
  for (Epoch epoch = 1; epoch <= avoidance_interval_epochs; ++epoch) planner->begin_epoch(epoch);
  EXPECT_EQ(views.get_miss_count(), 0);
  EXPECT_THAT(planner->get_needed_nodes(), testing::IsEmpty());
  finish_tasks(avoidance_interval_epochs);
  planner->collect_views();
  EXPECT_THAT(planner->get_needed_nodes(), testing::Not(testing::IsEmpty()));
}

TEST_F(ViewCacheTest, PassChecksItsDeadlineAfterEachMiss) {
  const auto planner = make_planner(0);
  planner->start_at(0);
  EXPECT_EQ(planner->run_pass([] { return true; }).planned_count, 1);
  EXPECT_EQ(views.get_miss_count(), 1);
}

TEST_F(ViewCacheTest, FirstReviewOfAnInheritedUserWaitsForTheTaskUpToATimeout) {
  Planner planner(network, tunables, get_policy("price"), RegionId{}, views, 0);
  planner.add_user({.tile = tile}, 0, {}, {}, UserPhase::admitted);
  planner.start_at(0);
  planner.connect_node(AccessNodeId{}, std::vector<UserLease>(1));
  for (Epoch epoch = 1; epoch <= inherited_state_timeout_epochs; ++epoch) {
    EXPECT_EQ(views.get_miss_count(), 0);
    planner.begin_epoch(epoch);
    planner.run_pass([] { return false; });
  }
  EXPECT_EQ(views.get_miss_count(), 1);
}

TEST_F(ViewCacheTest, LaterTermsAndEpochsFindEveryViewComputed) {
  make_planner(0)->start_at(0);
  finish_tasks(0);
  const auto planner = make_planner(1);
  planner->start_at(1);
  EXPECT_THAT(planner->get_needed_nodes(), testing::Not(testing::IsEmpty()));
  std::size_t planned_count = 0;
  for (Epoch epoch = 2; epoch < 200; ++epoch) {
    planner->begin_epoch(epoch);
    connect_needed_nodes(*planner, network, [](AccessNodeId) { return std::vector<UserLease>(); });
    const PassResult result = planner->run_pass([] { return false; });
    deliver_changes(*planner, network, result.pass, [](AccessNodeId, const LeaseChange&) {});
    planned_count += result.planned_count;
    if (epoch % 10 == 0) finish_tasks(epoch);
  }
  EXPECT_GT(planned_count, 3 * tiles.size());
  EXPECT_EQ(views.get_miss_count(), 0);
}

}  // namespace
}  // namespace skylease::scheduler

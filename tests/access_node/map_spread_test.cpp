#include "access_node/map_spread.hpp"

#include <algorithm>

#include "access_node/node_fixture.hpp"
#include "core/timing.hpp"

namespace skylease {
namespace {

using access_node::MapSpread;

constexpr Duration max_advance = 67ms;

/// Access nodes that share one CPU, which runs their timers in the order of their times.
class SharedCpu {
 public:
  SharedCpu(int node_count, Duration time_per_node) : time_per_node_(time_per_node) {
    for (int index = 0; index < node_count; ++index) {
      nodes_.push_back({MapSpread(to_id<AccessNodeId>(index)),
                        min_map_lead + (max_map_lead - min_map_lead) * index / node_count});
    }
  }

  /// Returns the longest timer delay of the last epoch.
  Duration run_epochs(int epoch_count) {
    Duration max_delay{};
    for (int epoch = 0; epoch < epoch_count; ++epoch) {
      std::ranges::sort(nodes_, {}, &Entry::get_map_time);
      Time idle_time = Time::min();
      max_delay = 0us;
      for (Entry& node : nodes_) {
        const Time start = std::max(idle_time, node.get_map_time());
        max_delay = std::max(max_delay, start - node.get_map_time());
        node.spread.begin_epoch(start - node.get_map_time(), /*link_count=*/100, max_advance);
        idle_time = start + time_per_node_;
      }
    }
    return max_delay;
  }

  std::ptrdiff_t count_advanced_nodes() const {
    return std::ranges::count_if(nodes_,
                                 [](const Entry& node) { return node.spread.get_advance() > 0us; });
  }
  void set_time_per_node(Duration time) { time_per_node_ = time; }

 private:
  struct Entry {
    Time get_map_time() const { return -usual_lead - spread.get_advance(); }

    MapSpread spread;
    Duration usual_lead;
  };

  std::vector<Entry> nodes_;
  Duration time_per_node_;
};

TEST(MapSpreadTest, NodesThatShareACpuWaitLessAndReturnWhenItIsFast) {
  SharedCpu cpu(200, 250us);
  EXPECT_GT(cpu.run_epochs(1), 30ms);
  cpu.run_epochs(30);
  for (int second = 0; second < 60; ++second) EXPECT_LT(cpu.run_epochs(10), 15ms);

  cpu.set_time_per_node(20us);
  cpu.run_epochs(200);
  EXPECT_EQ(cpu.count_advanced_nodes(), 0);
}

TEST(MapSpreadTest, NodesThatAllMoveStillUseTheUsualTime) {
  SharedCpu cpu(800, 85us);
  cpu.run_epochs(50);
  EXPECT_LT(cpu.run_epochs(10), 10ms);
}

TEST(MapSpreadTest, OccasionalLongDelaysMoveNoNode) {
  MapSpread spread(AccessNodeId{1});
  for (int epoch = 0; epoch < 1000; ++epoch) {
    spread.begin_epoch(epoch % 10 < 3 ? 1s : 100us, /*link_count=*/0, max_advance);
    ASSERT_EQ(spread.get_advance(), 0us);
  }
}

TEST(MapSpreadTest, NodesWithFewLinksMoveFirst) {
  MapSpread small_node(AccessNodeId{1});
  MapSpread large_node(AccessNodeId{1});
  for (int epoch = 0; epoch < 100; ++epoch) {
    small_node.begin_epoch(5ms, /*link_count=*/100, max_advance);
    large_node.begin_epoch(5ms, /*link_count=*/10'000, max_advance);
  }
  EXPECT_GT(small_node.get_advance(), 0us);
  EXPECT_EQ(large_node.get_advance(), 0us);
}

class SpreadNodeTest : public AccessNodeTest {
 protected:
  SpreadNodeTest() {
    open_session(leader);
    send_plan(leader, {make_lease(0, 10, 10)});
    run_for(1s);
  }

  /// Fires each timer of the next 50 epochs 5 ms late.
  void delay_timers() {
    for (int epoch = 0; epoch < 50; ++epoch) {
      send_plan(leader, {});
      run_for(node->get_next_timer() - context.now - 1us);
      true_time += 5ms;
      run_for(1us);
    }
    run_for(1s);
  }

  Duration get_last_lead() {
    const wire::GrantMap& map = hosts[0].maps.back();
    return get_epoch_start(map.epoch()) - Time{map.sent_us()};
  }

  std::ptrdiff_t count_skipped_epochs() {
    const std::vector<wire::GrantMap>& maps = hosts[0].maps;
    return maps.back().epoch() - maps.front().epoch() + 1 - std::ssize(maps);
  }
};

TEST_F(SpreadNodeTest, DelayedNodeSendsEachMapEarlierWithFullRenewals) {
  const Duration usual_lead = get_last_lead();
  const Grant grant = get_grant(0);
  delay_timers();
  EXPECT_GT(get_last_lead(), usual_lead);
  EXPECT_EQ(get_grant(0).renewal_epochs, grant.renewal_epochs);
  EXPECT_EQ(count_skipped_epochs(), 0);
}

TEST_F(SpreadNodeTest, PauseOfTwoEpochsSkipsAMap) {
  delay_timers();
  run_for(node->get_next_timer() - context.now + 1ms);
  true_time += 2 * epoch_duration;
  run_for(1s);
  EXPECT_EQ(count_skipped_epochs(), 1);
}

}  // namespace
}  // namespace skylease

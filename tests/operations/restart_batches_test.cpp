#include "operations/restart_batches.hpp"

#include <gtest/gtest.h>

#include "deployment/deployment.hpp"
#include "deployment/node_set.hpp"
#include "support/fault_scenario.hpp"
#include "topology/beams.hpp"

namespace skylease::operations {
namespace {

TEST(RestartBatchesTest, BusyNodesOfABatchCoverNoCommonPoint) {
  const Network network = Deployment(make_fault_scenario()).network;
  Nodes remaining;
  for (std::uint32_t index = 0; index < network.get_access_node_count(); ++index) {
    remaining.push_back(
        {.key = to_filter_key({Role::access_node, index}), .metrics = {{"links", 1}}});
  }
  std::vector<Vec3> points{network.cells[0].position};
  for (std::uint32_t tile = 0; tile < tile_count; tile += 97)
    points.push_back(get_tile_centre(to_id<TileId>(tile)));

  int batch_count = 0;
  for (Time time{}; !remaining.empty(); time += 2s, ++batch_count) {
    const Nodes batch = take_restart_batch(network, time, remaining, 64);
    ASSERT_FALSE(batch.empty());
    for (const Vec3& point : points) {
      const auto covers_point = [&](const NodeState& node) {
        const auto id = to_id<AccessNodeId>(node.get_address().index);
        return network.is_satellite(id)
                   ? is_above_mask(*compute_satellite_frame(network, id, time + 2s), point)
                   : network.get_cell(id).covers_point(point);
      };
      ASSERT_LE(std::ranges::count_if(batch, covers_point), 1);
    }
  }
  EXPECT_LT(batch_count, 25);
}

TEST(RestartBatchesTest, BatchSparesTheIdleAlternativesOfABusyNode) {
  const Network network = Deployment(make_fault_scenario()).network;
  const Vec3 point = network.cells[0].position;
  Nodes remaining;
  for (std::uint32_t index = 0; index < network.satellites.size(); ++index) {
    if (is_above_mask(*compute_satellite_frame(network, to_id<AccessNodeId>(index), 0s), point))
      remaining.push_back({.key = to_filter_key({Role::access_node, index})});
  }
  ASSERT_GE(remaining.size(), 2);
  remaining.back().metrics["links"] = 1;
  const Nodes batch = take_restart_batch(network, 0s, remaining, 64);
  ASSERT_EQ(batch.size(), 1);
  EXPECT_TRUE(batch.front().has_flag("links"));
}

}  // namespace
}  // namespace skylease::operations

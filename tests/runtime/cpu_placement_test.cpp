#include "runtime/system/cpu_placement.hpp"

#include <gmock/gmock.h>

#include "deployment/nodes.hpp"
#include "support/test_network.hpp"

namespace skylease::runtime {
namespace {

TEST(CpuPlacement, FirstLeadersPartitionTheAllowedCpus) {
  const Network network = make_test_network(
      {.towns = {{0, 0}, {0, 60}, {0, 120}, {0, 180}, {0, -60}}, .region_count = 5});
  ASSERT_EQ(network.regions.size(), 5);
  const std::vector<int> cpus{1, 2, 3, 5, 8, 13, 21, 34, 55, 89, 144};
  const CpuPlacement placement = place_nodes(network, list_all_nodes(network), cpus, 2);

  std::vector<int> leader_cpus;
  for (const Region& region : network.regions) {
    const cpu_set_t& group = placement.at(to_address(region.replicas.front()));
    EXPECT_GE(CPU_COUNT(&group), 2);
    for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
      if (CPU_ISSET(cpu, &group)) leader_cpus.push_back(cpu);
    }
  }
  EXPECT_EQ(leader_cpus, cpus);
}

TEST(CpuPlacement, IsEmptyWithFewerThanTwoGroups) {
  const Network network = make_test_network();
  for (const std::size_t group_size : {0, 2, 4}) {
    EXPECT_TRUE(place_nodes(network, list_all_nodes(network), {0, 1, 2}, group_size).empty());
  }
}

}  // namespace
}  // namespace skylease::runtime

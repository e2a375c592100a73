#include "operations/status.hpp"

#include <gtest/gtest.h>

#include "core/host_instances.hpp"
#include "deployment/node_set.hpp"

namespace skylease::operations {
namespace {

NodeState make_instance(Assignment assignment, double served_count) {
  return {.key = to_filter_key(get_assigned_address(TerminalHostId{}, assignment)),
          .has_answered = true,
          .metrics = {{"standby", 0},
                      {"assignment", assignment},
                      {"admitted_users", 5},
                      {"min_rate_users", 5},
                      {"min_rate_users_served", served_count}}};
}

TEST(StatusTest, InstanceThatMissedItsTakeoverAddsNoUsers) {
  const UserCounts counts =
      count_users({.nodes = {make_instance(0, 5), make_instance(make_assignment(1, 1), 3)}});
  EXPECT_EQ(counts.admitted, 5);
  EXPECT_EQ(counts.minimums, 5);
  EXPECT_EQ(counts.minimums_served, 3);
}

}  // namespace
}  // namespace skylease::operations

// A cell without satellites admits only stationary terminals.
#include "customers/customer_cluster.hpp"

namespace skylease {
namespace {

using StationaryTerminalTest = CustomerClusterTest;

TEST_F(StationaryTerminalTest, AMoveDuringAReleaseLeavesTheNextRequestStationary) {
  const std::uint32_t user = admit_terminal(west);
  change_terminal(user, {make_release(), make_request(), make_move(cell)});
  run_for(3s);
  EXPECT_EQ(get_terminal(user).state(), "admitted");
}

TEST_F(StationaryTerminalTest, ARefusalEndsTheEffectOfAMoveDuringItsRequest) {
  command_nodes(list_replicas(get_region(west)), Operation::pause);
  const std::uint32_t user = create_terminal(west, {make_request(3'000'000'000)});
  cluster.run_until(cluster.get_time() + 120ms);
  ASSERT_EQ(change_terminal(user, {make_move(cell)}).state(), "requesting");
  command_nodes(list_replicas(get_region(west)), Operation::resume);
  run_for(4s);
  ASSERT_EQ(get_terminal(user).state(), "refused");
  change_terminal(user, {make_request()});
  run_for(3s);
  EXPECT_EQ(get_terminal(user).state(), "admitted");
}

}  // namespace
}  // namespace skylease

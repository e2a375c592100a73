#include "controller/scripted_cluster.hpp"
#include "deployment/node_set.hpp"

namespace skylease::controller {
namespace {

using PartialCutTest = ScriptedClusterTest;

TEST_F(PartialCutTest, FollowerThatIsCutFromTheLeaderReplicatesThroughTheThirdReplica) {
  constexpr std::uint32_t user_count = 3000;
  const NodeAddress leader = find_leader();
  const NodeAddress follower = to_address(network.get_region(home_region).replicas.back());
  NodeSet cut_peers;
  cut_peers.insert(leader);
  wire::NodeConditions conditions = make_cut(Role::controller);
  *conditions.mutable_cuts(0)->mutable_peers() = make_node_filter(cut_peers);
  set_conditions(follower, conditions);
  run_for(1s);

  std::vector<AdmissionRequest> requests;
  for (std::uint32_t user = 0; user < user_count; ++user) requests.push_back(make_request(user, 1));
  send_requests(requests);
  run_for(3s);
  EXPECT_EQ(find_leader(), leader);
  EXPECT_EQ(get_metric(follower, "ledger_entries"), user_count);
  EXPECT_EQ(get_metric(follower, "malformed_messages_total"), 0);
}

}  // namespace
}  // namespace skylease::controller

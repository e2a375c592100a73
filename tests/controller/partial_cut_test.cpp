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

/// The parameter selects the cut directions: 1 towards the region's leader, and 2 from it.
class RegistryCutTest : public ScriptedClusterTest, public testing::WithParamInterface<int> {};

TEST_P(RegistryCutTest, MinimumIsAdmittedThroughAFollowerOfTheRegistry) {
  const NodeAddress leader = find_leader();
  const NodeAddress registry_leader{Role::registry, 0};
  const NodeAddress relay{Role::registry, 1};
  NodeSet cut_peers;
  cut_peers.insert(registry_leader);
  wire::NodeConditions conditions = make_cut(Role::registry);
  *conditions.mutable_cuts(0)->mutable_peers() = make_node_filter(cut_peers);
  conditions.mutable_cuts(0)->set_inbound(GetParam() & 1);
  conditions.mutable_cuts(0)->set_outbound(GetParam() & 2);
  set_conditions(leader, conditions);
  EXPECT_EQ(request_answer(make_request(0, 1, 256'000)).kind, AnswerKind::admitted);
  run_for(10s);

  // The detour lasts, and carries calls of several full datagrams.
  std::vector<AdmissionRequest> requests(200);
  for (std::uint32_t index = 0; index < requests.size(); ++index)
    requests[index] = make_request(1 + index, 1, 8000);
  send_requests(requests);
  run_for(1s);
  EXPECT_EQ(get_metric(leader, "committed_minimums"), 201);
  EXPECT_EQ(get_metric(registry_leader, "charged_minimum_bps"), 256'000 + 200 * 8000);
  for (const NodeAddress node : {leader, registry_leader, relay})
    EXPECT_EQ(get_metric(node, "malformed_messages_total"), 0);
}

INSTANTIATE_TEST_SUITE_P(Directions, RegistryCutTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace skylease::controller

#include "controller/scripted_cluster.hpp"

namespace skylease::controller {
namespace {

using AssignmentTest = ScriptedClusterTest;

TEST_F(AssignmentTest, LeaderDropsTheUplinksOfASupersededInstance) {
  request_answer(make_request(0, 1));
  wire::UplinkBatch batch;
  batch.set_batch_id(1);
  wire::Message message;
  message.set_assignment(make_assignment(1, 0));
  message.mutable_uplink()->set_batch(batch.SerializeAsString());
  const NodeAddress leader = find_leader();
  cluster.call_node(leader, [&] {
    cluster.find_process(leader)->get_node()->handle_message(
        {to_address(network.get_cell_id(1)), leader, GatewayId{0}}, message.SerializeAsString());
  });
  send_requests({make_request(1, 1)});
  run_for(2s);
  EXPECT_EQ(get_metric(leader, "committed_users"), 1);
}

}  // namespace
}  // namespace skylease::controller

#include "controller/controller.hpp"
#include "scripted_cluster.hpp"

namespace skylease::controller {
namespace {

using AuditTest = ScriptedClusterTest;
using Operation = FaultCommand::Operation;

TEST_F(AuditTest, LeaderWhoseQueueForTheForecastDoesNotDrainHasNoAudit) {
  ASSERT_EQ(request_answer(make_request(0, 1)).kind, AnswerKind::admitted);
  const NodeAddress first_leader = find_leader();
  // A new leader passes no user to its forecast while it waits for the leases of this node.
  apply_operation(Operation::pause, to_address(AccessNodeId{1}));
  apply_operation(Operation::kill, first_leader);
  const auto has_audit = [this](NodeAddress node) {
    bool result = false;
    cluster.call_node(
        node, [&] { result = audit_leader(*cluster.find_process(node)->get_node()).has_value(); });
    return result;
  };
  std::optional<NodeAddress> leader;
  for (const Time end = cluster.get_time() + 5s; !leader && cluster.get_time() < end;) {
    run_for(1ms);
    for (const ControllerId id : network.get_region(home_region).replicas) {
      if (to_address(id) != first_leader && has_audit(to_address(id))) leader = to_address(id);
    }
  }
  ASSERT_TRUE(leader);
  apply_operation(Operation::pause, *leader);
  run_for(100ms);
  EXPECT_TRUE(has_audit(*leader));
  run_for(1s);
  EXPECT_FALSE(has_audit(*leader));

  apply_operation(Operation::resume, *leader);
  apply_operation(Operation::restart, first_leader);
  run_for(3s);
  leader = find_leader();
  apply_operation(Operation::pause, *leader);
  run_for(1100ms);
  EXPECT_TRUE(has_audit(*leader));
}

}  // namespace
}  // namespace skylease::controller

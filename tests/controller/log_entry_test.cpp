#include "controller/log_entry.hpp"

#include "controller/controller.hpp"
#include "controller/scripted_cluster.hpp"

namespace skylease::controller {
namespace {

using LogEntryTest = ScriptedClusterTest;

TEST_F(LogEntryTest, NewLeaderHandlesAReleaseWhileALayoutChangeIsUnapplied) {
  ASSERT_EQ(request_answer(make_request(0, 1)).kind, AnswerKind::admitted);
  const NodeAddress leader = find_leader();
  wire::LayoutQuery query;
  query.mutable_proposal()->set_text("change");
  // The followers store the entry, and the leader never learns that it is committed.
  wire::NodeConditions conditions = make_cut(Role::controller);
  conditions.mutable_cuts(0)->set_outbound(false);
  set_conditions(leader, conditions);
  answer_layout_query(*cluster.find_process(leader)->get_node(), query);
  run_for(50ms);
  apply_operation(FaultCommand::Operation::kill, leader);
  for (int count = 0; count < 1000; ++count) {
    send_requests({make_release(0, 2)});
    run_for(2ms);
  }
  EXPECT_EQ(request_answer(make_release(0, 2)).kind, AnswerKind::released);
  Node& successor = *cluster.find_process(find_leader())->get_node();
  EXPECT_EQ(answer_layout_query(successor, {}).next_change().text(), "change");
}

// Launchers can adopt a change from before a recovery while another of its index is committing.
TEST_F(LogEntryTest, LayoutChangeCanFollowAnOlderOneThanTheLogHas) {
  ASSERT_EQ(request_answer(make_request(0, 1)).kind, AnswerKind::admitted);
  Node& leader = *cluster.find_process(find_leader())->get_node();
  for (const std::uint32_t index : {0, 1}) {
    wire::LayoutQuery query;
    query.set_change_count(index);
    query.mutable_proposal()->set_index(index);
    query.mutable_proposal()->set_text("change");
    answer_layout_query(leader, query);
    run_for(1s);
    EXPECT_GT(answer_layout_query(leader, query).next_change().term(), 0) << index;
  }
}

}  // namespace
}  // namespace skylease::controller

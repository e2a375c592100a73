#include "controller/scripted_cluster.hpp"
#include "protocol/mirroring.hpp"

namespace skylease::controller {
namespace {

class MirrorTest : public ScriptedClusterTest {
 protected:
  /// Sends one report of user 0 per epoch.
  void send_reports(Duration duration, bool has_shortfall) {
    TerminalReport report = make_report(0);
    report.underserved = report.shortfall = has_shortfall;
    wire::UplinkBatch batch;
    append_row(*batch.mutable_reports(), report);
    for (; duration > 0s; duration -= epoch_duration) {
      host->enqueue_batch(home_region, batch);
      run_for(epoch_duration);
    }
  }

  bool is_rejected(NodeAddress source, NodeAddress destination, NodeAddress named_leader,
                   AccessNodeId named_node, const wire::Message& payload) {
    const double previous_count = get_metric(destination, "malformed_messages_total");
    cluster.find_process(destination)
        ->get_node()
        ->handle_message(
            {source, destination, GatewayId{0}},
            encode_mirrored_message(named_leader, named_node, payload.SerializeAsString()).value());
    return get_metric(destination, "malformed_messages_total") > previous_count;
  }
};

TEST_F(MirrorTest, CutLeaderPlansThroughAFollowerUntilTheShortageEnds) {
  ASSERT_EQ(request_answer(make_request(0, 1, 256'000)).kind, AnswerKind::admitted);
  const NodeAddress leader = find_leader();
  const NodeAddress cell = to_address(network.get_cell_id(0));
  send_reports(1s, /*has_shortfall=*/false);
  EXPECT_EQ(get_metric(leader, "mirrored_messages_total"), 0);

  send_reports(1s, /*has_shortfall=*/true);
  set_conditions(leader, make_cut(Role::access_node));
  send_reports(1s, /*has_shortfall=*/true);
  const double plan_count = get_metric(cell, "accepted_plans_total");
  const double report_count = get_metric(leader, "reports_total");
  send_reports(2s, /*has_shortfall=*/true);
  EXPECT_EQ(find_leader(), leader);
  EXPECT_GE(get_metric(cell, "accepted_plans_total"), plan_count + 9);
  EXPECT_GE(get_metric(leader, "reports_total"), report_count + 19);

  send_reports(7s, /*has_shortfall=*/false);
  EXPECT_NE(find_leader(), leader);
}

TEST_F(MirrorTest, OnlyTheNamedNodesAndTheirRegionCanMirror) {
  const NodeAddress leader = find_leader();
  const NodeAddress follower = to_address(network.get_region(home_region).replicas.back());
  const NodeAddress foreign_replica = find_leader(other_region);
  const AccessNodeId cell = network.get_cell_id(0);
  wire::Message segment;
  segment.mutable_session_segment();

  EXPECT_FALSE(is_rejected(leader, follower, leader, cell, segment));
  EXPECT_FALSE(is_rejected(follower, to_address(cell), leader, cell, segment));
  EXPECT_FALSE(is_rejected(to_address(cell), follower, leader, cell, segment));
  EXPECT_FALSE(is_rejected(follower, leader, leader, cell, segment));

  EXPECT_TRUE(is_rejected(foreign_replica, follower, leader, cell, segment));
  EXPECT_TRUE(is_rejected(foreign_replica, to_address(cell), leader, cell, segment));
  EXPECT_TRUE(is_rejected(foreign_replica, leader, leader, cell, segment));
  EXPECT_TRUE(is_rejected(to_address(cell), follower, leader, network.get_cell_id(1), segment));
  EXPECT_TRUE(is_rejected(to_address(cell), leader, leader, network.get_cell_id(1), segment));
  EXPECT_TRUE(is_rejected(to_address(cell), follower, foreign_replica, cell, segment));
  EXPECT_TRUE(is_rejected(leader, follower, leader, AccessNodeId{1000}, segment));
  EXPECT_TRUE(is_rejected(follower, to_address(cell), {Role::controller, 1000}, cell, segment));
}

}  // namespace
}  // namespace skylease::controller

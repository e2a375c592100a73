#include <gtest/gtest-spi.h>

#include "access_node/node_fixture.hpp"
#include "core/timing.hpp"
#include "topology/relay_paths.hpp"

namespace skylease {
namespace {

using RelayTest = AccessNodeTest;

TEST_F(RelayTest, QueuesUplinksUntilALeaderIsKnownAndStampsTheHost) {
  wire::Message message;
  message.mutable_uplink()->set_batch("batch");
  for (int count = 0; count < 100; ++count) deliver_message({Role::terminal_host, 1}, message);
  run_for(1ms);
  EXPECT_EQ(select_messages(wire::Message::kHello).size(), network.regions[0].replicas.size());
  open_session(leader);
  const std::vector<ObservedMessage> uplinks = select_messages(wire::Message::kUplink);
  EXPECT_GT(get_metric("dropped_uplinks_total"), 0);
  ASSERT_EQ(uplinks.size(), 100 - get_metric("dropped_uplinks_total"));
  EXPECT_EQ(uplinks.at(0).envelope.destination, get_address(leader));
  EXPECT_EQ(uplinks[0].message.uplink().terminal_host(), 1);
  EXPECT_EQ(uplinks[0].message.uplink().batch(), "batch");
}

TEST_F(RelayTest, ForwardsADownlinkToItsHost) {
  wire::Message message;
  message.mutable_downlink()->set_term(1);
  for (const int host : {1, 2}) {
    message.mutable_downlink()->set_terminal_host(host);
    deliver_message(get_address(leader), message);
  }
  ASSERT_EQ(messages.size(), 1);
  EXPECT_EQ(messages[0].envelope.destination, to_address(TerminalHostId{1}));
}

class GatewayPathTest : public AccessNodeTest {
 protected:
  GatewayPathTest() {
    open_session(leader);
    send_plan(leader, {make_lease(0, 10, 10)});
    run_with_leader(1s);
  }

  GatewayId get_active_gateway() const { return to_id<GatewayId>(get_metric("active_gateway")); }

  void run_with_leader(Duration duration) {
    for (const Time end = true_time + duration; true_time < end;) {
      run_for(std::min(end - true_time, epoch_duration));
      send_plan(leader, {});
    }
  }
};

TEST_F(GatewayPathTest, HostIsReportedAsUnreachableUntilItAnswersAProbe) {
  EXPECT_THAT(leader.unreachable_hosts, testing::IsEmpty());
  radio_loss = 1;
  run_with_leader(1600ms);
  EXPECT_THAT(leader.unreachable_hosts, testing::ElementsAre(0));
  send_plan(leader, {}, {0});
  run_with_leader(5s);
  messages.clear();
  run_with_leader(1s);
  EXPECT_THAT(leader.unreachable_hosts, testing::ElementsAre(0));
  const NodeAddress host = to_address(TerminalHostId{0});
  ASSERT_TRUE(std::ranges::any_of(
      select_messages(wire::Message::kTimeRequest),
      [&](const ObservedMessage& probe) { return probe.envelope.destination == host; }));
  wire::Message response;
  response.mutable_time_response();
  deliver_message(host, response);
  run_with_leader(300ms);
  EXPECT_THAT(leader.unreachable_hosts, testing::IsEmpty());
}

/// An expected failure: the leader ends a user's old grant once this node acknowledges the new one.
TEST_F(GatewayPathTest, KnownIssueAcknowledgementOfAFirstLinkReportsItsUnreachableHost) {
  radio_loss = 1;
  send_plan(leader, {make_lease(5000, 0, 10)});
  run_with_leader(500ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(leader.unreachable_hosts, testing::Contains(1)), "hosts");
  run_with_leader(1s);
  EXPECT_THAT(leader.unreachable_hosts, testing::Contains(1));
}

TEST_F(GatewayPathTest, SendsHelloThroughSeveralGatewaysWhenTheLeaderIsSilent) {
  run_for(449ms);
  EXPECT_TRUE(select_messages(wire::Message::kHello).empty());
  run_for(700ms);
  std::set<Time> times;
  std::set<GatewayId> gateways;
  for (const ObservedMessage& hello : select_messages(wire::Message::kHello)) {
    times.insert(hello.time);
    gateways.insert(*hello.envelope.gateway);
    EXPECT_EQ(hello.message.hello().session(), leader.session);
  }
  EXPECT_THAT(times, testing::ElementsAre(1450ms, 1650ms, 1850ms, 2050ms));
  EXPECT_EQ(gateways.size(), 3);
}

TEST_F(GatewayPathTest, OverloadedLeaderGetsLaterHellosAndOneCopyOfOverdueRequests) {
  wire::Message plan = make_plan(leader, {});
  plan.mutable_session_segment()->set_timeout_extension_ms(500);
  deliver_message(get_address(leader), plan);
  run_for(949ms);
  EXPECT_TRUE(select_messages(wire::Message::kHello).empty());
  run_for(2ms);
  EXPECT_FALSE(select_messages(wire::Message::kHello).empty());

  wire::Message message;
  message.mutable_uplink()->add_overdue_requests(0);
  const std::size_t replica_count = network.regions[0].replicas.size();
  for (std::size_t count = 0; count < replica_count; ++count)
    deliver_message({Role::terminal_host, 0}, message);
  std::map<NodeAddress, int> uplink_counts;
  for (const ObservedMessage& uplink : select_messages(wire::Message::kUplink))
    ++uplink_counts[uplink.envelope.destination];
  uplink_counts.erase(get_address(leader));
  EXPECT_EQ(uplink_counts.size(), replica_count - 1);
  EXPECT_THAT(uplink_counts, testing::Each(testing::Pair(testing::_, 1)));
}

TEST_F(GatewayPathTest, KeepsAnOverloadedGatewayThroughGapsInItsReplies) {
  gateway_extension_ms = 800;
  run_with_leader(1s);
  const double switch_count = get_metric("gateway_switches_total");
  messages.clear();
  for (int count = 0; count < 20; ++count) {
    dead_gateways = {get_active_gateway()};
    run_with_leader(300ms);
    dead_gateways.clear();
    run_with_leader(700ms);
  }
  EXPECT_EQ(get_metric("gateway_switches_total"), switch_count);
  EXPECT_LT(select_messages(wire::Message::kTimeRequest).size(), 300);
  dead_gateways = {get_active_gateway()};
  run_with_leader(cut_detection_time + max_round_trip);
  EXPECT_FALSE(dead_gateways.contains(get_active_gateway()));
}

TEST_F(GatewayPathTest, CopiesOneOfABurstOfUrgentUplinksToAnotherGateway) {
  wire::Message message;
  message.mutable_uplink()->set_urgent(true);
  for (int count = 0; count < 10; ++count) deliver_message({Role::terminal_host, 1}, message);
  const std::vector<ObservedMessage> uplinks = select_messages(wire::Message::kUplink);
  ASSERT_EQ(uplinks.size(), 11);
  EXPECT_NE(uplinks[0].envelope.gateway, uplinks[1].envelope.gateway);
}

TEST_F(GatewayPathTest, HelloShowsWhichReplicaReachesTheNode) {
  run_for(500ms);
  wire::Message offer;
  offer.mutable_successor_offer();
  deliver_message(get_address(successor), offer);
  messages.clear();
  run_for(200ms);
  const std::vector<ObservedMessage> hellos = select_messages(wire::Message::kHello);
  ASSERT_EQ(hellos.size(), network.regions[0].replicas.size());
  for (const ObservedMessage& hello : hellos) {
    EXPECT_EQ(hello.message.hello().awaits_offer(),
              hello.envelope.destination != get_address(successor));
  }
}

TEST_F(GatewayPathTest, CopiesFewUplinksWithoutAReceiptToOtherGatewaysAndToANewLeader) {
  constexpr int uplink_count = 1000;
  wire::Message message;
  message.mutable_uplink()->set_batch("batch");
  for (int count = 0; count < uplink_count; ++count) {
    deliver_message({Role::terminal_host, 0}, message);
    run_with_leader(1ms);
  }
  std::set<GatewayId> gateways;
  const std::vector<ObservedMessage> uplinks = select_messages(wire::Message::kUplink);
  for (const ObservedMessage& uplink : uplinks) gateways.insert(*uplink.envelope.gateway);
  EXPECT_GE(gateways.size(), 3);
  EXPECT_LE(uplinks.size(), uplink_count + 20);

  messages.clear();
  open_session(successor);
  EXPECT_EQ(select_messages(wire::Message::kUplink).size(), 8);
}

TEST_F(GatewayPathTest, KeepsTheGatewayThatReachedTheLeader) {
  run_for(700ms);
  leader_gateway = *select_messages(wire::Message::kHello).back().envelope.gateway;
  ASSERT_NE(leader_gateway, get_active_gateway());
  run_with_leader(3s);
  EXPECT_EQ(select_messages(wire::Message::kSessionSegment).back().envelope.gateway,
            leader_gateway);
}

TEST_F(GatewayPathTest, GatewayKillCausesAShortFailoverAndNoLinkDrop) {
  for (int trial = 0; trial < 100; ++trial) {
    const GatewayId killed = get_active_gateway();
    dead_gateways.insert(killed);
    run_with_leader(500ms);
    ASSERT_NE(get_active_gateway(), killed);
    if (trial % 3 == 2) dead_gateways.clear();
    run_with_leader(from_seconds(random.draw_uniform(1, 6)));
  }
  EXPECT_EQ(get_metric("no_gateway_maps_total"), 0);
}

TEST_F(GatewayPathTest, LossyRelayDropsNoLinkAndDoesNotDelayTheDetectionOfACut) {
  probe_loss = 1.0 / 3;
  run_with_leader(600s);
  EXPECT_EQ(get_metric("no_gateway_maps_total"), 0);
  EXPECT_LT(std::ranges::count_if(hosts[0].maps, &wire::GrantMap::gateway_overdue), 60);
  probe_loss = 1;
  run_with_leader(480ms);
  EXPECT_TRUE(hosts[0].maps.back().no_gateway());
}

TEST_F(GatewayPathTest, LateRepliesToAnAnsweredRoundDoNotDelayTheDetectionOfACut) {
  probe_reorder = 1.0 / 3;
  for (int cut_index = 0; cut_index < 20; ++cut_index) {
    probe_loss = 0;
    run_with_leader(5s);
    probe_loss = 1;
    run_with_leader(480ms);
    const wire::GrantMap& map = hosts[0].maps.back();
    EXPECT_TRUE(map.probe_missed() || map.gateway_overdue() || map.no_gateway()) << cut_index;
  }
}

TEST_F(GatewayPathTest, UnansweredRoundOfRedundantProbesIsAMissedProbe) {
  max_gateway_delay_s = 0.03;
  probe_reorder = 0.2;
  for (int cut_index = 0; cut_index < 20; ++cut_index) {
    probe_loss = 0;
    run_with_leader(5s);
    probe_loss = 1;
    run_with_leader(3 * epoch_duration);
    const wire::GrantMap& map = hosts[0].maps.back();
    EXPECT_TRUE(map.probe_missed() || map.gateway_overdue() || map.no_gateway()) << cut_index;
  }
}

TEST_F(GatewayPathTest, RedundantProbesEndAfterTheLoss) {
  const auto count_probes = [&](double loss) {
    probe_loss = loss;
    run_with_leader(100s);
    messages.clear();
    run_with_leader(100s);
    return select_messages(wire::Message::kTimeRequest).size();
  };
  max_gateway_delay_s = 0.03;
  EXPECT_GT(count_probes(1.0 / 3), 4000);
  EXPECT_LT(count_probes(0), 1100);
}

TEST_F(GatewayPathTest, OwnPauseIsNeitherACutNorALossyRelay) {
  for (int pause_index = 0; pause_index < 50; ++pause_index) {
    run_with_leader(from_seconds(random.draw_uniform(1, 1.1)));
    true_time += 400ms;
  }
  messages.clear();
  run_with_leader(5s);
  EXPECT_EQ(std::ranges::count_if(hosts[0].maps, &wire::GrantMap::gateway_overdue), 0);
  // A node that suspects a loss sends 8 probes in each of these 50 epochs.
  EXPECT_LT(select_messages(wire::Message::kTimeRequest).size(), 300);
}

TEST_F(GatewayPathTest, PauseThatOutlastsAProbeIsNoCut) {
  for (int pause_index = 0; pause_index < 20; ++pause_index) {
    true_time += clock_request_timeout + from_seconds(random.draw_uniform(0.1, 0.2));
    run_with_leader(node_lateness_duration + from_seconds(random.draw_uniform(4, 4.1)));
  }
  EXPECT_EQ(std::ranges::count_if(hosts[0].maps, &wire::GrantMap::gateway_overdue), 0);
}

TEST_F(GatewayPathTest, LateNodeToleratesGapsInRepliesAndStillAnnouncesACut) {
  // The node stalls for 200 ms twice per second, and its gateways answer no probe of every other
  // 400 ms.
  const auto run_late = [&](Duration duration, double loss) {
    probe_loss = loss;
    run_with_leader(duration - 200ms);
    true_time += 200ms;
  };
  for (int index = 0; index < 6; ++index) run_late(530ms, 0);
  const double switch_count = get_metric("gateway_switches_total");
  hosts[0].maps.clear();
  for (int index = 0; index < 30; ++index) {
    run_late(500ms, 1);
    run_late(630ms, 0);
  }
  EXPECT_EQ(std::ranges::count_if(hosts[0].maps, &wire::GrantMap::gateway_overdue), 0);
  EXPECT_EQ(get_metric("no_gateway_maps_total"), 0);
  EXPECT_EQ(get_metric("gateway_switches_total"), switch_count);
  probe_loss = 1;
  run_with_leader(cut_detection_time + max_round_trip);
  EXPECT_TRUE(hosts[0].maps.back().no_gateway());
}

TEST_F(GatewayPathTest, AnnouncesATotalCutAndRecoversThroughAnyGateway) {
  const std::vector<GatewayId> ranking = rank_gateways(network, node_id, true_time);
  dead_gateways.insert(ranking.begin(), ranking.end());
  // Messages from the leader still arrive, as in a one-way cut.
  run_with_leader(480ms);
  EXPECT_TRUE(hosts[0].maps.back().no_gateway());
  send_plan(leader, {make_lease(1, 20, 20)});
  dead_gateways.erase(ranking.back());
  run_with_leader(700ms);
  EXPECT_FALSE(hosts[0].maps.back().no_gateway());
  EXPECT_EQ(get_active_gateway(), ranking.back());
  EXPECT_EQ(get_units(0), 10);
  EXPECT_EQ(get_units(1), 20);
}

}  // namespace
}  // namespace skylease

#include "access_node/grant_horizon.hpp"
#include "access_node/node_fixture.hpp"

namespace skylease {
namespace {

using FencingTest = AccessNodeTest;

/// Returns the first epoch that no map from before `time` can grant. `GrantHorizonTest` checks
/// that.
Epoch get_first_free_epoch(Time time, const Tunables& tunables) {
  return get_epoch(time + 45ms + access_node::get_grant_horizon(tunables));
}

TEST_F(FencingTest, FirstTermMustBeConfirmedForTheIncarnation) {
  send_fence(leader);
  ASSERT_EQ(leader.rejections.size(), 1);
  EXPECT_EQ(leader.rejections[0].reason(), wire::Rejection::WRONG_INCARNATION);
  leader.incarnation = leader.rejections[0].incarnation();
  send_fence(leader);
  EXPECT_TRUE(leader.leases_complete);
  ASSERT_EQ(context.plans.size(), 2);
  EXPECT_EQ(context.plans[0].result, PlanResult::wrong_incarnation);
  EXPECT_EQ(context.plans[1].result, PlanResult::accepted);

  restart_node();
  send_fence(leader);
  EXPECT_EQ(context.plans.back().result, PlanResult::wrong_incarnation);
  send_plan(leader, {make_lease(0, 0, 10)});
  EXPECT_EQ(context.plans.back().result, PlanResult::wrong_incarnation);
  EXPECT_EQ(get_metric("leases"), 0);
}

TEST_F(FencingTest, RejectsCountsAndAnswersEveryStaleMessage) {
  open_session(leader);
  send_plan(leader, {make_lease(0, 10, 10)});
  open_session(successor);
  send_plan(leader, {}, {0});
  EXPECT_EQ(context.plans.back().result, PlanResult::stale_term);
  EXPECT_EQ(context.plans.back().sequence, 2);
  send_fence(leader);
  wire::Message message;
  message.mutable_downlink()->set_term(1);
  deliver_message(get_address(leader), message);

  run_for(100ms);
  EXPECT_EQ(get_units(0), 10);
  EXPECT_EQ(get_metric("stale_term_messages_total"), 3);
  EXPECT_TRUE(select_messages(wire::Message::kDownlink).empty());
  ASSERT_EQ(leader.rejections.size(), 3);
  for (const wire::Rejection& rejection : leader.rejections) {
    EXPECT_EQ(rejection.reason(), wire::Rejection::STALE_TERM);
    EXPECT_EQ(rejection.highest_term(), 2);
  }
}

TEST_F(FencingTest, FailoverReportsAllLeasesAndMovesNoUser) {
  open_session(leader);
  open_session(neighbour);
  for (int user = 0; user < 1000; ++user) {
    send_plan(user < 900 ? leader : neighbour, {make_lease(user, 130, 130 + user, user % 16)});
  }
  run_for(200ms);
  hosts[0].maps.clear();
  open_session(successor);
  EXPECT_TRUE(successor.leases_complete);
  EXPECT_EQ(successor.leases, leader.leases);
  send_plan(successor, {});
  run_for(100ms);
  ASSERT_EQ(hosts[0].maps.size(), 1);
  EXPECT_EQ(hosts[0].maps[0].grants_size(), 0);
  EXPECT_EQ(hosts[0].maps[0].terms(0).term(), 2);
}

class ProvisionalFenceTest : public AccessNodeTest {
 protected:
  ProvisionalFenceTest() {
    open_session(leader);
    send_plan(leader, {make_lease(0, 10, 10)});
    successor.term = 5;
    send_fence(successor, /*provisional=*/true);
  }

  Term get_next_map_term() {
    run_for(epoch_duration);
    return hosts[0].maps.back().terms(0).term();
  }
};

TEST_F(ProvisionalFenceTest, ReportsTheLeasesButAcceptsTheTermOnlyWithTheFirstPlan) {
  EXPECT_EQ(successor.leases, leader.leases);
  EXPECT_EQ(get_next_map_term(), 1);
  send_plan(successor, {make_lease(0, 20, 20)});
  EXPECT_EQ(get_next_map_term(), 5);
  EXPECT_EQ(get_units(0), 20);
  send_plan(leader, {});
  EXPECT_EQ(context.plans.back().result, PlanResult::stale_term);
}

TEST_F(ProvisionalFenceTest, LosingCandidateDoesNotExcludeALeaderOfALowerTerm) {
  leader.term = 4;
  open_session(leader);
  EXPECT_EQ(get_next_map_term(), 4);
  send_plan(successor, {});
  EXPECT_EQ(context.plans.back().result, PlanResult::stale_session);
}

TEST_F(ProvisionalFenceTest, DelayedCopyDoesNotReplaceASessionOfTheSameTerm) {
  send_plan(successor, {});
  ++successor.session;
  send_fence(successor, /*provisional=*/true);
  EXPECT_EQ(context.plans.back().result, PlanResult::stale_session);
}

TEST_F(ProvisionalFenceTest, ReplayedCopyDoesNotCloseTheSessionOfTheLeader) {
  open_session(leader);
  send_fence(successor, /*provisional=*/true);
  send_plan(leader, {make_lease(0, 20, 20)});
  EXPECT_EQ(context.plans.back().result, PlanResult::accepted);
}

TEST_F(ProvisionalFenceTest, RestartedNodeRejectsIt) {
  restart_node();
  send_fence(successor, /*provisional=*/true);
  EXPECT_EQ(context.plans.back().result, PlanResult::wrong_incarnation);
}

TEST_F(FencingTest, RepeatsTheReplyToARepeatedFenceAndRejectsAnOlderSession) {
  open_session(leader);
  send_fence(leader);
  EXPECT_EQ(select_messages(wire::Message::kSessionSegment).size(), 2);
  --leader.session;
  send_fence(leader);
  EXPECT_EQ(context.plans.back().result, PlanResult::stale_session);
  send_plan(leader, {});
  EXPECT_EQ(context.plans.back().result, PlanResult::stale_session);
}

TEST_F(FencingTest, AppliesReorderedAndDuplicatedPlansOnceInOrder) {
  open_session(leader);
  const wire::Message first = make_plan(leader, {make_lease(0, 0, 10)});
  const wire::Message second = make_plan(leader, {make_lease(0, 0, 50)});
  for (const wire::Message& plan : {second, first, first})
    deliver_message(get_address(leader), plan);
  run_for(100ms);
  EXPECT_EQ(get_units(0), 50);
  EXPECT_EQ(get_metric("accepted_plans_total"), 2);
}

TEST_F(FencingTest, DigestMismatchChangesNothingAndClosesTheSession) {
  open_session(leader);
  send_plan(leader, {make_lease(0, 0, 10)});
  leader.leases.clear();
  send_plan(leader, {make_lease(1, 0, 10)});
  EXPECT_EQ(context.plans.back().result, PlanResult::digest_mismatch);
  send_fence(leader);
  EXPECT_EQ(context.plans.back().result, PlanResult::stale_session);
  open_session(leader);
  EXPECT_THAT(leader.leases, testing::ElementsAre(testing::Key(UserId{0})));
}

TEST_F(FencingTest, OneBadRowRejectsTheWholePlan) {
  for (const UserLease& bad_row :
       {make_lease(1, 20, 10), make_lease(1, 0, 10'001), make_lease(1, 0, 10, 16),
        make_lease(10'000, 0, 10), make_lease(0, 0, 20)}) {
    open_session(leader);
    send_plan(leader, {make_lease(0, 0, 10), bad_row});
    EXPECT_EQ(context.plans.back().result, PlanResult::malformed);
  }
  EXPECT_EQ(get_metric("leases"), 0);
  EXPECT_EQ(get_metric("malformed_messages_total"), 5);
}

TEST_F(FencingTest, IgnoresBodiesFromTheWrongSender) {
  wire::Message fence;
  fence.mutable_fence()->set_term(9);
  fence.mutable_fence()->set_session(1);
  for (const NodeAddress source :
       {get_address(neighbour), NodeAddress{Role::terminal_host, 0}, NodeAddress{Role::gateway, 0},
        NodeAddress{Role::access_node, 1}, NodeAddress{Role::controller, 999}}) {
    deliver_message(source, fence);
  }
  wire::Message uplink;
  uplink.mutable_uplink()->set_region(99);
  deliver_message({Role::terminal_host, 0}, uplink);
  node->handle_message({{Role::terminal_host, 0}, to_address(node_id)}, "\xff\xff");
  EXPECT_EQ(get_metric("malformed_messages_total"), 7);
  EXPECT_TRUE(messages.empty());
  EXPECT_EQ(node->get_next_timer(), infinite_time);
}

TEST_F(FencingTest, LeasesOutliveTheLeaderThenExpireAndTheNodeSleepsAfterTheRelease) {
  open_session(leader);
  send_plan(leader, {make_lease(0, 10, 10)});
  run_for(10s);
  send_plan(leader, {});
  run_for(14900ms);
  EXPECT_EQ(get_units(0), 10);
  run_for(200ms);
  EXPECT_EQ(get_metric("leases"), 0);
  send_claim(make_release(0));
  run_for(600ms);
  EXPECT_EQ(get_metric("links"), 0);
  EXPECT_TRUE(hosts[0].grants.empty());
  EXPECT_EQ(node->get_next_timer(), infinite_time);
  send_plan(leader, {});
  EXPECT_EQ(context.plans.back().result, PlanResult::stale_session);
}

TEST_F(FencingTest, NodeWithoutLeasesOnlyReplies) {
  open_session(leader);
  send_plan(leader, {});
  run_for(1s);
  messages.clear();
  send_plan(leader, {});
  EXPECT_EQ(messages.size(), 1);
  EXPECT_EQ(node->get_next_timer(), infinite_time);
}

class RestartTest : public AccessNodeTest, public testing::WithParamInterface<int> {};

// The fixture also checks that no version falls and that no unit is announced twice.
TEST_P(RestartTest, KeepsThePromisesOfThePreviousIncarnation) {
  open_session(leader);
  send_plan(leader, {make_lease(0, units_per_beam, units_per_beam)});
  run_for(1071ms);
  const std::uint64_t old_incarnation = hosts[0].incarnation;
  const Time restart_time = true_time;
  restart_node(std::chrono::milliseconds(GetParam()));
  messages.clear();
  open_session(leader);
  EXPECT_FALSE(leader.leases_complete);
  send_plan(leader, {make_lease(1, units_per_beam, units_per_beam)});
  run_for(1s);

  EXPECT_TRUE(leader.leases_complete);
  EXPECT_NE(hosts[0].incarnation, old_incarnation);
  EXPECT_THAT(hosts[0].grants, testing::ElementsAre(testing::Key(UserId{1})));
  const ObservedMessage first_map = select_messages(wire::Message::kMapSegment).at(0);
  EXPECT_GE(first_map.message.map_segment().session(),
            get_first_free_epoch(restart_time, tunables));
  const Duration lead = get_epoch_start(first_map.message.map_segment().session()) - first_map.time;
  EXPECT_GT(lead, 15ms);
  EXPECT_LT(lead, 60ms);
}

INSTANTIATE_TEST_SUITE_P(WallClockErrorMs, RestartTest,
                         testing::Values(0, -550, 550, -3'600'000, 3'600'000));

/// The parameters are `min_rate_grant_epochs`, and whether stalls make the node advance its maps.
class GrantHorizonTest : public AccessNodeTest,
                         public testing::WithParamInterface<std::tuple<int, bool>> {
 protected:
  /// Restarts the node with a plan that gives `user` a whole beam, and waits for its maps.
  void serve_user(int user, Duration request_delay) {
    // A delay of the requests alone sets the clock ahead by half of that delay.
    gateway_clock_error = extra_reply_delay = request_delay;
    restart_node();
    open_session(leader);
    send_plan(leader, {make_lease(user, 9000, units_per_beam)});
    run_for(2s);
  }

  /// Compares the maps of one second with the horizon.
  void check_maps_after_stall(Duration stall) {
    true_time += stall;
    for (int step = 0; step < 1000; ++step) {
      const std::size_t map_count = hosts[0].maps.size();
      run_for(1ms);
      if (hosts[0].maps.size() == map_count) continue;
      const Epoch epoch = hosts[0].maps.back().epoch();
      ASSERT_LE(epoch + get_grant(0).renewal_epochs, get_first_free_epoch(true_time, tunables));
      ASSERT_EQ(get_grant(0).renewal_epochs, tunables.min_rate_grant_epochs);
      max_lead = std::max(max_lead, get_epoch_start(epoch) - true_time);
    }
  }

  Duration max_lead{};
};

// The fixture also audits the grants across the restarts.
TEST_P(GrantHorizonTest, HoldsForEveryLeadOfTheClock) {
  const auto [renewal_epochs, has_stalls] = GetParam();
  tunables.min_rate_grant_epochs = renewal_epochs;
  for (Duration request_delay = 0ms; request_delay <= 440ms; request_delay += 20ms) {
    serve_user(0, request_delay);
    SCOPED_TRACE(request_delay.count());
    for (int round = 0; round < 3; ++round) check_maps_after_stall(has_stalls ? 200ms : 0ms);
    serve_user(1, 0ms);
    EXPECT_EQ(get_grant(1).renewal_epochs, renewal_epochs);
  }
  EXPECT_GT(max_lead, 220ms);
}

TEST_P(GrantHorizonTest, HoldsAfterManyFastAsymmetricRoundTrips) {
  const auto [renewal_epochs, has_stalls] = GetParam();
  tunables.min_rate_grant_epochs = renewal_epochs;
  max_gateway_delay_s = 0.021;
  serve_user(0, 120ms);
  // These stop counting after 60 s. The clock then trusts the midpoint of the remaining gateway.
  for (std::size_t index = 1; index < network.gateways.size(); ++index) {
    dead_gateways.insert(to_id<GatewayId>(index));
  }
  for (Duration stall = 0ms; stall < 160ms; stall += 1ms) {
    send_plan(leader, {});
    check_maps_after_stall(has_stalls ? stall : 0ms);
  }
  EXPECT_GT(max_lead, 75ms);
}

INSTANTIATE_TEST_SUITE_P(, GrantHorizonTest,
                         testing::Combine(testing::Values(1, 2, 3, 5), testing::Bool()));

TEST_F(FencingTest, StartupSilenceCoversEveryEarlierGrantWhenTheClockLags) {
  const Duration grant_lifetime = access_node::get_grant_horizon(tunables);
  for (Duration lag = 0ms; lag <= 300ms; lag += 5ms) {
    run_for(from_seconds(random.draw_uniform(0, 0.1)));
    restart_node(-lag);
    run_for(grant_lifetime);
    ASSERT_EQ(get_metric("serving"), 0) << lag.count();
  }
}

// A delay of the replies alone sets the clock behind by half of that delay.
TEST_F(FencingTest, StartupSilenceCoversTheLagFromOneWayDelays) {
  for (extra_reply_delay = 0ms; extra_reply_delay <= 300ms; extra_reply_delay += 10ms) {
    run_for(from_seconds(random.draw_uniform(0, 0.1)));
    const Epoch first_free_epoch = get_first_free_epoch(true_time, tunables);
    restart_node(-1s);
    messages.clear();
    open_session(leader);
    send_plan(leader, {make_lease(0, 10, 10)});
    run_for(2s);
    EXPECT_GE(select_messages(wire::Message::kMapSegment).at(0).message.map_segment().session(),
              first_free_epoch)
        << extra_reply_delay.count();
  }
}

TEST_F(FencingTest, AnnouncesNothingUntilARoundTripBoundsTheClock) {
  for (int index = 0; index < 10; ++index) dead_gateways.insert(to_id<GatewayId>(index));
  restart_node();
  open_session(leader);
  send_plan(leader, {make_lease(0, 10, 10)});
  run_for(3s);
  EXPECT_TRUE(hosts.empty());
  dead_gateways.clear();
  run_for(800ms);
  EXPECT_EQ(get_units(0), 10);
}

TEST_F(FencingTest, RepeatsItsStartupSilenceAfterAClockStep) {
  gateways_calibrating = true;
  restart_node();
  run_for(2s);
  open_session(leader);
  send_plan(leader, {make_lease(0, 10, 10)});
  run_for(300ms);
  ASSERT_EQ(get_units(0), 10);
  gateways_calibrating = false;
  gateway_clock_error = 60s;
  for (int step = 0; step < 50 && get_metric("clock_offset_seconds") < 1; ++step) run_for(10ms);
  ASSERT_NEAR(get_metric("clock_offset_seconds"), 60, 0.1);
  messages.clear();
  run_for(800ms);
  EXPECT_TRUE(select_messages(wire::Message::kMapSegment).empty());
  run_for(200ms);
  EXPECT_EQ(get_metric("serving"), 1);
}

TEST_F(FencingTest, IsSilentWhileItsClockIsOutOfBounds) {
  open_session(leader);
  send_plan(leader, {make_lease(0, 10, 10)});
  gateway_clock_error = -500ms;
  run_for(1s);
  messages.clear();
  run_for(1s);
  EXPECT_TRUE(select_messages(wire::Message::kMapSegment).empty());
  EXPECT_EQ(get_metric("clock_synchronized"), 0);
  run_for(10s);
  EXPECT_EQ(get_metric("serving"), 1);
  EXPECT_NEAR(get_metric("clock_offset_seconds"), -0.5, 0.01);
}

}  // namespace
}  // namespace skylease

#include "deployment/event_order.hpp"

#include <gtest/gtest.h>

#include "protocol/messages.pb.h"

namespace skylease {
namespace {

/// Returns when a due timer fires under a backlog that never ends.
Time find_firing_time(TimerGate& gate, Time now, Duration iteration_duration) {
  while (!gate.should_fire_timer(now, true, Time::min()) && now < 1min) now += iteration_duration;
  return now;
}

TEST(InputClassTest, ControllerHandlesPeersThenSessionsThenUplinks) {
  const NodeAddress controller{Role::controller, 0};
  const Envelope from_node{{Role::access_node, 0}, controller, GatewayId{0}};
  wire::Message message;
  message.set_assignment(7);
  message.mutable_uplink()->set_batch("rows");
  const std::string uplink = message.SerializeAsString();
  message.mutable_session_segment()->set_term(1);
  const std::string segment = message.SerializeAsString();

  EXPECT_EQ(get_input_class(Role::controller, from_node, uplink), InputClass::uplink);
  EXPECT_EQ(get_input_class(Role::controller, from_node, segment), InputClass::regular);
  EXPECT_EQ(get_input_class(Role::controller, {{Role::controller, 1}, controller}, ""),
            InputClass::peer);
}

TEST(InputClassTest, GatewayForwardsSessionsThenDownlinksThenUplinks) {
  const NodeAddress node{Role::access_node, 0};
  const NodeAddress controller{Role::controller, 0};
  const auto classify_message = [](const Envelope& envelope, const wire::Message& message) {
    return get_input_class(Role::gateway, envelope, message.SerializeAsString());
  };
  wire::Message message;
  message.set_assignment(7);
  message.mutable_uplink()->set_batch("rows");
  EXPECT_EQ(classify_message({node, controller, GatewayId{0}}, message), InputClass::uplink);
  message.mutable_downlink()->set_term(1);
  EXPECT_EQ(classify_message({controller, node, GatewayId{0}}, message), InputClass::downlink);
  message.mutable_session_segment()->set_term(1);
  EXPECT_EQ(classify_message({controller, node, GatewayId{0}}, message), InputClass::regular);
}

TEST(InputClassTest, ExpiredUplinksGoFirstOnlyAtAGateway) {
  const std::array<Time, input_class_count> arrivals{3s, 1900ms, infinite_time, 1500ms};
  EXPECT_EQ(select_input_class(Role::gateway, {3s, 1900ms, 3s, 1800ms}, 2s), InputClass::regular);
  EXPECT_EQ(select_input_class(Role::gateway, arrivals, 2s), InputClass::uplink);
  EXPECT_EQ(select_input_class(Role::controller, arrivals, 2600ms), InputClass::regular);
  EXPECT_EQ(select_input_class(Role::controller, arrivals, 3s), InputClass::peer);
}

TEST(TimerGate, FiresOnlyADueTimer) {
  TimerGate gate(0s);
  EXPECT_FALSE(gate.should_fire_timer(1s, false, infinite_time));
  EXPECT_TRUE(gate.should_fire_timer(2s, true, infinite_time));
}

TEST(TimerGate, WaitsForEarlierMessagesButNotForLaterOnes) {
  TimerGate gate(0s);
  EXPECT_FALSE(gate.should_fire_timer(2ms, true, 1ms));
  EXPECT_TRUE(gate.should_fire_timer(4ms, true, 3ms));
}

TEST(TimerGate, FloodDefersATimerByABoundedTime) {
  TimerGate gate(0s);
  EXPECT_EQ(find_firing_time(gate, 1ms, 1ms), 1ms + TimerGate::max_deferral);
}

TEST(TimerGate, AllowsMoreTimeOnceAfterAStall) {
  TimerGate gate(0s);
  const Time first = find_firing_time(gate, 5s, 1ms);
  EXPECT_EQ(first, 5s + TimerGate::max_catch_up);
  EXPECT_EQ(find_firing_time(gate, first, 1ms), first + TimerGate::max_deferral);
}

TEST(TimerGate, SlowMessageHandlersDoNotStarveATimer) {
  TimerGate gate(0s);
  EXPECT_EQ(find_firing_time(gate, 40ms, 40ms), 80ms);
}

}  // namespace
}  // namespace skylease

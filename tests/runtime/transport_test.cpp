#include "runtime/network/transport.hpp"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <poll.h>

#include <latch>

#include "core/errors.hpp"
#include "deployment/event_order.hpp"
#include "deployment/time_window.hpp"
#include "runtime/directories/cluster_directory.hpp"
#include "runtime/launcher.pb.h"
#include "runtime/network/bundle_forwarder.hpp"
#include "runtime/test_cluster.hpp"
#include "support/temporary_directory.hpp"
#include "support/test_network.hpp"

namespace skylease::runtime {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class TransportTest : public testing::Test {
 protected:
  TransportTest() {
    for (const NodeAddress node : test_nodes) {
      sockets[node] = bind_udp_socket({INADDR_LOOPBACK, 0});
      endpoints[node] = get_local_endpoint(sockets[node]);
    }
  }

  Transport make_transport(NodeAddress node, ControlChannel* launcher = nullptr) {
    return {network,
            UdpSocket(FileDescriptor(::dup(sockets[node].get()))),
            {make_authentication(node), make_cluster_config("", {}, endpoints),
             directory.get_path() / get_file_stem(node), launcher}};
  }

  static void receive_datagrams(Transport& transport, Time now) {
    pollfd input{transport.get_descriptor(), POLLIN};
    ASSERT_EQ(::poll(&input, 1, 60'000), 1);
    transport.drain_socket(now);
  }

  static void transmit_message(Transport& sender, Transport& receiver, const Envelope& envelope,
                               std::string_view payload, Time now) {
    sender.send_message(envelope, payload, now);
    sender.flush_output(now);
    receive_datagrams(receiver, now);
  }

  static std::vector<std::string> take_payloads(Transport& transport, Time now) {
    std::vector<std::string> payloads;
    while (auto message = transport.take_message(now)) payloads.push_back(message->payload);
    return payloads;
  }

  const Network network = make_test_network();
  TemporaryDirectory directory;
  std::map<NodeAddress, FileDescriptor> sockets;
  EndpointMap endpoints;
  wire::NodeConditions conditions;
};

TEST_F(TransportTest, PartialBatchDoesNotOvertakeThoseOfTheSenderThread) {
  UdpSocket sender(std::move(sockets[controller]));
  UdpSocket receiver(std::move(sockets[gateway]));
  std::vector<std::string> sent;
  {
    std::latch queued(1);
    TaskThread thread;
    thread.submit_task(0, [&] { queued.wait(); });
    sender.set_sender_thread(thread);
    while (sent.size() < 2 * UdpSocket::batch_size + 1)
      sender.queue_datagram({endpoints[gateway], sent.emplace_back(std::to_string(sent.size()))});
    sender.flush_datagrams();
    EXPECT_THAT(receiver.receive_batch(), IsEmpty());
    queued.count_down();
  }
  std::vector<std::string> received;
  for (pollfd input{receiver.get_descriptor(), POLLIN}; received.size() < sent.size();) {
    ASSERT_EQ(::poll(&input, 1, 60'000), 1);
    for (const std::string_view bytes : receiver.receive_batch()) received.emplace_back(bytes);
  }
  EXPECT_THAT(received, testing::UnorderedElementsAreArray(sent));
}

TEST_F(TransportTest, OnlyMessagesBetweenReplicasBypassTheForwarder) {
  const NodeAddress peer{Role::controller, 1};
  const std::array nodes{controller, peer, gateway};
  for (const NodeAddress remote_node : {peer, gateway}) {
    sockets[remote_node] = bind_udp_socket({INADDR_LOOPBACK + 1, 0});
    endpoints[remote_node] = get_local_endpoint(sockets[remote_node]);
  }
  const FileDescriptor forwarder = bind_udp_socket({INADDR_LOOPBACK, 0});
  wire::ClusterConfig config = make_cluster_config("", {}, endpoints);
  config.set_forwarder_port(get_local_endpoint(forwarder).port);
  Transport sender(network, UdpSocket(std::move(sockets[controller])),
                   {{controller, derive_credential({1}, controller, nodes)}, config});
  sender.send_message({controller, gateway}, "probe", 0s);
  sender.send_message({controller, peer}, "heartbeat", 0s);
  sender.flush_output(0s);
  const auto has_input = [](const FileDescriptor& socket, int timeout_ms) {
    pollfd input{socket.get(), POLLIN};
    return ::poll(&input, 1, timeout_ms) == 1;
  };
  EXPECT_TRUE(has_input(sockets[peer], 10'000));
  EXPECT_TRUE(has_input(forwarder, 10'000));
  EXPECT_FALSE(has_input(sockets[gateway], 0));
}

TEST_F(TransportTest, ReplicaIsSilentWhileItsForwarderIsStopped) {
  const NodeAddress peer{Role::controller, 1};
  sockets[peer] = bind_udp_socket({INADDR_LOOPBACK + 1, 0});
  endpoints[peer] = get_local_endpoint(sockets[peer]);
  FileDescriptor forwarder_input = bind_udp_socket({INADDR_LOOPBACK, 0});
  wire::ClusterConfig config = make_cluster_config("", {}, endpoints);
  config.set_forwarder_port(get_local_endpoint(forwarder_input).port);
  const std::array nodes{controller, peer};
  Transport sender(network, UdpSocket(std::move(sockets[controller])),
                   {{controller, derive_credential({1}, controller, nodes)}, config});
  UdpSocket receiver(std::move(sockets[peer]));
  Time now{};
  const auto try_send_heartbeat = [&](Duration delay) {
    const std::uint64_t drop_count = sender.get_counters().unroutable;
    sender.send_message({controller, peer}, "heartbeat", now += delay);
    sender.flush_output(now);
    return sender.get_counters().unroutable == drop_count;
  };
  EXPECT_TRUE(try_send_heartbeat(0s));
  EXPECT_TRUE(try_send_heartbeat(10s)) << "a pause of the replica is no evidence";
  for (int count = 0; count < 5; ++count) try_send_heartbeat(100ms);
  EXPECT_FALSE(try_send_heartbeat(100ms));
  EXPECT_LE(receiver.receive_batch().size(), 5);

  const BundleForwarder forwarder(std::move(forwarder_input), bind_udp_socket({INADDR_LOOPBACK, 0}),
                                  [](Endpoint destination) { return BundleRoute{destination}; });
  for (const Time end = now + 1000s; !try_send_heartbeat(100ms);) {
    ASSERT_LT(now, end);
    std::this_thread::sleep_for(1ms);
  }
}

TEST_F(TransportTest, UplinkWaitsForLaterSessionMessages) {
  Transport sender = make_transport(satellite);
  Transport relay = make_transport(gateway);
  Transport receiver = make_transport(controller);
  const Envelope envelope{satellite, controller, GatewayId{0}};
  const std::string uplink_payload(1, uplink_message_tag);
  Time now{};
  for (const std::string& payload : {uplink_payload, std::string("segment")}) {
    transmit_message(sender, relay, envelope, payload, now += 100ms);
    relay.send_message(envelope, take_payloads(relay, now += 100ms).at(0), now);
    relay.flush_output(now += 100ms);
    receive_datagrams(receiver, now);
  }
  EXPECT_THAT(take_payloads(receiver, now + 100ms), ElementsAre("segment", uplink_payload));
}

TEST_F(TransportTest, RelayedMessageHasTheConfiguredDelayAndOutlivesItsSender) {
  wire::RelayCondition& relay_condition = *conditions.add_relay();
  *relay_condition.mutable_window() = make_time_window(0s, 1s);
  relay_condition.set_min_delay_us(50'000);
  relay_condition.set_max_delay_us(50'000);
  Transport relay = make_transport(gateway);
  Transport receiver = make_transport(satellite);
  {
    Transport sender = make_transport(controller);
    sender.set_conditions(conditions);
    transmit_message(sender, relay, plan, "plan", 0s);
  }
  EXPECT_THAT(take_payloads(relay, 50ms - 1us), IsEmpty());
  EXPECT_THAT(take_payloads(relay, 50ms), ElementsAre("plan"));
  transmit_message(relay, receiver, plan, "plan", 50ms);
  EXPECT_EQ(receiver.take_message(50ms).value().envelope.source, controller);
}

TEST_F(TransportTest, ControllerTakesDueMessagesOfAccessNodesLast) {
  Transport relay = make_transport(gateway);
  Transport receiver = make_transport(controller);
  const auto relay_message = [&](const Envelope& envelope, std::string_view payload, Time now) {
    relay.send_message(envelope, payload, now);
    relay.flush_output(now + 100ms);
    receive_datagrams(receiver, now);
  };
  relay_message({satellite, controller, plan.gateway}, "leases", 0s);
  relay_message({gateway, controller}, "due reply", 1s);
  relay_message({gateway, controller}, "later reply", 3s);
  EXPECT_LT(receiver.get_next_arrival(), 1s);
  EXPECT_THAT(take_payloads(receiver, 2s), ElementsAre("due reply", "leases"));
  EXPECT_THAT(take_payloads(receiver, 4s), ElementsAre("later reply"));
}

TEST_F(TransportTest, UplinkLeavesTheHostWhenItIsDue) {
  Transport sender = make_transport(host);
  Transport receiver = make_transport(satellite);
  sender.send_message(uplink, "request", 0s);
  sender.flush_output(0s);
  const Time departure = sender.get_next_departure();
  EXPECT_GE(departure, min_hop_delay);
  sender.flush_output(departure);
  receive_datagrams(receiver, departure);
  EXPECT_THAT(take_payloads(receiver, departure), ElementsAre("request"));
}

class DeferralTest : public TransportTest {
 protected:
  static constexpr Envelope deferrable_uplink{host, satellite, std::nullopt, true};

  void SetUp() override {
    if (receiver.get_deferred_descriptor() < 0) GTEST_SKIP() << "the kernel cannot steer packets";
  }

  static bool is_readable(int descriptor, int timeout_ms) {
    pollfd input{descriptor, POLLIN};
    return ::poll(&input, 1, timeout_ms) == 1;
  }

  const RunClock clock = RunClock::from_current_time(0s);
  Transport receiver = make_transport(satellite);
};

TEST_F(DeferralTest, DeferrableDatagramWakesNobodyAndKeepsItsOrder) {
  Transport sender = make_transport(host);
  sender.send_message(deferrable_uplink, "second", 2s);
  sender.flush_output(2s);
  ASSERT_TRUE(is_readable(receiver.get_deferred_descriptor(), 60'000));
  EXPECT_FALSE(is_readable(receiver.get_descriptor(), 0));
  EXPECT_TRUE(receiver.drain_deferred_socket(clock));
  EXPECT_EQ(receiver.get_next_urgent_arrival(), infinite_time);

  sender.send_message(uplink, "first", 1s);
  sender.send_message(uplink, "third", 3s);
  sender.flush_output(4s);
  while (receiver.get_counters().received < 3) receive_datagrams(receiver, 4s);
  EXPECT_THAT(take_payloads(receiver, 1h), ElementsAre("first", "second", "third"));
  EXPECT_TRUE(receiver.can_defer(4s));
}

TEST_F(DeferralTest, DueTimeIsNotBeforeTheKernelReceivedTheDatagram) {
  Transport sender = make_transport(host);
  const Time send_time = clock.get_time();
  sender.send_message(deferrable_uplink, "from a slow clock", -1s);
  sender.flush_output(-1s);
  ASSERT_TRUE(is_readable(receiver.get_deferred_descriptor(), 60'000));
  receiver.drain_deferred_socket(clock);
  const Time now = clock.get_time();
  // Both clocks are rounded to microseconds.
  EXPECT_THAT(receiver.take_message(now).value().due_time,
              testing::AllOf(testing::Ge(send_time - 2us), testing::Le(now)));
}

TEST_F(DeferralTest, UrgentDatagramIsNotBundledBehindADeferrableOne) {
  UdpSocket sender(std::move(sockets[host]));
  sender.enable_local_bundles();
  TransportCounters counters;
  Authenticator authenticator(make_authentication(host), counters);
  for (const Envelope& envelope : {deferrable_uplink, deferrable_uplink, uplink}) {
    sender.queue_datagram(
        {endpoints[satellite], authenticator.seal_datagram(satellite, envelope, 0s, "").value()});
  }
  sender.flush_datagrams();
  receive_datagrams(receiver, 0s);
  EXPECT_EQ(receiver.get_counters().received, 1);
  EXPECT_EQ(receiver.get_next_urgent_arrival(), 0s);
  ASSERT_TRUE(is_readable(receiver.get_deferred_descriptor(), 60'000));
  receiver.drain_deferred_socket(clock);
  EXPECT_EQ(receiver.get_counters().received, 3);
  EXPECT_EQ(receiver.get_counters().replayed, 0);
}

TEST_F(DeferralTest, SecondSocketDoesNotOpenThePortToOtherClusters) {
  EXPECT_THROW(bind_udp_socket(endpoints[satellite]), InputError);
}

TEST_F(TransportTest, PassesHeldDatagramsToTheLauncher) {
  auto [launcher_end, node_end] = ControlChannel::create_socket_pair();
  ControlChannel launcher(std::move(launcher_end));
  ControlChannel channel(std::move(node_end));
  wire::HoldCondition& hold = *conditions.add_holds();
  *hold.mutable_window() = make_time_window(0s, 1s);
  hold.set_delivery_us(30'000'000);
  Transport sender = make_transport(controller, &channel);
  sender.set_conditions(conditions);
  sender.send_message({controller, gateway}, "held", 0s);

  wire::NodeEvent event;
  ASSERT_TRUE(launcher.receive_message(event));
  EXPECT_EQ(event.held_datagram().arrival_us(), hold.delivery_us());
  EXPECT_EQ(event.held_datagram().port(), endpoints[gateway].port);
}

TEST_F(TransportTest, ReplaysCapturedMessagesAfterARestart) {
  *conditions.add_capture_windows() = make_time_window(0s, 10s);
  Transport sender = make_transport(gateway);
  {
    Transport receiver = make_transport(satellite);
    receiver.set_conditions(conditions);
    for (const int second : {1, 2, 3}) {
      transmit_message(sender, receiver, plan, std::to_string(second), second * 1s);
      ASSERT_TRUE(receiver.take_message(second * 1s));
    }
    receiver.flush_output(3s);
  }
  Transport restarted = make_transport(satellite);
  restarted.replay_messages(make_time_window(2s, 4s), 20s);
  EXPECT_THAT(take_payloads(restarted, 20s), ElementsAre("2", "3"));
}

TEST_F(TransportTest, OneSourceCannotFillTheQueue) {
  Transport sender = make_transport(gateway);
  Transport receiver = make_transport(satellite);
  for (std::size_t index = 0; index < Transport::max_queued_messages_per_source + 5; ++index) {
    transmit_message(sender, receiver, plan, "", 0s);
  }
  // A gateway keeps a datagram with a short delay until its arrival time.
  sender.send_message({gateway, satellite}, "time", 0s);
  sender.flush_output(1s);
  receive_datagrams(receiver, 1s);
  EXPECT_EQ(receiver.get_counters().queue_drops, 5);
  EXPECT_EQ(take_payloads(receiver, 1s).back(), "time");
}

TEST(ControlChannel, NeverBlocksAndKeepsOrder) {
  auto [first_end, second_end] = ControlChannel::create_socket_pair();
  auto sender = std::make_unique<ControlChannel>(std::move(first_end));
  ControlChannel receiver(std::move(second_end));
  constexpr std::uint32_t message_count = 20'000;
  wire::NodeQuery message;
  for (std::uint32_t index = 0; index < message_count; ++index) {
    message.set_population_index(index);
    sender->send_message(message);
  }
  EXPECT_GT(sender->get_unsent_count(), 0);
  receiver.send_message(message);
  for (std::uint32_t index = 0; index < message_count; ++index) {
    if (sender) sender->flush_messages();
    // Closing with unread input must not lose the messages that were already sent.
    if (sender && sender->get_unsent_count() == 0) sender.reset();
    ASSERT_TRUE(receiver.receive_message(message));
    ASSERT_EQ(message.population_index(), index);
  }
  EXPECT_FALSE(receiver.receive_message(message));
  EXPECT_TRUE(receiver.is_closed());
}

}  // namespace
}  // namespace skylease::runtime

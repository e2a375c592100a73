#include "gateway/gateway.hpp"

#include <gtest/gtest.h>

#include <map>

#include "protocol/epoch_clock.hpp"
#include "support/fake_context.hpp"
#include "support/test_network.hpp"

namespace skylease {
namespace {

/// Uses its clock as a controller does: it asks its peers in turn.
class ClockNode final : public Node {
 public:
  ClockNode(NodeContext& context, NodeAddress self, std::vector<NodeAddress> peers,
            bool first_start)
      : context_(context),
        clock_(context, self, first_start),
        peers_(std::move(peers)),
        next_timer_(context.get_time()) {
    std::erase(peers_, self);
  }

  void handle_message(const Envelope& envelope, std::string_view payload) override {
    wire::Message message;
    ASSERT_TRUE(message.ParseFromString(std::string(payload)));
    clock_.handle_message(envelope, message);
  }
  void handle_timer() override {
    clock_.request_time(peers_[request_count_++ % peers_.size()]);
    next_timer_ = context_.get_time() + (clock_.is_synchronized() ? 1000ms : 50ms);
  }
  Time get_next_timer() const override { return next_timer_; }
  Metrics get_metrics() const override { return clock_.get_metrics(); }

 private:
  NodeContext& context_;
  EpochClock clock_;
  std::vector<NodeAddress> peers_;
  Time next_timer_;
  std::size_t request_count_ = 0;
};

/// Gateways and the clocks of controllers, 20 to 80 ms apart in virtual time.
class Cluster {
 public:
  struct Process {
    FakeContext context;
    Duration wall_clock_error{};
    std::unique_ptr<Node> node;
  };

  Cluster(int gateway_count, std::uint64_t seed)
      : network_(make_test_network(
            {.gateway_count = gateway_count, .zone_count = std::min(gateway_count, 5)})),
        random_(seed) {
    for (const Role role : {Role::controller, Role::gateway}) {
      for (NodeAddress address{role}; address.index < network_.get_node_count(role);
           ++address.index) {
        addresses_.push_back(address);
      }
    }
    for (const NodeAddress address : addresses_) start_process(address, 0us);
  }

  Process& start_process(NodeAddress address, Duration wall_clock_error, bool first_start = true) {
    Process& process = processes_[address];
    process.wall_clock_error = wall_clock_error;
    process.context.now = now_ + wall_clock_error;
    process.context.random = Random(random_.draw_bits());
    process.node =
        address.role == Role::gateway
            ? make_gateway(network_, {.address = address, .first_start = first_start},
                           process.context)
            : std::make_unique<ClockNode>(process.context, address, addresses_, first_start);
    return process;
  }

  void restart_processes() {
    for (const NodeAddress address : addresses_) start_process(address, 0us, /*first_start=*/false);
  }

  void run_for(Duration duration, double min_delay_s = 0.02, double max_delay_s = 0.08) {
    for (const Time end = now_ + duration; now_ < end; now_ += 1ms) {
      for (auto& [address, process] : processes_) {
        process.context.now = now_ + process.wall_clock_error;
        if (process.node->get_next_timer() <= process.context.now) process.node->handle_timer();
        for (const SentMessage& message : std::exchange(process.context.messages, {})) {
          in_flight_.emplace(now_ + from_seconds(random_.draw_uniform(min_delay_s, max_delay_s)),
                             message);
        }
      }
      while (!in_flight_.empty() && in_flight_.begin()->first <= now_) {
        const auto [envelope, payload] = in_flight_.extract(in_flight_.begin()).mapped();
        if (envelope.destination.role == Role::access_node) continue;  // None is running.
        processes_.at(envelope.destination).node->handle_message(envelope, payload);
      }
    }
  }

  bool is_synchronized() const {
    return std::ranges::all_of(processes_, [](const auto& entry) {
      return entry.second.node->get_metrics().at("clock_synchronized") > 0;
    });
  }

  /// `tolerance_s` applies to the processes with a correct wall clock.
  void expect_synchronized(double tolerance_s = 0) const {
    for (const auto& [address, process] : processes_) {
      const Metrics metrics = process.node->get_metrics();
      EXPECT_EQ(metrics.at("clock_synchronized"), 1);
      EXPECT_NEAR(metrics.at("clock_offset_seconds"), -to_seconds(process.wall_clock_error),
                  process.wall_clock_error == 0us ? tolerance_s : 0.02);
    }
  }

 private:
  Network network_;
  Random random_;
  Time now_{};
  std::vector<NodeAddress> addresses_;
  std::map<NodeAddress, Process> processes_;
  std::multimap<Time, SentMessage> in_flight_;
};

constexpr NodeAddress first_gateway{Role::gateway, 0};

class GatewayClockTest : public testing::TestWithParam<int> {};

TEST_P(GatewayClockTest, ClusterSynchronizesWithinASecondDespiteOneWrongWallClock) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    Cluster cluster(GetParam(), seed);
    cluster.start_process(first_gateway, seed % 2 == 0 ? 0ms : 550ms);
    cluster.run_for(1s);
    cluster.expect_synchronized();
  }
}

TEST_P(GatewayClockTest, GatewayRestartedWithASteppedClockAdoptsClusterTime) {
  Cluster cluster(GetParam(), 1);
  for (const Duration step : std::vector<Duration>{-550ms, 1h, -1h}) {
    cluster.run_for(20s);
    cluster.expect_synchronized();
    cluster.start_process(first_gateway, step, /*first_start=*/false);
    cluster.run_for(600ms);
    cluster.expect_synchronized();
  }
}

TEST_P(GatewayClockTest, StartConvergesAfterSlowRoundTrips) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    Cluster cluster(GetParam(), seed);
    const bool first_start = seed % 2 == 0;
    if (!first_start) cluster.restart_processes();
    const bool has_wrong_clock = seed % 3 == 1;
    if (has_wrong_clock)
      cluster.start_process(first_gateway, from_seconds(random.draw_uniform(-1, 1)), first_start);
    const double min_delay_s = random.draw_uniform(0.05, 0.25);
    // The longer period outlasts the calibration of restarted clocks.
    cluster.run_for(seed % 5 == 0 ? 22s : 2s, min_delay_s,
                    min_delay_s + random.draw_uniform(0, 0.3));
    cluster.run_for(6s);
    EXPECT_TRUE(cluster.is_synchronized());
    if (has_wrong_clock) continue;
    cluster.run_for(30s);  // Restarted clocks can step until their calibration ends.
    cluster.expect_synchronized(first_start ? 0 : 0.02);
  }
}

INSTANTIATE_TEST_SUITE_P(GatewayCount, GatewayClockTest, testing::Values(1, 2, 3, 12));

TEST(GatewayTest, ForwardsOnlyBetweenAccessNodesAndControllers) {
  Cluster cluster(2, 1);
  Cluster::Process& gateway = cluster.start_process(first_gateway, 0us);
  const NodeAddress satellite{Role::access_node, 3};
  const NodeAddress controller{Role::controller, 1};
  gateway.node->handle_message({satellite, controller, GatewayId{0}}, "up");
  gateway.node->handle_message({controller, satellite, GatewayId{0}}, "down");
  gateway.node->handle_message({controller, satellite, GatewayId{1}}, "for another gateway");
  gateway.node->handle_message({{Role::terminal_host, 0}, controller, GatewayId{0}}, "wrong role");
  gateway.node->handle_message({satellite, first_gateway}, "\xff");

  const std::vector<SentMessage>& sent = gateway.context.messages;
  ASSERT_EQ(sent.size(), 2);
  EXPECT_EQ(sent[0].payload, "up");
  EXPECT_EQ(sent[0].envelope.source, satellite);
  EXPECT_EQ(sent[1].payload, "down");
  EXPECT_EQ(sent[1].envelope.destination, satellite);
  EXPECT_EQ(gateway.node->get_metrics().at("malformed_messages_total"), 3);
}

TEST(GatewayTest, DropsAMessageThatExpiredInItsInputQueue) {
  const Network network = make_test_network();
  FakeContext context;
  const auto gateway = make_gateway(network, {to_address(GatewayId{0})}, context);
  const Envelope envelope{{Role::access_node, 0}, {Role::controller, 0}, GatewayId{0}};
  context.input_delay = 500ms;
  gateway->handle_message(envelope, "expired");
  context.input_delay = 300ms;
  gateway->handle_message(envelope, "late");
  ASSERT_EQ(context.messages.size(), 1);
  EXPECT_EQ(context.messages[0].payload, "late");
  EXPECT_EQ(gateway->get_metrics().at("expired_messages_total"), 1);
}

TEST(GatewayTest, DropsUplinksFirstAndAnnouncesARecurringDelay) {
  const Network network = make_test_network();
  FakeContext context;
  const auto gateway = make_gateway(network, {to_address(GatewayId{0})}, context);
  const NodeAddress node{Role::access_node, 0};
  wire::Message uplink;
  uplink.mutable_uplink()->set_batch("rows");
  wire::Message probe;
  probe.mutable_time_request()->set_nonce(1);
  context.input_delay = 350ms;
  std::vector<std::uint32_t> extensions_ms;
  for (int count = 0; count < 3; ++count) {
    context.now += 1s;
    context.messages.clear();
    gateway->handle_message({node, {Role::controller, 0}, GatewayId{0}},
                            uplink.SerializeAsString());
    gateway->handle_message({node, to_address(GatewayId{0})}, probe.SerializeAsString());
    wire::Message reply;
    ASSERT_TRUE(reply.ParseFromString(context.messages.at(0).payload));
    extensions_ms.push_back(reply.time_response().timeout_extension_ms());
  }
  EXPECT_EQ(gateway->get_metrics().at("forwarded_messages_total"), 0);
  EXPECT_EQ(extensions_ms, (std::vector<std::uint32_t>{0, 0, 600}));
}

}  // namespace
}  // namespace skylease

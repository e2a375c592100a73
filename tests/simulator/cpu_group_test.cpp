#include <gmock/gmock.h>

#include "core/errors.hpp"
#include "core/work.hpp"
#include "simulator/virtual_cluster.hpp"
#include "support/test_network.hpp"

namespace skylease::simulator {
namespace {

using testing::ElementsAre;

// The radio between a terminal host and this node has a constant delay of 5 ms.
constexpr NodeAddress sink_address{Role::access_node, 0};
constexpr Duration radio_delay = 5ms;

constexpr NodeAddress make_host_address(std::uint32_t index) {
  return {Role::terminal_host, index};
}

MATCHER_P(IsAbout, time, "") { return arg > time - 1ms && arg < time + 3ms; }

using Script = std::function<void(NodeContext&, NodeAddress)>;

/// Calls `script` once at time 0, and records when its datagrams were sent.
class OneShotNode final : public Node {
 public:
  OneShotNode(NodeAddress address, Script script, std::vector<Time>& send_times,
              NodeContext& context)
      : address_(address), script_(std::move(script)), send_times_(send_times), context_(context) {}

  void handle_message(const Envelope& /*envelope*/, std::string_view /*payload*/) override {
    send_times_.push_back(context_.get_time() - radio_delay);
  }
  void handle_timer() override { std::exchange(script_, nullptr)(context_, address_); }
  Time get_next_timer() const override { return script_ ? Time::zero() : infinite_time; }

 private:
  NodeAddress address_;
  Script script_;
  std::vector<Time>& send_times_;
  NodeContext& context_;
};

/// Returns a script that computes for `work`, and then sends a datagram.
Script make_compute_script(Duration work) {
  return [work](NodeContext& context, NodeAddress address) {
    charge_time(work);
    context.send_message({address, sink_address}, "done");
  };
}

class CpuGroupTest : public testing::Test {
 protected:
  /// Terminal host N runs `scripts[N]`.
  void start_cluster(std::string_view group, const std::vector<Script>& scripts,
                     const Script& sink_script = nullptr) {
    const auto make_node = [=, this](const NodeOptions& options, NodeContext& context) {
      const NodeAddress address = options.address;
      return std::make_unique<OneShotNode>(
          address, address == sink_address ? sink_script : scripts[address.index], send_times,
          context);
    };
    cluster = std::make_unique<VirtualCluster>(
        Environment{
            .network = network, .make_node = make_node, .cpu_groups = {parse_cpu_group(group)}},
        0s, 1);
    cluster->add_process(sink_address, {});
    for (std::uint32_t index = 0; index < scripts.size(); ++index)
      cluster->add_process(make_host_address(index), {});
  }

  const std::vector<Script> three_jobs = {make_compute_script(10ms), make_compute_script(40ms),
                                          make_compute_script(100ms)};
  const Network network = make_test_network();
  std::vector<Time> send_times;
  std::unique_ptr<VirtualCluster> cluster;
};

TEST_F(CpuGroupTest, RunnableThreadsGetEqualSharesOfOneCpu) {
  start_cluster("terminal-host=1", three_jobs);
  cluster->run_until(1s);
  EXPECT_THAT(send_times, ElementsAre(IsAbout(30ms), IsAbout(90ms), IsAbout(150ms)));
}

TEST_F(CpuGroupTest, NoThreadIsFasterThanOneCpu) {
  start_cluster("terminal-host=2x0.5", three_jobs);
  cluster->run_until(1s);
  EXPECT_THAT(send_times, ElementsAre(IsAbout(30ms), IsAbout(90ms), IsAbout(210ms)));
}

TEST_F(CpuGroupTest, OtherRolesKeepTheirOwnCores) {
  start_cluster("controller,gateway=1x0.01", three_jobs);
  cluster->run_until(1s);
  EXPECT_THAT(send_times, ElementsAre(IsAbout(10ms), IsAbout(40ms), IsAbout(100ms)));
}

TEST_F(CpuGroupTest, KilledProcessFreesItsShare) {
  start_cluster("terminal-host=1", three_jobs);
  cluster->run_until(50ms);
  cluster->execute_command({FaultCommand::Operation::kill, make_host_address(2)});
  cluster->run_until(1s);
  EXPECT_THAT(send_times, ElementsAre(IsAbout(30ms), IsAbout(70ms)));
}

TEST_F(CpuGroupTest, RemainingWorkRunsAtFullSpeedAfterTheEnd) {
  start_cluster("terminal-host=1@0-0.05", three_jobs);
  cluster->run_until(1s);
  EXPECT_THAT(send_times, ElementsAre(IsAbout(30ms), IsAbout(70ms), IsAbout(130ms)));
}

TEST_F(CpuGroupTest, TasksCompeteWithTheEventLoopAndAFlushDoesNotWaitForTheCall) {
  start_cluster("terminal-host=1", {[](NodeContext& context, NodeAddress address) {
                  for (int index = 0; index < 2; ++index)
                    context.start_task(TaskLane::forecast, [] { charge_time(20ms); });
                  make_compute_script(10ms)(context, address);
                  context.flush_messages();
                  make_compute_script(90ms)(context, address);
                }});
  cluster->run_until(1s);
  EXPECT_THAT(send_times, ElementsAre(IsAbout(20ms), IsAbout(140ms)));
}

TEST_F(CpuGroupTest, SocketBufferOverflowsDuringALongCall) {
  constexpr std::size_t excess_count = 100;
  const Script flood = [](NodeContext& context, NodeAddress address) {
    for (std::size_t index = 0; index < VirtualInbox::socket_capacity + excess_count; ++index)
      context.send_message({address, sink_address}, "flood");
  };
  start_cluster("access-node=1", {flood}, [](NodeContext&, NodeAddress) { charge_time(500ms); });
  cluster->run_until(1s);
  EXPECT_EQ(send_times.size(), VirtualInbox::socket_capacity);
  EXPECT_EQ(cluster->find_process(sink_address)->get_input_drop_count(), excess_count);
}

TEST(CpuGroupSpecTest, RefusesBadTextAndARoleInTwoGroups) {
  for (const char* text : {"", "all", "all=0", "all=1.5", "all=1x0", "all=1xnan", "all=1x",
                           "all=1@3", "all=1@3-2", "router=1", "gateway,=1"})
    EXPECT_THROW(parse_cpu_group(text), InputError) << text;
  std::vector groups = {parse_cpu_group("all=2@0-5"), parse_cpu_group("gateway=1@5-9")};
  EXPECT_NO_THROW(check_cpu_groups(groups));
  groups.push_back(parse_cpu_group("registry=1"));
  EXPECT_THROW(check_cpu_groups(groups), InputError);
}

}  // namespace
}  // namespace skylease::simulator

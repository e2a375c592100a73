#include <gmock/gmock.h>

#include "core/work.hpp"
#include "simulator/virtual_cluster.hpp"
#include "support/test_network.hpp"

namespace skylease::simulator {
namespace {

using Operation = FaultCommand::Operation;

// The radio between these nodes has a constant delay of 5 ms.
constexpr NodeAddress worker{Role::terminal_host, 0};
constexpr NodeAddress receiver{Role::access_node, 0};

/// Charges `duration` of a whole core, and less than a microsecond more.
void charge_duration(Duration duration) {
  const auto end = get_charged_time() + duration;
  while (get_charged_time() < end) charge_work(Work::planned_user);
}

MATCHER_P(IsJustAfter, time, "") { return arg >= time && arg < time + 1ms; }

wire::NodeConditions make_cpu_limit(double share, Time end) {
  wire::NodeConditions conditions;
  wire::CpuLimit& limit = *conditions.add_cpu_limits();
  limit.set_share(share);
  limit.set_end_us(end.count());
  return conditions;
}

/// Calls `script` once in its first timer, and records when datagrams arrive.
class ScriptedNode final : public Node {
 public:
  ScriptedNode(std::function<void(NodeContext&)> script, std::vector<Time>& arrivals,
               NodeContext& context)
      : script_(std::move(script)), arrivals_(arrivals), context_(context) {}

  void handle_message(const Envelope& /*envelope*/, std::string_view /*payload*/) override {
    arrivals_.push_back(context_.get_time());
  }
  void handle_timer() override { std::exchange(script_, nullptr)(context_); }
  Time get_next_timer() const override { return script_ ? Time::zero() : infinite_time; }

 private:
  std::function<void(NodeContext&)> script_;
  std::vector<Time>& arrivals_;
  NodeContext& context_;
};

class LongCallTest : public testing::Test {
 protected:
  LongCallTest() {
    cluster.add_process(worker, {});
    cluster.add_process(receiver, {});
  }

  static void send_and_compute(NodeContext& context) {
    context.send_message({worker, receiver}, "flushed");
    context.flush_messages();
    context.send_message({worker, receiver}, "buffered");
    charge_duration(100ms);
  }

  std::vector<Time> arrivals;
  const Network network = make_test_network();
  VirtualCluster cluster{{.network = network,
                          .make_node =
                              [this](const NodeOptions& options, NodeContext& context) {
                                return std::make_unique<ScriptedNode>(
                                    options.address == worker ? &send_and_compute : nullptr,
                                    arrivals, context);
                              },
                          .charges_work = true},
                         0s,
                         1};
};

TEST_F(LongCallTest, DatagramLeavesAtAFlushOrAtTheEndOfTheCall) {
  cluster.run_until(1s);
  EXPECT_THAT(arrivals, testing::ElementsAre(IsJustAfter(5ms), IsJustAfter(105ms)));
}

TEST_F(LongCallTest, KillDuringTheCallLosesItsBufferedDatagrams) {
  cluster.run_until(50ms);
  cluster.execute_command({Operation::kill, worker});
  cluster.run_until(1s);
  EXPECT_THAT(arrivals, testing::ElementsAre(IsJustAfter(5ms)));
}

TEST_F(LongCallTest, PauseDuringTheCallHoldsItsBufferedDatagrams) {
  cluster.run_until(50ms);
  cluster.execute_command({Operation::pause, worker});
  cluster.run_until(500ms);
  cluster.execute_command({Operation::resume, worker});
  cluster.run_until(1s);
  EXPECT_THAT(arrivals, testing::ElementsAre(IsJustAfter(5ms), IsJustAfter(505ms)));
}

TEST(VirtualCpuTest, ClockAdvancesWithinACallAndRegainsItsSpeedWhenTheLimitEnds) {
  const wire::NodeConditions conditions = make_cpu_limit(0.1, 1200ms);
  VirtualCpu cpu(conditions, true);
  cpu.begin_call(1s);
  charge_duration(10ms);
  EXPECT_THAT(cpu.get_call_time(), IsJustAfter(1100ms));
  charge_duration(30ms);
  EXPECT_THAT(cpu.get_call_time(), IsJustAfter(1220ms));
}

TEST(VirtualCpuTest, TasksDelayOnlyTheirOwnLane) {
  const wire::NodeConditions conditions = make_cpu_limit(0.5, infinite_time);
  VirtualCpu cpu(conditions, true);
  const auto compute = [] { charge_duration(50ms); };
  cpu.begin_call(0s);
  const std::array tasks = {cpu.start_task(TaskLane::forecast, compute),
                            cpu.start_task(TaskLane::forecast, compute),
                            cpu.start_task(TaskLane::geometry, compute)};
  EXPECT_EQ(cpu.get_call_time(), 0s);
  const auto list_completions = [&](Time time) {
    cpu.end_call();
    cpu.begin_call(time);
    std::vector<bool> completions;
    completions.reserve(tasks.size());
    for (const TaskId task : tasks) completions.push_back(cpu.is_task_complete(task));
    return completions;
  };
  EXPECT_THAT(list_completions(99ms), testing::ElementsAre(false, false, false));
  EXPECT_THAT(list_completions(101ms), testing::ElementsAre(true, false, true));
  EXPECT_THAT(list_completions(201ms), testing::ElementsAre(true, true, true));
}

TEST(VirtualInboxTest, ControllerHandlesItsPeersBeforeEarlierAccessNodes) {
  constexpr NodeAddress replica{Role::controller, 0};
  VirtualInbox inbox(Role::controller);
  inbox.push_datagram({.arrival = 1ms, .envelope = {receiver, replica}});
  inbox.push_datagram({.arrival = 2ms, .envelope = {{Role::controller, 1}, replica}});
  inbox.push_datagram({.arrival = 9ms, .envelope = {{Role::controller, 1}, replica}});
  EXPECT_EQ(inbox.pop_datagram(5ms).arrival, 2ms);
  EXPECT_EQ(inbox.pop_datagram(5ms).arrival, 1ms);
}

}  // namespace
}  // namespace skylease::simulator

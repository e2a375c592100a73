#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/node.hpp"
#include "core/random.hpp"
#include "deployment/fault_command.hpp"
#include "deployment/impairments.hpp"
#include "simulator/cpu_group_spec.hpp"
#include "simulator/node_history.hpp"
#include "simulator/virtual_cpu.hpp"
#include "simulator/virtual_disk.hpp"
#include "simulator/virtual_inbox.hpp"

namespace skylease::simulator {

/// How many datagrams the socket buffer of a paused node holds.
inline constexpr std::size_t max_paused_datagram_count = 1024;

/// Starts a state machine. `options` has its address, disk and `first_start` set.
using NodeFactory = std::function<std::unique_ptr<Node>(NodeOptions options, NodeContext&)>;

/// Returns for how long one event keeps a node busy, from the number of datagrams that the node
/// received and sent in it. It is called from several threads.
using ProcessingModel = std::function<Duration(NodeAddress, Time now, int datagram_count)>;
/// Returns the first instant from `time` at which a node has a CPU. It is called from several
/// threads.
using StallModel = std::function<Time(NodeAddress, Time time)>;

/// What all processes of one simulation share.
struct Environment {
  const Network& network;
  NodeFactory make_node;
  std::uint64_t seed = 0;
  /// Where record files go. If null, the history stays in memory.
  const OutputDirectory* output_directory = nullptr;
  bool charges_work = false;             ///< If false, computing takes no virtual time.
  ProcessingModel get_processing_time;   ///< If set, it adds to the time of the charged work.
  StallModel get_run_time;               ///< If empty, a node never waits for a CPU.
  std::vector<CpuGroupSpec> cpu_groups;  ///< Any entry implies `charges_work`.
  Duration added_radio_delay{};
  std::shared_ptr<topology::SatelliteMeshCache> mesh_cache =
      std::make_shared<topology::SatelliteMeshCache>();
};

/// One node with its socket, clock and disk, across all of its incarnations. It touches nothing
/// outside itself, so different processes can run concurrently.
class VirtualProcess final : private NodeContext {
 public:
  /// The node starts at `start_time`. `environment` must outlive the process.
  VirtualProcess(const Environment& environment, NodeAddress address,
                 wire::NodeConditions conditions, Time start_time);

  /// Returns the process whose node the calling thread is running, or null.
  static const VirtualProcess* get_current();

  NodeAddress get_address() const { return address_; }
  std::string get_name() const;
  Time get_true_time() const { return cpu_.get_call_time(); }
  /// Returns the state machine, or null while the node is dead.
  Node* get_node() const { return node_.get(); }
  std::chrono::nanoseconds get_cpu_time() const { return cpu_.get_cpu_time(); }
  /// Describes each time that the node failed by itself.
  const std::vector<std::string>& get_failures() const { return failures_; }

  Time get_next_event_time() const;
  /// Handles all events before `end`.
  void run_until(Time end);
  void enqueue_datagram(Datagram datagram) { inbox_.push_datagram(std::move(datagram)); }
  /// The datagrams sent so far. The caller moves them to their next hops and clears the vector.
  std::vector<Datagram>& get_outbox() { return outbox_; }

  // The interface of `CpuGroup`, which calls these instead of `run_until`.
  const VirtualCpu& get_cpu() const { return cpu_; }
  void join_cpu_group(double cpu_speed);
  void leave_cpu_group();
  void set_expected_speed(double speed) { cpu_.set_expected_speed(speed); }
  /// Is `infinite_time` while the event loop has work segments.
  Time get_next_start_time() const;
  /// Handles one event. `start` is at least `get_next_start_time()`.
  void run_event(Time start);
  void complete_segment(std::size_t thread_index, Time now);
  /// Moves the datagrams that leave before `end` to the outbox.
  void release_departures(Time end);
  /// Returns how many datagrams were lost to a full socket buffer or input queue.
  std::uint64_t get_input_drop_count() const { return inbox_.get_drop_count(); }

  /// Requires that all events before `now` have been handled.
  void execute_command(const FaultCommand& command, Time now);
  /// As `execute_command`, for a `function` that calls the running node, like its launcher.
  void call_from_launcher(const std::function<void()>& function, Time now);
  /// Adds `row` to the record file of the node, which is not dead.
  void add_record(const LedgerRecord& row) { history_.get_sink().add_record(row); }
  /// Shuts the node down in order, and returns the record files of all incarnations.
  std::vector<RecordFile> stop_node(Time now);

 private:
  enum class State : std::uint8_t { starting, running, dead };

  /// A datagram that the node has sent, and that leaves when its call ends or flushes it.
  struct Departure {
    Time time = infinite_time;
    Envelope envelope;
    std::string payload;
    std::uint64_t segment_count = 0;  ///< It also waits for so many completed work segments.
  };

  Time get_time() override { return get_true_time() + clock_offset_; }
  Time get_record_time() override { return get_true_time(); }
  Duration get_input_delay() override { return get_true_time() - input_time_; }
  void send_message(const Envelope& envelope, std::string_view payload) override;
  void flush_messages() override;
  TaskId start_task(TaskLane lane, const std::function<void()>& task) override {
    return cpu_.start_task(lane, task);
  }
  bool is_task_complete(TaskId task) override { return cpu_.is_task_complete(task); }
  void submit_write(DiskWrite write) override;
  std::uint64_t draw_random() override { return random_.draw_bits(); }
  RecordSink& get_history() override { return history_.get_sink(); }

  Time get_next_due_time() const;
  Time get_next_departure_time() const;
  void handle_next_event();
  void record_lag();
  void charge_wake_up(const Datagram& datagram);
  template <typename Function>
  void call_node(Function&& function);
  void charge_datagram(std::string_view payload);
  void start_node();
  void kill_node();
  void resume_node();
  void fire_timer();
  void receive_datagram(Time max_arrival);
  void apply_control(const wire::NodeControl& control);

  const Environment& environment_;
  NodeAddress address_;
  Random random_;
  Impairments impairments_;
  VirtualCpu cpu_;
  TimerGate timer_gate_;
  VirtualDisk disk_;
  NodeHistory history_;
  std::map<std::size_t, DiskImage> disk_copies_;

  State state_ = State::starting;
  bool paused_ = false;
  bool first_start_ = true;
  Time now_;         ///< When the current or last event or command began.
  Time input_time_;  ///< All datagrams that arrived earlier were handled before the current call.
  Time busy_end_ = Time::min();  ///< Of the last call.
  Duration clock_offset_{};
  Time timer_;  ///< The true time of the node's timer, or of its start.
  /// When the last event was due, until its lag is recorded.
  std::optional<Time> lag_start_;
  Time next_wake_up_ = Time::min();  ///< Datagrams before it share the previous wake-up.
  int immediate_timer_count_ = 0;
  int event_datagram_count_ = 0;  ///< Received and sent in the current event.

  std::uint64_t next_sequence_ = 0;
  VirtualInbox inbox_;
  std::deque<Departure> departures_;
  std::vector<Datagram> outbox_;
  std::vector<Datagram> paused_datagrams_;
  std::vector<Datagram> captured_datagrams_;
  std::vector<std::string> failures_;
  std::unique_ptr<Node> node_;
};

}  // namespace skylease::simulator

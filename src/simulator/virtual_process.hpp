#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "core/node.hpp"
#include "core/random.hpp"
#include "deployment/fault_command.hpp"
#include "deployment/impairments.hpp"
#include "simulator/node_history.hpp"
#include "simulator/virtual_disk.hpp"

namespace skylease::simulator {

/// How many datagrams the socket buffer of a paused node holds.
inline constexpr std::size_t max_paused_datagram_count = 1024;

struct Datagram {
  Time arrival{};
  /// With `sequence`, orders datagrams of equal `arrival` independently of thread scheduling.
  NodeAddress sender;
  std::uint64_t sequence = 0;
  Envelope envelope;
  bool replayed = false;
  std::string payload;
};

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
  ProcessingModel get_processing_time;  ///< If empty, computing takes no virtual time.
  StallModel get_run_time;              ///< If empty, a node never waits for a CPU.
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
  Time get_true_time() const { return now_; }
  /// Returns the state machine, or null while the node is dead.
  Node* get_node() const { return node_.get(); }
  /// Describes each time that the node failed by itself.
  const std::vector<std::string>& get_failures() const { return failures_; }

  Time get_next_event_time() const;
  /// Handles all events before `end`.
  void run_until(Time end);
  void enqueue_datagram(Datagram datagram);
  /// The datagrams sent so far. The caller moves them to their next hops and clears the vector.
  std::vector<Datagram>& get_outbox() { return outbox_; }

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

  Time get_time() override { return now_ + clock_offset_; }
  Time get_record_time() override { return now_; }
  Duration get_input_delay() override { return now_ - std::min(now_, oldest_arrival_); }
  void send_message(const Envelope& envelope, std::string_view payload) override;
  void submit_write(DiskWrite write) override;
  std::uint64_t draw_random() override { return random_.draw_bits(); }
  RecordSink& get_history() override { return history_.get_sink(); }

  Time get_next_arrival() const { return inbox_.empty() ? infinite_time : inbox_.front().arrival; }
  Time get_next_due_time() const;
  template <typename Function>
  void call_node(Function&& function);
  void start_node();
  void kill_node();
  void resume_node();
  void fire_timer();
  void receive_datagram();
  void apply_control(const wire::NodeControl& control);

  const Environment& environment_;
  NodeAddress address_;
  Random random_;
  Impairments impairments_;
  VirtualDisk disk_;
  NodeHistory history_;
  std::map<std::size_t, DiskImage> disk_copies_;

  State state_ = State::starting;
  bool paused_ = false;
  bool first_start_ = true;
  Time now_;
  Time oldest_arrival_ = infinite_time;  ///< In the inbox, when the current event began.
  Time busy_end_ = Time::min();
  Duration clock_offset_{};
  Time timer_;  ///< The true time of the node's timer, or of its start.
  int immediate_timer_count_ = 0;

  std::uint64_t next_sequence_ = 0;
  std::vector<Datagram> inbox_;  ///< A heap with the earliest arrival in front.
  std::vector<Datagram> outbox_;
  std::vector<Datagram> paused_datagrams_;
  std::vector<Datagram> captured_datagrams_;
  std::vector<std::string> failures_;
  std::unique_ptr<Node> node_;
};

}  // namespace skylease::simulator

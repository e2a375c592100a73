// The boundary between protocol code and a runtime. A node performs no I/O of its own, so the
// same state machine runs as a process and in the simulator.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "core/identifiers.hpp"
#include "core/records.hpp"
#include "core/time.hpp"
#include "core/tunables.hpp"

namespace skylease {

/// Leaves room for the IP, UDP and transport headers in a 1,500-byte MTU.
inline constexpr std::size_t max_payload_bytes = 1380;

struct Envelope {
  NodeAddress source;  ///< The originator, as authenticated by the transport.
  NodeAddress destination;
  /// Set exactly on messages between an access node and a controller. The transport delivers such
  /// a message to this gateway, which forwards it by sending it with the envelope unchanged from
  /// within `handle_message`.
  std::optional<GatewayId> gateway;
  /// The receiver is an access node that needs to send nothing in reply before its next timer. A
  /// runtime can deliver the message at the node's next wake-up. See `NodeContext::get_deferral`.
  bool is_deferrable = false;
};

/// The files of a node's data directory, by name.
using DiskImage = std::map<std::string, std::string>;

struct DiskWrite {
  enum class Operation : std::uint8_t { append, replace, remove };

  std::uint64_t id = 0;
  Operation operation = Operation::append;  ///< `replace` is atomic; `append` creates the file.
  std::string file_name;
  std::string data;
};

/// Fractions of the CPU capacity of a node's machine, from 0 to 1.
struct MachineLoad {
  double unavailable_share = 0;  ///< Used by any process, or lost to other virtual machines.
  double own_share = 0;          ///< Used by this node.
};

/// Each lane has its own thread, so that a task never waits for those of another lane.
enum class TaskLane : std::uint8_t { forecast, geometry };
inline constexpr std::size_t task_lane_count = 2;

struct TaskId {
  TaskLane lane{};
  std::uint64_t sequence = 0;  ///< Counts the tasks of `lane`.
};

/// What a runtime offers to a node. No call blocks or calls back into the node.
class NodeContext {
 public:
  virtual ~NodeContext() = default;

  /// Reads the node's monotonic clock. It is set from the wall clock when the process starts, so
  /// it can differ from true time by a constant. In the simulator it advances during a call by
  /// the cost of the work that the call charges.
  virtual Time get_time() = 0;
  /// Reads true time. Only for timestamps that end in the history, never for a decision.
  virtual Time get_record_time() = 0;
  /// Returns how long the oldest datagram that is not handled yet has waited, including the one in
  /// `handle_message`. A reply that seems missing can have arrived within this time.
  virtual Duration get_input_delay() { return Duration::zero(); }
  /// While a deferred message is handled, `get_time` and `get_input_delay` read as if it had been
  /// delivered on arrival. Returns by how much they are then behind.
  virtual Duration get_deferral() { return Duration::zero(); }
  /// Sends one datagram of at most `max_payload_bytes`. It can be lost, delayed or reordered.
  virtual void send_message(const Envelope& envelope, std::string_view payload) = 0;
  /// Sends the datagrams that would otherwise wait for the end of the current call.
  virtual void flush_messages() {}
  /// Runs `task` after the earlier ones of `lane`, on another thread. It must not throw or use this
  /// context, and can outlive the node. The network does not change while it runs.
  virtual TaskId start_task(TaskLane lane, const std::function<void()>& task) {
    task();
    return {lane};
  }
  /// Use a task's results only once this is true. The simulator runs a task at the start of its
  /// virtual duration, so any other signal of completion comes too early there.
  virtual bool is_task_complete(TaskId /*task*/) { return true; }
  /// Returns the mean since the previous call. Simulated nodes have no machine.
  virtual std::optional<MachineLoad> measure_machine_load() { return std::nullopt; }
  /// Writes complete in order of submission, each once it is synced. After a failed append the
  /// file can end in a part of its data.
  virtual void submit_write(DiskWrite write) = 0;
  /// Returns random bits that differ between nodes and between restarts of one node.
  virtual std::uint64_t draw_random() = 0;
  virtual RecordSink& get_history() = 0;
};

/// Named counters and gauges of one node. Names of counters end in `_total`.
using Metrics = std::map<std::string, double>;

/// Signs and verifies admission tokens.
using TokenKey = std::array<unsigned char, 16>;

/// A key that only verifies tokens, before `end_epoch`.
struct SecondaryTokenKey {
  TokenKey key{};
  Epoch end_epoch = 0;
};

/// A protocol state machine. Its constructor starts it; all calls come from one thread at a time.
class Node {
 public:
  virtual ~Node() = default;

  virtual void handle_message(const Envelope& envelope, std::string_view payload) = 0;
  /// Called once the node's clock has reached `get_next_timer()`.
  virtual void handle_timer() = 0;
  /// Read after every other call. `infinite_time` means that the node sleeps until a message.
  virtual Time get_next_timer() const = 0;
  virtual void handle_write_result(std::uint64_t /*write_id*/, bool /*succeeded*/) {}
  /// A draining node keeps working, but hands its links, paths or leadership to other nodes.
  virtual void set_draining(bool /*is_draining*/) {}
  /// Called after `adopt_network_update` has changed the node's network, before any other call.
  virtual void handle_network_change() {}
  /// Replaces `NodeOptions::token_key` and all secondary keys.
  virtual void set_token_keys(const TokenKey& /*key*/,
                              std::span<const SecondaryTokenKey> /*secondary_keys*/) {}
  /// Called on an orderly shutdown, to record what is still open.
  virtual void handle_stop() {}
  virtual Metrics get_metrics() const { return {}; }
};

/// What a node knows at its start, besides the network.
struct NodeOptions {
  NodeAddress address;
  Tunables tunables;
  std::string policy = "joint";
  /// True only for the explicit first start of a cluster, never for a restart.
  bool first_start = false;
  /// For a registry replica that an upgrade has added and that never had a log. See
  /// `raft::Options`.
  bool is_group_unused = false;
  DiskImage disk;
  TokenKey token_key{};  ///< Only controllers and access nodes have it.
  /// `run.duration`. Admission control forecasts no further, unless it is less than one orbit away.
  Time run_end{};
};

}  // namespace skylease

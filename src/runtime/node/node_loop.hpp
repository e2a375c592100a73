#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "core/node.hpp"
#include "core/random.hpp"
#include "runtime/launcher.pb.h"
#include "runtime/network/transport.hpp"
#include "runtime/node/disk_writer.hpp"
#include "runtime/node/history_recorder.hpp"
#include "runtime/node/role_adapter.hpp"
#include "runtime/node/wake_up_monitor.hpp"
#include "runtime/system/machine_load.hpp"
#include "runtime/system/run_clock.hpp"

namespace skylease::runtime {

/// The single-threaded event loop of a node process, and the context of its node.
class NodeLoop final : public NodeContext {
 public:
  struct Resources {
    Role role;
    RoleAdapter& adapter;
    const Network& network;
    RunClock clock;
    Transport& transport;
    HistoryRecorder& history;
    int signal_descriptor;     ///< A signalfd for SIGINT, SIGTERM and SIGCONT.
    DiskWriter* disk;          ///< Null except for a controller or terminal host.
    ControlChannel* launcher;  ///< Null for a node that runs alone.
    std::function<void()> reload_network;
    std::function<void(Node&)> reload_peers;  ///< Their endpoints and all keys.
    std::function<void(const wire::NodeFilesChunk&)> add_files_chunk;
    bool has_heap_reserve = false;    ///< See `reserve_heap`.
    bool writes_checkpoints = false;  ///< Only a terminal host of a state directory does.
  };

  NodeLoop(const Resources& resources, const wire::NodeConditions& conditions);

  /// Runs `node` until SIGINT or SIGTERM, then stops it and reports its final metrics.
  void run_node(Node& node);

  Time get_time() override { return get_record_time() - deferral_ + clock_offset_; }
  Time get_record_time() override { return resources_.clock.get_time(); }
  Duration get_input_delay() override {
    return std::max(get_record_time() - deferral_ - input_time_, 0us);
  }
  Duration get_deferral() override { return deferral_; }
  void send_message(const Envelope& envelope, std::string_view payload) override;
  void flush_messages() override { resources_.transport.flush_output(get_record_time()); }
  TaskId start_task(TaskLane lane, const std::function<void()>& task) override;
  bool is_task_complete(TaskId task) override;
  std::optional<MachineLoad> measure_machine_load() override { return load_meter_.measure_load(); }
  void submit_write(DiskWrite write) override;
  std::uint64_t draw_random() override { return random_.draw_bits(); }
  RecordSink& get_history() override { return resources_.history.get_writer(); }

 private:
  struct Readiness {
    bool socket = false;
    bool signal = false;
    bool disk = false;
    bool launcher = false;
    bool is_outdated = false;  ///< The process has stalled.
  };

  struct Lane {
    TaskThread thread;
    TaskThread::Sequence last_task = 0;
  };

  Readiness wait_for_events(const Node& node);
  void advance_input_time();
  /// Returns true if the sockets are empty.
  bool drain_sockets(const Readiness& ready, Time now);
  void deliver_messages(Node& node, Time now);
  void count_message(Time now);
  void trim_heap_if_due(const Node& node, Time now);
  void flush_output(const Node& node);
  void handle_signal();
  void handle_commands(Node& node);
  void rotate_history(Node& node, const std::filesystem::path& path);
  void set_conditions(const wire::NodeConditions& conditions);
  void handle_query(Node& node, const wire::NodeQuery& query, std::uint64_t query_id);
  wire::NodeAnswer answer_query(Node& node, const wire::NodeQuery& query) const;
  void stop_node(Node& node);

  Resources resources_;
  Duration clock_offset_;  ///< The node's clock minus true time.
  Random random_;
  MachineLoadMeter load_meter_;
  std::array<std::unique_ptr<Lane>, task_lane_count> lanes_;  ///< Each starts with its first task.
  Time next_trim_time_ =
      from_seconds(random_.draw_uniform(0, 5));  ///< Nodes trim at different times.
  Time socket_empty_time_ = get_record_time();
  Time input_time_ = socket_empty_time_;  ///< All datagrams that arrived earlier are handled.
  Duration deferral_{};
  Time min_delivery_time_{};  ///< The node has not read a later time, and its clock must not go
                              ///< back.
  Time wait_end_{};           ///< When the last wait should have ended at the latest.
  Time query_pause_end_ = Time::min();  ///< Until then, due messages go ahead of commands.
  WakeUpMonitor wake_ups_;
  Time last_timer_time_ = Time::min();    ///< When the last timer that fired was due.
  Time urgent_input_time_ = Time::min();  ///< Of the last message that was not deferrable.
  Epoch counted_epoch_ = 0;
  int message_count_ = 0;  ///< Of a controller, in `counted_epoch_`.
  Time busy_end_ = Time::min();
  bool is_stopping_ = false;
  bool is_draining_ = false;
  bool is_cut_from_gateways_ = false;
  bool is_receiving_burst_ = false;
  std::uint64_t iteration_count_ = 0;
  std::uint64_t late_timer_count_ = 0;
  std::uint64_t shortage_poll_count_ = 0;
};

}  // namespace skylease::runtime

#pragma once

#include <array>
#include <asio/signal_set.hpp>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "core/node.hpp"
#include "runtime/directories/cluster_directory.hpp"
#include "runtime/launcher.pb.h"
#include "runtime/launcher/node_programs.hpp"
#include "runtime/node_key.hpp"
#include "runtime/system/cpu_placement.hpp"
#include "runtime/system/event_sources.hpp"

namespace skylease::runtime {

template <typename Value>
using PerRole = std::array<Value, role_count>;
using SocketMap = std::map<NodeAddress, FileDescriptor>;
using AnswerHandler = std::function<void(wire::NodeAnswer&&)>;

/// Owns the node processes of one machine. Its destructor kills those that still run, and does not
/// wait for a replica whose disk hangs. See replica_locks.hpp.
class Supervisor {
 public:
  /// `sockets` has the bound socket of each local node. It stays open while its node is dead, so no
  /// other program can take the port.
  Supervisor(asio::io_context& io, const Network& network, ClusterDirectory directory,
             SocketMap sockets, std::size_t cpu_group_size);
  Supervisor(const Supervisor&) = delete;
  Supervisor& operator=(const Supervisor&) = delete;
  ~Supervisor();

  const Network& get_network() const { return network_; }
  /// Every node inherits it.
  const std::shared_ptr<ClockCorrection>& get_clock_correction() const { return clock_correction_; }
  std::vector<NodeAddress> list_nodes() const;
  bool is_local(NodeAddress node) const { return sockets_.contains(node); }

  /// Whether `node` has a process that is not killed.
  bool has_process(NodeAddress node) const;
  /// Whether `node` has a process that is neither killed nor paused.
  bool is_running(NodeAddress node) const;
  void add_nodes(SocketMap sockets) { sockets_.merge(sockets); }
  /// Stops `node` for good, without waiting for it. Has no effect unless it is local.
  void remove_node(NodeAddress node);

  /// Starts the process, which loads its files and then waits for a `start` command. If that is
  /// impossible, the node counts as failed. Until the previous process has exited and the node's
  /// disk tasks are complete, the new one counts as loading.
  void spawn_node(NodeAddress node, bool first_start);
  bool are_all_loaded() const { return loading_count_ == 0; }
  /// Whether every node that is loading is a replica.
  bool are_only_replicas_loading() const;
  /// Runs `task` on another thread, after the earlier tasks of `node` and the exit of its killed
  /// process. A disk that hangs can delay either indefinitely.
  void submit_disk_task(NodeAddress node, std::function<void()> task);
  /// Whether `node` has a disk task, or a replaced process that has not exited.
  bool has_backlog(NodeAddress node) const { return backlogs_.contains(node); }
  /// Describes the failure of each node's last disk task.
  const std::map<NodeAddress, std::string>& get_disk_errors() const { return disk_errors_; }

  // These have no effect on a node without a process.
  void kill_node(NodeAddress node);
  void set_paused(NodeAddress node, bool is_paused);
  void send_command(NodeAddress node, const wire::LauncherCommand& command);

  /// While `source` is set, each node gets its files from it, at its start and at each reload.
  void set_file_source(std::function<wire::NodeFiles(NodeAddress)> source) {
    file_source_ = std::move(source);
  }
  bool has_file_source() const { return file_source_ != nullptr; }

  /// Calls `handler` once, with an empty answer if the node is dead or paused, or exits first.
  void query_node(NodeAddress node, const wire::NodeQuery& query, AnswerHandler handler);
  /// `annotator` can add to the answer to each empty query.
  void set_answer_annotator(std::function<void(NodeAddress, wire::NodeAnswer&)> annotator) {
    answer_annotator_ = std::move(annotator);
  }
  void set_held_datagram_handler(std::function<void(const wire::HeldDatagram&)> handler) {
    held_datagram_handler_ = std::move(handler);
  }

  /// Stops the terminal hosts and then all other nodes, and waits for them.
  void stop_nodes();

  /// Describes each node that exited by itself or did not stop.
  const std::vector<std::string>& get_failures() const { return failures_; }
  const std::vector<NodeAddress>& get_failed_nodes() const { return failed_nodes_; }
  void clear_failures();
  /// The sums over the nodes that stopped in order.
  const PerRole<Metrics>& get_final_metrics() const { return final_metrics_; }
  /// Includes the processes that have exited.
  PerRole<Duration> read_cpu_times() const;
  std::vector<pid_t> list_process_ids() const;
  std::optional<NodeAddress> find_node(pid_t pid) const;

 private:
  struct Process;

  /// What the next process of a node waits for.
  struct Backlog {
    std::unique_ptr<Process> killed_process;
    std::deque<std::function<void()>> tasks;
    bool is_task_running = false;
  };

  /// Shared with the threads of disk tasks, which can outlive the supervisor.
  struct TaskOwner {
    std::mutex mutex;
    bool is_destroyed = false;
  };

  Process* find_process(NodeAddress node);
  void create_process(NodeAddress node, bool first_start);
  void fork_process(Process& process);
  void move_killed_process_to_backlog(NodeAddress node);
  void advance_backlog(NodeAddress node);
  void start_disk_task(NodeAddress node, std::function<void()> task);
  void finish_disk_task(NodeAddress node, const std::optional<std::string>& failure);
  void finish_process(std::unique_ptr<Process> process);
  void send_files(NodeAddress node);
  void watch_child_exits();
  void watch_events(Process& process);
  void watch_unsent_commands(Process& process);
  void read_events(Process& process);
  /// Returns false if no child has exited.
  bool reap_child();
  void report_failure(NodeAddress node, std::string_view description);
  void request_stop(Process& process);
  void stop_matching_nodes(const std::function<bool(NodeAddress)>& matches);
  void wait_for_stops(std::vector<NodeAddress> nodes, Duration timeout);

  asio::io_context& io_;
  const Network& network_;
  ClusterDirectory directory_;
  NodePrograms programs_;
  SocketMap sockets_;
  std::shared_ptr<ClockCorrection> clock_correction_ = std::make_shared<ClockCorrection>();
  CpuPlacement cpu_placement_;
  asio::signal_set child_exit_signal_;
  std::map<NodeAddress, std::unique_ptr<Process>> processes_;
  std::map<pid_t, NodeAddress> nodes_by_pid_;
  std::map<NodeAddress, std::string> disk_errors_;
  std::map<NodeAddress, Backlog> backlogs_;
  std::shared_ptr<TaskOwner> task_owner_ = std::make_shared<TaskOwner>();
  std::size_t loading_count_ = 0;
  std::function<void(const wire::HeldDatagram&)> held_datagram_handler_;
  std::function<void(NodeAddress, wire::NodeAnswer&)> answer_annotator_;
  std::function<wire::NodeFiles(NodeAddress)> file_source_;
  std::vector<std::string> failures_;
  std::vector<NodeAddress> failed_nodes_;
  PerRole<Metrics> final_metrics_;
  PerRole<Duration> exited_cpu_times_{};
};

}  // namespace skylease::runtime

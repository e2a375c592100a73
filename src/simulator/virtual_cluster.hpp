#pragma once

#include <oneapi/tbb/spin_mutex.h>
#include <oneapi/tbb/task_arena.h>

#include <array>
#include <cstddef>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "simulator/cpu_group.hpp"
#include "simulator/virtual_process.hpp"

namespace skylease::simulator {

/// Runs processes in virtual time, in windows of `min_hop_delay`. Nothing sent in a window arrives
/// in it, so within a window the processes are independent and can run in any order or in parallel.
/// The processes of a `CpuGroup` run together.
class VirtualCluster {
 public:
  /// A `thread_count` of 0 uses all cores.
  VirtualCluster(Environment environment, Time start_time, int thread_count);
  VirtualCluster(const VirtualCluster&) = delete;
  VirtualCluster& operator=(const VirtualCluster&) = delete;

  void add_process(NodeAddress address, wire::NodeConditions conditions);
  /// Returns null if `address` was not added. Datagrams to such a node are dropped.
  const VirtualProcess* find_process(NodeAddress address) const;
  std::span<const std::unique_ptr<VirtualProcess>> get_processes() const { return processes_; }

  Time get_time() const { return now_; }
  /// Handles all events before `end`.
  void run_until(Time end);
  void execute_command(const FaultCommand& command);
  /// Runs `function`, which calls the running node `address`, and sends what that node has queued.
  void call_node(NodeAddress address, const std::function<void()>& function);
  /// Shuts all nodes down and returns their record files.
  std::vector<RecordFile> stop_nodes();

 private:
  /// Senders append concurrently. The order does not matter, because the receiver sorts.
  struct alignas(64) Mailbox {
    tbb::spin_mutex mutex;
    std::vector<Datagram> datagrams;
  };

  struct ActiveGroup {
    CpuGroup scheduler;
    std::vector<std::size_t> window_indexes;  ///< Its processes with events in the current window.
  };

  std::optional<std::size_t> find_index(NodeAddress address) const;
  template <typename Function>
  void visit_active_processes(const Function& visit);
  void run_window(Time end);
  void run_process(std::size_t index, Time end);
  void run_group(ActiveGroup& group, Time end);
  void update_cpu_groups();
  ActiveGroup* find_group(Role role);
  void take_mail(std::size_t index);
  void publish_process(std::size_t index);
  void finish_outside_call(std::size_t index);

  Environment environment_;
  Time now_;
  std::optional<tbb::task_arena> arena_;  ///< Absent with one thread.
  std::vector<std::unique_ptr<VirtualProcess>> processes_;
  /// Indexes into `processes_`, by role and node index.
  std::array<std::vector<std::optional<std::size_t>>, role_count> indexes_;
  /// Parallel to `processes_`; contiguous because every window scans it.
  std::vector<Time> next_event_times_;
  std::deque<Mailbox> mailboxes_;
  /// The earliest arrival in each mailbox, guarded by its mutex.
  std::vector<Time> mailbox_times_;
  /// Indexes into `processes_`, or from `processes_.size()` into `groups_`.
  std::vector<std::size_t> active_indexes_;
  std::vector<std::unique_ptr<ActiveGroup>> groups_;
  Time next_group_change_ = Time::min();  ///< The next start or end of a CPU group.
};

}  // namespace skylease::simulator

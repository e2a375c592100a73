#pragma once

#include <array>
#include <deque>
#include <functional>
#include <optional>

#include "core/node.hpp"
#include "deployment/control.pb.h"

namespace skylease::simulator {

/// Turns the work that one node charges into virtual time. Its event loop and each of its task
/// lanes are threads, which have a core of their own unless the node is in a `CpuGroup`.
///
/// In a group, a call or a task still runs as a whole when it starts. Its work is queued in
/// segments, and its thread is busy until the group has completed them.
class VirtualCpu {
 public:
  /// The threads before it are the task lanes.
  static constexpr std::size_t loop_thread_index = task_lane_count;
  static constexpr std::size_t thread_count = task_lane_count + 1;

  /// `conditions` must outlive the object. Without `charges_work`, all work takes no time.
  VirtualCpu(const wire::NodeConditions& conditions, bool charges_work)
      : conditions_(conditions), charges_work_(charges_work) {}

  /// Starts a call of the event loop on the calling thread.
  void begin_call(Time start);
  void end_call();
  /// Returns the time at which the work of the current call so far, or of the last call, is done.
  /// In a group, that is an estimate.
  Time get_call_time() const;

  /// Returns the cost of the calls and tasks that began at or after time 0.
  std::chrono::nanoseconds get_cpu_time() const { return cpu_time_; }

  TaskId start_task(TaskLane lane, const std::function<void()>& task);
  bool is_task_complete(TaskId task);
  /// Ends the tasks and the work segments of an incarnation.
  void discard_work();

  bool is_shared() const { return expected_speed_.has_value(); }
  /// Sets the speed at which the clock advances within a call. It is absent outside a group.
  void set_expected_speed(std::optional<double> speed) { expected_speed_ = speed; }
  /// In a group, queues the work of the current call so far. Returns how many segments of the event
  /// loop must be complete for that work to be done.
  std::uint64_t end_segment();
  /// Returns how many segments of the event loop are complete.
  std::uint64_t get_completed_segment_count() const { return completed_segment_count_; }
  bool is_loop_runnable() const { return !segments_[loop_thread_index].empty(); }
  std::optional<std::chrono::nanoseconds> get_first_segment(std::size_t thread_index) const;
  void complete_segment(std::size_t thread_index, Time now);

 private:
  struct Task {
    Time submission{};
    std::function<void()> function;
  };

  struct Lane {
    std::deque<Task> waiting_tasks;
    std::uint64_t started_count = 0;
    Time busy_end = Time::min();  ///< Of the last started task.
  };

  Time get_end_time(Time start, std::chrono::nanoseconds start_charge) const;
  void add_cpu_time(Time start, std::chrono::nanoseconds start_charge);
  bool is_lane_idle(std::size_t lane_index, Time now) const;
  void run_due_tasks(std::size_t lane_index, Time now);

  const wire::NodeConditions& conditions_;
  bool charges_work_;
  bool is_in_call_ = false;
  Time call_start_{};                             ///< Between calls, the end of the last one.
  std::chrono::nanoseconds call_start_charge_{};  ///< Moves past the work of tasks.
  std::chrono::nanoseconds cpu_time_{};
  std::array<Lane, task_lane_count> lanes_;
  std::optional<double> expected_speed_;
  std::array<std::deque<std::chrono::nanoseconds>, thread_count> segments_;
  std::chrono::nanoseconds queued_call_work_{};  ///< The part of the current call in `segments_`.
  std::uint64_t completed_segment_count_ = 0;
};

}  // namespace skylease::simulator

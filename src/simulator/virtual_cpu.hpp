#pragma once

#include <array>
#include <deque>
#include <functional>

#include "core/node.hpp"
#include "deployment/control.pb.h"

namespace skylease::simulator {

/// Turns the work that one node charges into virtual time. Its event loop and each of its task
/// lanes have a core of their own.
class VirtualCpu {
 public:
  /// `conditions` must outlive the object. Without `charges_work`, all work takes no time.
  VirtualCpu(const wire::NodeConditions& conditions, bool charges_work)
      : conditions_(conditions), charges_work_(charges_work) {}

  /// Starts a call of the event loop on the calling thread.
  void begin_call(Time start);
  void end_call();
  /// Returns the time at which the work of the current call so far, or of the last call, is done.
  Time get_call_time() const {
    return is_in_call_ ? get_end_time(call_start_, call_start_charge_) : call_start_;
  }

  /// Returns the cost of the calls and tasks that began at or after time 0.
  std::chrono::nanoseconds get_cpu_time() const { return cpu_time_; }

  TaskId start_task(TaskLane lane, const std::function<void()>& task);
  bool is_task_complete(TaskId task);
  /// Ends the tasks of an incarnation.
  void discard_tasks() { lanes_ = {}; }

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
  void run_due_tasks(Lane& lane, Time now);

  const wire::NodeConditions& conditions_;
  bool charges_work_;
  bool is_in_call_ = false;
  Time call_start_{};                             ///< Between calls, the end of the last one.
  std::chrono::nanoseconds call_start_charge_{};  ///< Moves past the work of tasks.
  std::chrono::nanoseconds cpu_time_{};
  std::array<Lane, task_lane_count> lanes_;
};

}  // namespace skylease::simulator

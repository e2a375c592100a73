#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "simulator/cpu_group_spec.hpp"
#include "simulator/virtual_process.hpp"

namespace skylease::simulator {

/// Runs the processes that share CPUs, by processor sharing: all runnable threads advance at the
/// same speed, and none faster than one CPU. journal/shared-cpus.md describes the model.
///
/// A process is named by its index in `processes`.
class CpuGroup {
 public:
  using ProcessList = std::vector<std::unique_ptr<VirtualProcess>>;

  /// `processes` must outlive the group.
  CpuGroup(CpuGroupSpec spec, const ProcessList& processes);

  const CpuGroupSpec& get_spec() const { return spec_; }
  /// Returns when the next thread finishes a work segment, or `infinite_time`.
  Time get_next_completion() const;

  /// Call after a command or a call from outside has changed the work of process `index`.
  void update_process(std::size_t index, Time now);
  /// The work that process `index` has left then runs on cores of its own.
  void remove_process(std::size_t index, Time now);
  /// Handles all events before `end`. `indexes` has the processes with an event before `end`, and
  /// also receives those whose work has advanced.
  void run_until(Time end, std::vector<std::size_t>& indexes);

 private:
  /// The first work segment of a runnable thread.
  struct Job {
    double end_service_us = 0;  ///< The value of `service_us_` at which it is complete.
    std::size_t process_index = 0;
    std::size_t thread_index = 0;

    auto operator<=>(const Job&) const = default;
  };
  using ThreadJobs = std::array<std::optional<Job>, VirtualCpu::thread_count>;

  double get_thread_speed(std::size_t runnable_count) const;
  void advance_time(Time now);
  void schedule_start(std::size_t index, Time end);
  Job complete_first_job(Time now);

  CpuGroupSpec spec_;
  const ProcessList& processes_;
  Time now_;
  /// The work that a thread would have done if it had been runnable since the start.
  double service_us_ = 0;
  /// The recent mean of the speed that one more runnable thread would have had.
  double mean_speed_;
  std::set<Job> jobs_;
  std::vector<ThreadJobs> jobs_by_process_;
  /// The next event of each idle process that has one in the current call of `run_until`.
  std::set<std::pair<Time, std::size_t>> starts_;
};

}  // namespace skylease::simulator

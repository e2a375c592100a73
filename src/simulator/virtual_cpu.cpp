#include "simulator/virtual_cpu.hpp"

#include <algorithm>

#include "core/work.hpp"

namespace skylease::simulator {

void VirtualCpu::begin_call(Time start) {
  for (Lane& lane : lanes_) run_due_tasks(lane, start);
  call_start_ = start;
  call_start_charge_ = get_charged_time();
  is_in_call_ = true;
}

void VirtualCpu::end_call() {
  add_cpu_time(call_start_, call_start_charge_);
  call_start_ = get_call_time();
  is_in_call_ = false;
}

TaskId VirtualCpu::start_task(TaskLane lane_id, const std::function<void()>& task) {
  Lane& lane = lanes_[to_index(lane_id)];
  const Time now = get_call_time();
  lane.waiting_tasks.push_back({now, task});
  run_due_tasks(lane, now);
  return {lane_id, lane.started_count + lane.waiting_tasks.size()};
}

bool VirtualCpu::is_task_complete(TaskId task) {
  Lane& lane = lanes_[to_index(task.lane)];
  const Time now = get_call_time();
  run_due_tasks(lane, now);
  return task.sequence < lane.started_count ||
         (task.sequence == lane.started_count && lane.busy_end <= now);
}

/// Returns when a thread that began at `start` has done the work charged since `start_charge`.
Time VirtualCpu::get_end_time(Time start, std::chrono::nanoseconds start_charge) const {
  if (!charges_work_) return start;
  using std::chrono::ceil;
  auto work = get_charged_time() - start_charge;
  Time time = start;
  for (const wire::CpuLimit& limit : conditions_.cpu_limits()) {
    const Time limit_end(limit.end_us());
    if (limit_end <= time) continue;
    const Time end = time + ceil<Duration>(work / limit.share());
    if (end <= limit_end) return end;
    work -= std::chrono::floor<std::chrono::nanoseconds>((limit_end - time) * limit.share());
    time = limit_end;
  }
  return time + ceil<Duration>(work);
}

void VirtualCpu::add_cpu_time(Time start, std::chrono::nanoseconds start_charge) {
  if (charges_work_ && start >= Time::zero()) cpu_time_ += get_charged_time() - start_charge;
}

/// A task's cost is known only once it has run, so it runs as a whole when it starts.
void VirtualCpu::run_due_tasks(Lane& lane, Time now) {
  while (!lane.waiting_tasks.empty() && lane.busy_end <= now) {
    const Task task = std::move(lane.waiting_tasks.front());
    lane.waiting_tasks.pop_front();
    const std::chrono::nanoseconds start_charge = get_charged_time();
    task.function();
    ++lane.started_count;
    const Time start = std::max(task.submission, lane.busy_end);
    lane.busy_end = get_end_time(start, start_charge);
    add_cpu_time(start, start_charge);
    call_start_charge_ += get_charged_time() - start_charge;
  }
}

}  // namespace skylease::simulator

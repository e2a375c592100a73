#include "simulator/virtual_cpu.hpp"

#include <algorithm>
#include <utility>

#include "core/work.hpp"

namespace skylease::simulator {

void VirtualCpu::begin_call(Time start) {
  for (std::size_t index = 0; index < task_lane_count; ++index) run_due_tasks(index, start);
  queued_call_work_ = {};
  call_start_ = start;
  call_start_charge_ = get_charged_time();
  is_in_call_ = true;
}

Time VirtualCpu::get_call_time() const {
  if (!is_in_call_) return call_start_;
  const Time time = get_end_time(call_start_, call_start_charge_);
  if (!expected_speed_) return time;
  const auto work = get_charged_time() - call_start_charge_;
  return std::max(time, call_start_ + std::chrono::floor<Duration>(work / *expected_speed_));
}

void VirtualCpu::end_call() {
  end_segment();
  add_cpu_time(call_start_, call_start_charge_);
  call_start_ = get_call_time();
  is_in_call_ = false;
}

TaskId VirtualCpu::start_task(TaskLane lane_id, const std::function<void()>& task) {
  Lane& lane = lanes_[to_index(lane_id)];
  const Time now = get_call_time();
  lane.waiting_tasks.push_back({now, task});
  run_due_tasks(to_index(lane_id), now);
  return {lane_id, lane.started_count + lane.waiting_tasks.size()};
}

bool VirtualCpu::is_task_complete(TaskId task) {
  const Lane& lane = lanes_[to_index(task.lane)];
  const Time now = get_call_time();
  run_due_tasks(to_index(task.lane), now);
  return task.sequence < lane.started_count ||
         (task.sequence == lane.started_count && is_lane_idle(to_index(task.lane), now));
}

void VirtualCpu::discard_work() {
  lanes_ = {};
  segments_ = {};
  queued_call_work_ = get_charged_time() - call_start_charge_;
}

std::uint64_t VirtualCpu::end_segment() {
  std::deque<std::chrono::nanoseconds>& segments = segments_[loop_thread_index];
  if (is_shared() && is_in_call_) {
    const auto work = get_charged_time() - call_start_charge_;
    if (work > queued_call_work_) segments.push_back(work - std::exchange(queued_call_work_, work));
  }
  return completed_segment_count_ + segments.size();
}

std::optional<std::chrono::nanoseconds> VirtualCpu::get_first_segment(
    std::size_t thread_index) const {
  if (segments_[thread_index].empty()) return std::nullopt;
  return segments_[thread_index].front();
}

void VirtualCpu::complete_segment(std::size_t thread_index, Time now) {
  segments_[thread_index].pop_front();
  if (thread_index == loop_thread_index) {
    ++completed_segment_count_;
    return;
  }
  lanes_[thread_index].busy_end = std::max(lanes_[thread_index].busy_end, now);
  if (is_shared()) run_due_tasks(thread_index, lanes_[thread_index].busy_end);
}

bool VirtualCpu::is_lane_idle(std::size_t lane_index, Time now) const {
  return segments_[lane_index].empty() && lanes_[lane_index].busy_end <= now;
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
void VirtualCpu::run_due_tasks(std::size_t lane_index, Time now) {
  Lane& lane = lanes_[lane_index];
  while (!lane.waiting_tasks.empty() && is_lane_idle(lane_index, now)) {
    const Task task = std::move(lane.waiting_tasks.front());
    lane.waiting_tasks.pop_front();
    const std::chrono::nanoseconds start_charge = get_charged_time();
    task.function();
    ++lane.started_count;
    const Time start = std::max(task.submission, lane.busy_end);
    lane.busy_end = get_end_time(start, start_charge);
    if (is_shared()) segments_[lane_index].push_back(get_charged_time() - start_charge);
    add_cpu_time(start, start_charge);
    call_start_charge_ += get_charged_time() - start_charge;
  }
}

}  // namespace skylease::simulator

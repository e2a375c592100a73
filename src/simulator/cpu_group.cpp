#include "simulator/cpu_group.hpp"

#include <algorithm>
#include <cmath>

namespace skylease::simulator {
namespace {

/// The load has the period of an epoch, so a long call gets the mean speed of one.
constexpr Duration speed_averaging_time = epoch_duration;

}  // namespace

CpuGroup::CpuGroup(CpuGroupSpec spec, const ProcessList& processes)
    : spec_(std::move(spec)),
      processes_(processes),
      now_(spec_.start),
      mean_speed_(spec_.cpu_speed) {}

double CpuGroup::get_thread_speed(std::size_t runnable_count) const {
  return spec_.cpu_speed * spec_.cpu_count /
         static_cast<double>(std::max<std::size_t>(runnable_count, spec_.cpu_count));
}

Time CpuGroup::get_next_completion() const {
  if (jobs_.empty()) return infinite_time;
  const double work_us = std::max(jobs_.begin()->end_service_us - service_us_, 0.0);
  return now_ + Duration(std::llround(work_us / get_thread_speed(jobs_.size())));
}

void CpuGroup::advance_time(Time now) {
  const Duration elapsed = now - std::exchange(now_, now);
  service_us_ += static_cast<double>(elapsed.count()) * get_thread_speed(jobs_.size());
  const double weight = std::min(to_seconds(elapsed) / to_seconds(speed_averaging_time), 1.0);
  mean_speed_ += weight * (get_thread_speed(jobs_.size() + 1) - mean_speed_);
}

void CpuGroup::update_process(std::size_t index, Time now) {
  advance_time(now);
  jobs_by_process_.resize(processes_.size());
  for (std::size_t thread_index = 0; thread_index < VirtualCpu::thread_count; ++thread_index) {
    std::optional<Job>& job = jobs_by_process_[index][thread_index];
    const auto work = processes_[index]->get_cpu().get_first_segment(thread_index);
    if (work && !job) {
      job = {service_us_ + static_cast<double>(work->count()) / 1e3, index, thread_index};
      jobs_.insert(*job);
    } else if (job && !work) {  // The process was killed.
      jobs_.erase(*job);
      job.reset();
    }
  }
}

void CpuGroup::remove_process(std::size_t index, Time now) {
  update_process(index, now);
  VirtualProcess& process = *processes_[index];
  process.leave_cpu_group();
  for (const std::optional<Job>& job : std::exchange(jobs_by_process_[index], {})) {
    if (!job) continue;
    jobs_.erase(*job);
    Time time = now + Duration(std::llround(std::max(job->end_service_us - service_us_, 0.0)));
    process.complete_segment(job->thread_index, time);
    while (const auto work = process.get_cpu().get_first_segment(job->thread_index)) {
      time += std::chrono::ceil<Duration>(*work);
      process.complete_segment(job->thread_index, time);
    }
  }
}

void CpuGroup::schedule_start(std::size_t index, Time end) {
  if (const Time start = processes_[index]->get_next_start_time(); start < end)
    starts_.emplace(std::max(start, now_), index);
}

CpuGroup::Job CpuGroup::complete_first_job(Time now) {
  advance_time(now);
  const Job job = jobs_.extract(jobs_.begin()).value();
  jobs_by_process_[job.process_index][job.thread_index].reset();
  processes_[job.process_index]->complete_segment(job.thread_index, now);
  update_process(job.process_index, now);
  return job;
}

void CpuGroup::run_until(Time end, std::vector<std::size_t>& indexes) {
  for (const std::size_t index : indexes) schedule_start(index, end);
  while (true) {
    const Time completion = get_next_completion();
    if (!starts_.empty() && starts_.begin()->first < completion) {
      const auto [start, index] = starts_.extract(starts_.begin()).value();
      advance_time(start);
      VirtualProcess& process = *processes_[index];
      process.set_expected_speed(std::max(mean_speed_, get_thread_speed(jobs_.size() + 1)));
      process.run_event(start);
      update_process(index, start);
      schedule_start(index, end);
    } else if (completion < end) {
      const Job job = complete_first_job(completion);
      if (job.thread_index == VirtualCpu::loop_thread_index) schedule_start(job.process_index, end);
      indexes.push_back(job.process_index);
    } else {
      break;
    }
  }
  std::ranges::sort(indexes);
  indexes.erase(std::ranges::unique(indexes).begin(), indexes.end());
  for (const std::size_t index : indexes) processes_[index]->release_departures(end);
}

}  // namespace skylease::simulator

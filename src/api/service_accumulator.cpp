#include "api/service_accumulator.hpp"

#include "core/host_instances.hpp"
#include "terminal_host/service_history.hpp"

namespace skylease::api {
namespace {

constexpr std::int64_t timeline_span_s = terminal_host::max_service_sample_count - 1;

/// `start` is empty for the first sample of a process.
void add_increments(const wire::ServiceSample& start, const wire::ServiceSample& end,
                    terminal::ServiceTotals& totals) {
  totals.min_rate_user_epochs += end.min_rate_user_epochs() - start.min_rate_user_epochs();
  totals.unserved_user_epochs += end.unserved_user_epochs() - start.unserved_user_epochs();
  totals.restore_epochs += end.restore_epochs() - start.restore_epochs();
  std::ranges::transform(end.restore_counts(), totals.restore_counts, totals.restore_counts.begin(),
                         std::plus());
  std::ranges::transform(totals.restore_counts, start.restore_counts(),
                         totals.restore_counts.begin(), std::minus());
}

}  // namespace

ServiceAccumulator::ServiceAccumulator(Time start)
    : start_s_(std::chrono::ceil<std::chrono::seconds>(std::max(start, Time())).count()) {}

ServiceTimeline ServiceAccumulator::add_samples(std::span<const HostSamples> hosts, Time now) {
  const std::lock_guard lock(mutex_);
  // A later second is not overdue: a host that has answered has yet to sample it.
  std::int64_t last_s = std::chrono::floor<std::chrono::seconds>(now).count();
  std::set<TerminalHostId> host_ids;
  for (const auto& [host, answer] : hosts) {
    host_ids.insert(get_host_id(host));
    for (const wire::ServiceSample& sample : answer.samples()) add_sample(host, sample);
    if (!answer.samples().empty()) last_s = std::min(last_s, answer.samples().rbegin()->time_s());
  }
  const std::int64_t first_s = std::max(start_s_, last_s - timeline_span_s) + 1;
  // `last_s` can fall again by a few seconds, when a silent host answers.
  seconds_.erase(seconds_.begin(), seconds_.lower_bound(first_s - timeline_span_s));
  ServiceTimeline timeline{totals_};
  for (std::int64_t end_s = first_s; end_s <= last_s && !hosts.empty(); ++end_s) {
    const Second& second = seconds_[end_s];
    timeline.seconds[end_s] = {second.increments, second.hosts.size() == host_ids.size()};
  }
  return timeline;
}

void ServiceAccumulator::add_sample(NodeAddress host, const wire::ServiceSample& sample) {
  const auto [entry, is_first] = last_samples_.try_emplace(host);
  wire::ServiceSample& last = entry->second;
  if (!is_first && std::pair(sample.start_time_us(), sample.time_s()) <=
                       std::pair(last.start_time_us(), last.time_s())) {
    return;
  }
  const bool is_same_process = !is_first && sample.start_time_us() == last.start_time_us();
  if (!is_same_process) last.Clear();
  add_increments(last, sample, totals_);
  // Otherwise the host has discarded samples, and the increments are those of many seconds.
  if (is_same_process && sample.time_s() == last.time_s() + 1) {
    Second& second = seconds_[sample.time_s()];
    add_increments(last, sample, second.increments);
    second.hosts.insert(get_host_id(host));
  }
  last = sample;
}

}  // namespace skylease::api

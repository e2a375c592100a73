#include "access_node/interruption_monitor.hpp"

#include <algorithm>

#include "core/timing.hpp"

namespace skylease::access_node {
namespace {

/// A gap needs the loss of two rounds. If a third of all probes fail, that happens once in 59,000.
constexpr std::size_t probes_per_round = 5;

/// Returns the start of the first gap in `times`, or their last element.
std::set<Time>::const_iterator find_gap(const std::set<Time>& times) {
  const auto gap = std::ranges::adjacent_find(
      times, [](Time first, Time second) { return second - first >= min_detected_interruption; });
  return gap != times.end() || times.empty() ? gap : std::prev(gap);
}

/// Returns the start of the first gap that ends before `end`. Otherwise forgets the earlier times.
std::optional<Time> take_gap(std::set<Time>& times, Time end) {
  const auto gap = find_gap(times);
  while (times.size() > 1 && *std::next(times.begin()) < end) {
    if (times.begin() == gap) return *gap;
    times.erase(times.begin());
  }
  return std::nullopt;
}

void add_time(std::set<Time>& times, Time time, Time now) {
  if (time >= now - shortage_probe_timeout && time <= now + max_clock_error) times.insert(time);
}

}  // namespace

void InterruptionMonitor::restart_measurement() {
  measurement_start_ = self_.context.get_time();
  send_times_.clear();
  gateway_times_.clear();
}

Time InterruptionMonitor::get_last_contact() const {
  return send_times_.empty() ? Time::min() : *find_gap(send_times_);
}

void InterruptionMonitor::set_enabled(bool is_enabled) {
  if (is_enabled == (next_probe_time_ != infinite_time)) return;
  restart_measurement();
  next_probe_time_ = is_enabled ? measurement_start_ + shortage_probe_interval : infinite_time;
}

void InterruptionMonitor::handle_timer() {
  const Time now = self_.context.get_time();
  if (now < next_probe_time_) return;
  const Time previous_time =
      std::exchange(next_probe_time_, now + shortage_probe_interval) - shortage_probe_interval;
  if (now - previous_time >= min_detected_interruption) {
    restart_measurement();
    // Probes would take further time from a node that is late repeatedly.
    if (now < std::exchange(lateness_expiry_, now + loss_memory)) {
      next_probe_time_ = lateness_expiry_;
      return;
    }
    // After a longer pause, the hosts have ended the links.
    if (now - previous_time < map_timeout) interruption_start_ = previous_time;
  }
  const Time cluster_time = clock_.get_time();
  std::optional<Time> gap_start = take_gap(send_times_, now - shortage_probe_timeout);
  if (const auto time = take_gap(gateway_times_, cluster_time - shortage_probe_timeout);
      time && !gap_start)
    gap_start = *time + (now - cluster_time) - max_round_trip / 4;
  if (gap_start) {
    interruption_start_ = gap_start;
    restart_measurement();
  }
  wire::Message message;
  message.mutable_time_request()->set_nonce(self_.incarnation + now.count());
  for (std::size_t attempt = 0; attempt < probes_per_round; ++attempt) {
    self_.context.send_message(
        {to_address(self_.id), to_address(paths_.get_gateway_for_attempt(attempt))},
        message.SerializeAsString());
  }
}

bool InterruptionMonitor::handle_response(const wire::TimeResponse& response) {
  const Time now = self_.context.get_time();
  const Time sent{static_cast<std::int64_t>(response.nonce() - self_.incarnation)};
  if (sent < now - clock_request_timeout || sent > now) return false;
  if (sent < measurement_start_) return true;
  add_time(send_times_, sent, now);
  add_time(gateway_times_, Time{response.time_us()}, clock_.get_time());
  return true;
}

}  // namespace skylease::access_node

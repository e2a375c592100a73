#include "terminal/beacon_monitor.hpp"

#include <algorithm>
#include <utility>

#include "core/timing.hpp"

namespace skylease::terminal {
namespace {

/// After fewer punctual beacons in a row, loss or jitter explains a missing one.
constexpr int min_beacon_count = 10;

}  // namespace

void BeaconMonitor::handle_beacon(AccessNodeId node, const wire::Beacon& beacon) {
  if (beacon.last()) {
    series_.erase(node);
    return;
  }
  Series& series = series_[node];
  series.beacon_count = std::min(series.beacon_count + 1, min_beacon_count);
  series.deadline = clock_.get_time() + epoch_duration + beacon_arrival_tolerance;
  next_deadline_ = std::min(next_deadline_, series.deadline);
}

void BeaconMonitor::set_beacon_missed(AccessNodeId node, bool missed) {
  NodeState& node_state = nodes_.get_node(node);
  if (std::exchange(node_state.beacon_missed, missed) != missed) {
    links_.review_active_users(node_state);
  }
}

void BeaconMonitor::handle_timer() {
  if (clock_.get_time() < next_deadline_) return;
  next_deadline_ = infinite_time;
  for (auto entry = series_.begin(); entry != series_.end();) {
    const auto& [node, series] = *entry;
    if (clock_.get_time() < series.deadline) {
      next_deadline_ = std::min(next_deadline_, series.deadline);
      ++entry;
      continue;
    }
    if (series.beacon_count == min_beacon_count && !congestion_.is_congested() &&
        alarms_.take_tokens(clock_.get_time(), 1)) {
      ++missed_beacon_count_;
      set_beacon_missed(node, true);
    }
    entry = series_.erase(entry);
  }
}

}  // namespace skylease::terminal

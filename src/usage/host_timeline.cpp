#include "usage/host_timeline.hpp"

#include <algorithm>

namespace skylease::usage {
namespace {

using wire::UsageRecord;

/// Of a launcher's last stored time. That of an older or new directory is earlier by any amount.
constexpr Epoch max_stop_time_error_epochs = 2s / epoch_duration;
/// A lost machine can have run for this long after the last UPTIME that reached another.
constexpr Epoch max_uptime_lag_epochs = 3s / epoch_duration;

/// Returns the start of `downtime`. If its directory did not know when the instance last ran, that
/// follows from the instance's UPTIME, unless the stores were restored from a backup since.
Epoch find_downtime_start(const UsageRecord& downtime, const Records& records,
                          const Records& recoveries) {
  Epoch start = downtime.start_epoch();
  for (const UsageRecord& uptime : records) {
    if (uptime.kind() == UsageRecord::UPTIME &&
        get_assigned_index(uptime.assignment()) == downtime.assignment() &&
        uptime.start_epoch() < downtime.end_epoch() &&
        uptime.end_epoch() > downtime.start_epoch() + max_stop_time_error_epochs)
      start = std::max(start, uptime.end_epoch() + max_uptime_lag_epochs);
  }
  if (start == downtime.start_epoch() && start > 0) return start;
  // The instance's process can start before the restored registry has a leader.
  const Epoch report_epoch =
      std::max(downtime.end_epoch(), downtime.reported_epoch() + max_stop_time_error_epochs);
  for (const UsageRecord& record : downtime.has_restore_records() ? records : recoveries) {
    if ((record.kind() == UsageRecord::RESTORE || record.kind() == UsageRecord::RECOVERY) &&
        record.start_epoch() < report_epoch)
      start = std::max(start, record.start_epoch());
  }
  return start;
}

}  // namespace

EpochRange Downtime::clip_to_minimum(EpochRange owed) const {
  if (is_start_inferred) owed.start += max_uptime_lag_epochs;
  return epochs.clip_to(owed);
}

HostTimeline::HostTimeline(Records records, const Records& recoveries) {
  std::ranges::sort(records, {}, [](const UsageRecord& record) {
    return std::pair(record.end_epoch(), record.assignment());
  });
  tenures_.push_back({std::numeric_limits<Epoch>::min(), 0});
  for (const UsageRecord& record : records) {
    if (record.kind() != UsageRecord::TENURE || record.assignment() < tenures_.back().assignment)
      continue;
    tenures_.push_back({record.end_epoch(), record.assignment(), record.reported_epoch()});
    downtimes_.push_back({{record.start_epoch(), record.end_epoch()}});
  }
  for (const UsageRecord& record : records) {
    if (record.kind() != UsageRecord::DOWNTIME) continue;
    const Epoch start = find_downtime_start(record, records, recoveries);
    add_downtime({start, record.end_epoch()}, record.assignment(),
                 start != record.start_epoch() || start <= 0);
  }
}

void HostTimeline::add_downtime(EpochRange epochs, std::uint32_t instance_index,
                                bool is_start_inferred) {
  for (auto tenure =
           std::prev(std::ranges::upper_bound(tenures_, epochs.start, {}, &Tenure::first_epoch));
       tenure != tenures_.end() && tenure->first_epoch < epochs.end; ++tenure) {
    if (get_assigned_index(tenure->assignment) != instance_index) continue;
    downtimes_.push_back(
        {epochs.clip_to({tenure->first_epoch, find_next_tenure(tenure->first_epoch)}),
         instance_index, epochs.start + max_stop_time_error_epochs, is_start_inferred});
  }
}

Epoch HostTimeline::find_supersession(Assignment assignment) const {
  const auto next = std::ranges::upper_bound(tenures_, assignment, {}, &Tenure::assignment);
  return next == tenures_.end() ? never : next->first_epoch;
}

Epoch HostTimeline::find_next_tenure(Epoch epoch) const {
  const auto next = std::ranges::upper_bound(tenures_, epoch, {}, &Tenure::first_epoch);
  return next == tenures_.end() ? never : next->first_epoch;
}

bool HostTimeline::is_next_tenure_unreported(Epoch epoch, Epoch current_epoch) const {
  const auto next = std::ranges::upper_bound(tenures_, epoch, {}, &Tenure::first_epoch);
  return next != tenures_.end() && current_epoch < next->reported_epoch;
}

}  // namespace skylease::usage

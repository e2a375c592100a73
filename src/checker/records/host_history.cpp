#include "checker/records/host_history.hpp"

#include <ranges>

#include "core/timing.hpp"

namespace skylease::checker {

HostHistory::HostHistory(const RunContext& context, TerminalHostId host, UserSpan users)
    : tenures_(context.get_tenures(host)) {
  for (const Tenure& tenure : tenures_) {
    if (std::ranges::count(files_, tenure.file) == 0) files_.push_back(tenure.file);
  }
  if (files_.empty()) files_.push_back(context.host_files[to_index(host)]);
  for (const RecordFile* const file : files_)
    instances_.emplace_back(*file, context.network, users);
}

HostCursor::HostCursor(const HostHistory& host) : host_(host) {
  for (const HostRecords& instance : host.instances_) cursors_.emplace_back(instance);
}

UserRecords HostCursor::read_user_records(UserId user) {
  const std::span<const Tenure> tenures = host_.tenures_;
  tenure_records_.clear();
  if (tenures.size() <= 1)
    return tenure_records_.emplace_back(0, cursors_.front().read_user_records(user)).records;

  tenure_rows_.assign(tenures.size(), {});
  for (std::size_t index = 0; index < cursors_.size(); ++index)
    split_by_tenure(host_.files_[index], cursors_[index].read_user_records(user));
  duty_rows_ = {};
  for (std::size_t index = 0; index < tenures.size(); ++index) {
    tenure_records_.push_back({tenures[index].assignment, tenure_rows_[index].get_records()});
    if (tenures[index].duty.is_empty()) continue;
    begin_duty(user, tenures[index].duty.start);
    append_duty(tenure_rows_[index], tenures[index].duty);
  }
  return duty_rows_.get_records();
}

void HostCursor::split_by_tenure(const RecordFile* file, const UserRecords& records) {
  const auto find_rows = [&](Time time) -> Rows& {
    Rows* rows = nullptr;
    for (std::size_t index = 0; index < host_.tenures_.size(); ++index) {
      const Tenure& tenure = host_.tenures_[index];
      if (tenure.file == file && (!rows || tenure.times.start <= time)) rows = &tenure_rows_[index];
    }
    return *rows;
  };
  for (const AdmissionRecord& row : records.admissions)
    find_rows(row.time).admissions.push_back(row);
  for (const DemandRecord& row : records.demand) find_rows(row.time).demand.push_back(row);
  for (const LinkRecord& row : records.links) find_rows(row.start).links.push_back(row);
  for (const GrantRecord& row : records.grants) find_rows(row.received).grants.push_back(row);
}

void HostCursor::begin_duty(UserId user, Time time) {
  if (!duty_rows_.demand.empty()) duty_rows_.demand.push_back({time, user, 0});
  for (AdmissionRecord row : std::views::reverse(duty_rows_.admissions)) {
    if (row.event == AdmissionEvent::resumed || row.event == AdmissionEvent::released) return;
    if (row.event != AdmissionEvent::suspended) continue;
    row.time = time;
    row.event = AdmissionEvent::resumed;
    row.sequence = std::ranges::max(duty_rows_.admissions, {}, &AdmissionRecord::sequence).sequence;
    return duty_rows_.admissions.push_back(row);
  }
}

void HostCursor::append_duty(const Rows& rows, TimeSpan duty) {
  const Time end = duty.end;
  const auto precedes_end = [end](Time time) { return time < end; };
  std::uint32_t highest_sequence = 0;
  for (const AdmissionRecord& row : duty_rows_.admissions)
    highest_sequence = std::max(highest_sequence, row.sequence);
  for (const AdmissionRecord& row : rows.admissions) {
    // A successor restates the last release, which ends no admission that has followed it.
    const bool is_restated = row.event == AdmissionEvent::released &&
                             row.sequence < highest_sequence && row.time < duty.start + 1s;
    if (precedes_end(row.time) && !is_restated) duty_rows_.admissions.push_back(row);
  }
  std::ranges::copy_if(rows.demand, std::back_inserter(duty_rows_.demand), precedes_end,
                       &DemandRecord::time);
  std::ranges::copy(rows.grants, std::back_inserter(duty_rows_.grants));
  // A paused instance ends its links only when it resumes.
  const Time link_end =
      end == infinite_time ? end : get_epoch_start(get_epoch(end) + max_map_lead_epochs + 1);
  for (LinkRecord link : rows.links) {
    if (link.start >= link_end) continue;
    if (link.end > link_end) link.end_reason = LinkEndReason::takeover;
    link.end = std::min(link.end, link_end);
    duty_rows_.links.push_back(link);
  }
}

}  // namespace skylease::checker

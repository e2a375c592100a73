#include "checker/records/tenures.hpp"

#include <set>

#include "history/history_reader.hpp"

namespace skylease::checker {
namespace {

void append_tenures(const RecordFile& file, std::vector<Tenure>& tenures) {
  std::optional<Tenure> open;
  bool has_rows = false;
  const auto close_tenure = [&](Time end) {
    if (!open) return;
    open->times.end = end;
    tenures.push_back(*std::exchange(open, std::nullopt));
  };
  HistoryReader(file).visit_rows<AssignmentRecord>([&](const AssignmentRecord& row) {
    const bool is_takeover = std::exchange(has_rows, true) && row.assignment > 0;
    if (open && row.is_serving && row.assignment == open->assignment) return;
    close_tenure(row.time);
    if (row.is_serving) open = Tenure{&file, row.assignment, {row.time, row.time}, {}, is_takeover};
  });
  close_tenure(infinite_time);
}

void assign_duties(std::vector<Tenure>& tenures) {
  std::ranges::stable_sort(tenures, {}, [](const Tenure& tenure) { return tenure.times.start; });
  Tenure* highest = nullptr;
  for (Tenure& tenure : tenures) {
    if (highest && tenure.assignment < highest->assignment) continue;
    if (highest) highest->duty.end = std::min(highest->duty.end, tenure.times.start);
    tenure.duty = tenure.times;
    highest = &tenure;
  }
}

}  // namespace

Tenures read_tenures(const RunHistory& history, const Network& network) {
  Tenures tenures;
  for (const RecordFile& file : history.files) {
    if (file.node.role == Role::terminal_host && network.has_standbys(get_host_id(file.node)))
      append_tenures(file, tenures[get_host_id(file.node)]);
  }
  std::erase_if(tenures, [](const auto& entry) { return entry.second.empty(); });
  for (auto& [host, host_tenures] : tenures) assign_duties(host_tenures);
  return tenures;
}

TimeSet get_duty_times(std::span<const Tenure> tenures) {
  TimeSet times;
  for (const Tenure& tenure : tenures) times.add_span(tenure.duty);
  return times;
}

std::vector<FaultRecord> list_duty_faults(std::span<const Tenure> tenures,
                                          const RunSummary& summary) {
  std::vector<FaultRecord> faults;
  for (const Tenure& tenure : tenures) {
    for (FaultRecord fault : summary.faults) {
      const TimeSpan times = tenure.duty.clip_to({fault.start, fault.end});
      if (fault.node != tenure.file->node || times.is_empty()) continue;
      std::tie(fault.start, fault.end) = std::tie(times.start, times.end);
      faults.push_back(std::move(fault));
    }
  }
  for (const TimeSpan gap : TimeSet({summary.start, summary.end}) - get_duty_times(tenures))
    faults.push_back({gap.start, gap.end, "kill"});
  return faults;
}

std::vector<std::uint32_t> list_unrecorded_hosts(const RunHistory& history,
                                                 const Tenures& tenures) {
  std::set<std::uint32_t> indexes;
  for (const std::uint32_t node_index : history.unrecorded_hosts) {
    const TerminalHostId host = get_host_id({Role::terminal_host, node_index});
    const auto found = tenures.find(host);
    if (found == tenures.end() ||
        !get_duty_times(found->second).contains_span({history.summary.start, history.summary.end}))
      indexes.insert(to_index(host));
  }
  return {indexes.begin(), indexes.end()};
}

}  // namespace skylease::checker

#include "fault_search/overload_check.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "history/history_reader.hpp"

namespace skylease::fault_search {
namespace {

constexpr double min_availability = 0.9999;
/// After a fault or a CPU shortage, the windows need this long to grow again.
constexpr Duration max_refusal_delay = 20s;

void add_failure(CheckResult& result, const std::string& counter, std::uint64_t count,
                 std::string description) {
  if (result.counters.empty()) result.first_description = std::move(description);
  result.counters[counter] = count;
}

/// Returns the users that have an admission row from `start` to `end`, and are never admitted.
std::set<UserId> find_unadmitted_users(const RunHistory& history, Time start, Time end) {
  std::set<UserId> users;
  std::vector<UserId> admitted_users;
  for (const RecordFile& file : history.files) {
    HistoryReader(file).visit_rows<AdmissionRecord>([&](const AdmissionRecord& row) {
      if (row.event == AdmissionEvent::admitted) admitted_users.push_back(row.user);
      if (row.time >= start && row.time <= end) users.insert(row.user);
    });
  }
  for (const UserId user : admitted_users) users.erase(user);
  return users;
}

}  // namespace

void check_absent_overload(std::span<const simulator::CpuGroupSpec> cpu_groups,
                           const RunHistory& history, CheckResult& result) {
  std::vector<Time> times;
  for (const RecordFile& file : history.files) {
    HistoryReader(file).visit_rows<AdmissionRecord>([&](const AdmissionRecord& row) {
      const auto explains_refusal = [&](const auto& cause) {
        return cause.start <= row.time && row.time - max_refusal_delay <= cause.end;
      };
      if (row.event == AdmissionEvent::refused && row.reason == AdmissionReason::overloaded &&
          std::ranges::none_of(history.summary.faults, explains_refusal) &&
          std::ranges::none_of(cpu_groups, explains_refusal))
        times.push_back(row.time);
    });
  }
  if (times.empty()) return;
  add_failure(
      result, "false_overload", times.size(),
      fmt::format("a host refused as overloaded at {:.3f} s, without a fault or a CPU shortage",
                  to_seconds(std::ranges::min(times))));
}

void check_overload(const Scenario& scenario, std::span<const simulator::CpuGroupSpec> cpu_groups,
                    const RunHistory& history, CheckResult& result) {
  if (scenario.faults.empty() && scenario.fades.empty() &&
      result.min_rate_availability < min_availability) {
    add_failure(result, "low_availability", 1,
                fmt::format("minimums were {:.4f}% available", 100 * result.min_rate_availability));
  }
  Time shortage_end{};
  for (const simulator::CpuGroupSpec& group : cpu_groups)
    shortage_end = std::max(shortage_end, std::min(group.end, history.summary.end));
  const Time start = shortage_end + overload_recovery_duration;
  const std::set<UserId> users =
      find_unadmitted_users(history, start, history.summary.end - late_admission_duration);
  if (users.empty()) return;
  add_failure(result, "unadmitted_after_overload", users.size(),
              fmt::format("user {} asked after {:.3f} s, and was not admitted",
                          to_index(*users.begin()), to_seconds(start)));
}

}  // namespace skylease::fault_search

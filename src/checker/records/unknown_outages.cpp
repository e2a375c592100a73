#include "checker/records/unknown_outages.hpp"

#include <map>
#include <set>

#include "checker/records/admission_history.hpp"
#include "checker/records/unrecorded_machines.hpp"

namespace skylease::checker {
namespace {

TimeSpan extend_to_epochs(Time start, Time end) {
  return {get_epoch_start(get_epoch(start)),
          end == infinite_time ? end : get_epoch_start(round_up_to_epoch(end))};
}

/// Returns those of `users` that had a minimum at the start or the end of `gap`.
std::set<UserId> find_minimums(const history::RecordingGap& gap, UserSpan users) {
  std::set<UserId> minimums;
  for (const RecordFile& file : gap.adjacent_host_files) {
    std::map<UserId, std::vector<AdmissionRecord>> rows_by_user;
    HistoryReader(file).visit_rows<AdmissionRecord>([&](const AdmissionRecord& row) {
      if (users.contains(to_index(row.user))) rows_by_user[row.user].push_back(row);
    });
    for (const auto& [user, rows] : rows_by_user) {
      const AdmissionHistory admissions = replay_admissions(rows);
      // A host with an empty disk learns only after the gap that its user was admitted.
      const std::optional<AdmissionRecord>& first = admissions.acknowledgement;
      const bool was_admitted = first && first->time >= gap.end && first->admission_epoch > 0 &&
                                first->admission_epoch < get_epoch(gap.end);
      if (admissions.terms.highest_min_rate_bps > 0 &&
          (was_admitted || !(admissions.admitted_times & TimeSpan{gap.start, gap.end}).is_empty()))
        minimums.insert(user);
    }
  }
  return minimums;
}

/// Returns when an instance of each host with standbys had the duty, and recorded it. Adds to
/// `gaps` the file of each instance that took over during one.
std::map<TerminalHostId, TimeSet> find_recorded_duties(const Recording& recording,
                                                       std::span<history::RecordingGap> gaps) {
  std::map<TerminalHostId, TimeSet> times;
  if (recording.latest.network.standby_count == 0) return times;
  std::map<std::pair<TerminalHostId, Assignment>, Time> recorded_ends;
  for (const history::Window& window : recording.windows) {
    const RunHistory history = load_window(window);
    const auto previous_ends = std::exchange(recorded_ends, {});
    const Time end = &window == &recording.windows.back() ? infinite_time : window.end;
    for (const auto& [host, tenures] : read_tenures(history, recording.latest.network)) {
      for (const Tenure& tenure : tenures) {
        const auto previous = previous_ends.find({host, tenure.assignment});
        const bool is_continued = window.continues_previous && previous != previous_ends.end();
        times[host].add_span(
            {is_continued ? previous->second : tenure.duty.start, std::min(tenure.duty.end, end)});
        recorded_ends[{host, tenure.assignment}] = end;
        for (history::RecordingGap& gap : gaps) {
          if (gap.prevents_pass && tenure.assignment > 0 &&
              TimeSpan{gap.start, gap.end}.contains(tenure.duty.start))
            gap.adjacent_host_files.push_back(*tenure.file);
        }
      }
    }
  }
  return times;
}

}  // namespace

std::vector<UnknownOutage> list_unknown_outages(const Recording& recording, UserSpan users) {
  std::vector<UnknownOutage> outages;
  const RecordedRun& latest = recording.latest;
  std::vector<history::RecordingGap> gaps = recording.gaps;
  std::map<TerminalHostId, TimeSet> recorded_times = find_recorded_duties(recording, gaps);
  for (const history::RecordingGap& gap : gaps) {
    for (const UserId user : find_minimums(gap, users)) {
      for (const TimeSpan times :
           TimeSet({gap.start, gap.end}) - recorded_times[latest.network.get_terminal_host(user)])
        outages.push_back({user, extend_to_epochs(times.start, times.end)});
    }
  }
  const auto has_selected_user = [&](std::uint32_t host_index) {
    return !get_host_users(latest.network, host_index).clip_to(users).is_empty();
  };
  // A single window has no gaps that would list the users of its unrecorded hosts.
  const bool is_single_window = recording.windows.empty();
  if (is_single_window ? std::ranges::any_of(latest.list_unrecorded_hosts(), has_selected_user)
                       : std::ranges::any_of(list_hosts_of_missing_machines(latest),
                                             has_selected_user, &NodeAddress::index)) {
    const RunSummary& summary = latest.history.summary;
    outages.push_back(
        {std::nullopt,
         extend_to_epochs(is_single_window ? summary.start : recording.windows.front().start,
                          summary.end)});
  }
  return outages;
}

}  // namespace skylease::checker

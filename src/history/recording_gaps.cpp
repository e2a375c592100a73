#include "history/recording_gaps.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "core/errors.hpp"
#include "history/history_reader.hpp"

namespace skylease::history {
namespace {

namespace fs = std::filesystem;

/// Returns why a machine has no complete segment from number `first` to before number `next`.
std::string describe_gap_cause(std::uint64_t first, std::uint64_t next) {
  if (first == next) return "the machine was stopped, or its service had not resumed";
  return fmt::format("{} incomplete or deleted",
                     first + 1 == next ? fmt::format("segment {} is", first)
                                       : fmt::format("segments {} to {} are", first, next - 1));
}

/// Whether a terminal host of `segment` is no standby at `time`, or its file does not show that.
bool has_serving_host(const Segment& segment, Time time) try {
  return std::ranges::any_of(segment.list_record_files(), [time](const RecordFile& file) {
    if (file.node.role != Role::terminal_host) return false;
    bool is_serving = true;
    HistoryReader(file).visit_rows<AssignmentRecord>([&](const AssignmentRecord& row) {
      if (row.time <= time) is_serving = row.is_serving;
    });
    return is_serving;
  });
} catch (const InputError&) {
  return true;
}

/// `recorded_start` is that of the first window, and `recorded_end` that of any machine's history.
void add_recording_gaps(const fs::path& directory, const Segments& segments, Time recorded_start,
                        Time recorded_end, std::vector<RecordingGap>& gaps) {
  const std::vector<std::uint64_t> numbers = list_segment_numbers(directory);
  const bool has_terminals = has_role(segments, Role::terminal_host);
  const auto add_gap = [&](RecordingGap gap, std::initializer_list<const Segment*> neighbours) {
    for (const Segment* const segment : neighbours) {
      if (segment == nullptr || !gap.prevents_pass) continue;
      std::ranges::copy_if(
          segment->list_record_files(), std::back_inserter(gap.adjacent_host_files),
          [](const RecordFile& file) { return file.node.role == Role::terminal_host; });
    }
    gaps.push_back(std::move(gap));
  };
  const Segment* previous = nullptr;
  for (const Segment& segment : segments) {
    const Time start = segment.summary.start;
    if (previous) {
      const std::uint64_t next = previous->get_following_number();
      if (previous->summary.session != segment.summary.session) {
        add_gap({directory, previous->summary.end, start, describe_gap_cause(next, segment.number),
                 next != segment.number || has_serving_host(*previous, previous->summary.end) ||
                     has_serving_host(segment, start)},
                {previous, &segment});
      }
    } else if (segment.number != numbers.front()) {
      add_gap({directory, Time::zero(), start, describe_gap_cause(1, segment.number), true},
              {&segment});
    } else if (segment.number == 1 && start > Time::zero() &&
               (has_terminals || has_role(segments, Role::access_node))) {
      // Only a machine for controllers can join a running cluster.
      add_gap({directory, Time::zero(), start, "the directory was replaced or restored", true},
              {&segment});
    } else if (recorded_start + max_completion_skew < start) {
      add_gap({directory, recorded_start, start, describe_gap_cause(1, segment.number)}, {});
    }
    previous = &segment;
  }
  const Time end = previous ? previous->summary.end : Time::zero();
  const std::uint64_t next = previous ? previous->get_following_number() : 1;
  const bool has_open_segment = !numbers.empty() && numbers.back() >= next;
  const bool ends_early = end + max_completion_skew < recorded_end;
  if (!has_open_segment && !ends_early) return;
  add_gap({directory, end, infinite_time,
           has_open_segment ? fmt::format("segment {} is still open, or was open at a crash", next)
                            : "the machine was stopped",
           has_terminals && ends_early && has_serving_host(*previous, end)},
          {previous});
}

}  // namespace

std::vector<RecordingGap> list_recording_gaps(std::span<const fs::path> state_directories,
                                              std::span<const Window> windows) {
  std::vector<Segments> machines;
  Time recorded_end = windows.back().end;
  for (const fs::path& directory : state_directories) {
    const Segments& segments = machines.emplace_back(read_checkable_segments(directory));
    if (!segments.empty()) recorded_end = std::max(recorded_end, segments.back().summary.end);
  }
  std::vector<RecordingGap> gaps;
  for (std::size_t index = 0; index < machines.size(); ++index) {
    add_recording_gaps(state_directories[index], machines[index], windows.front().start,
                       recorded_end, gaps);
  }
  std::ranges::stable_sort(gaps, {}, &RecordingGap::start);
  return gaps;
}

}  // namespace skylease::history

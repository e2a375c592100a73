#include "history/segments.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <map>

#include "core/errors.hpp"

namespace skylease::history {
namespace {

namespace fs = std::filesystem;
using Segments = std::vector<Segment>;

// The time that `explain` takes grows with both. A single segment can exceed them.
constexpr Duration max_window_duration = 10min;
constexpr std::uint64_t max_window_bytes = 512 << 20;

Segments read_complete_segments(const fs::path& state_directory) {
  if (!is_state_directory(state_directory)) {
    throw InputError(fmt::format("{} is not a state directory", state_directory.string()));
  }
  Segments segments;
  std::uint64_t previous_number = 0;
  std::uint64_t first_contiguous_number = 0;
  for (const std::uint64_t number : list_segment_numbers(state_directory)) {
    const OutputDirectory directory = get_segment_directory(state_directory, number);
    std::optional<RunSummary> summary = read_segment_summary(directory);
    if (!summary) continue;
    // Files cannot be joined across a missing segment, so it ends the session.
    if (std::exchange(previous_number, number) + 1 != number) first_contiguous_number = number;
    summary->session = std::max(summary->session, first_contiguous_number);
    segments.push_back({directory, std::move(*summary)});
  }
  return segments;
}

bool has_terminal_hosts(const Segments& segments) {
  return !segments.empty() && std::ranges::any_of(segments.back().directory.list_record_files(),
                                                  [](const RecordFile& file) {
                                                    return file.node.role == Role::terminal_host;
                                                  });
}

/// Joins segments from the newest on, so that the latest window is not a short remainder.
std::vector<Window> join_segments(const Segments& segments, Duration max_duration,
                                  std::uint64_t max_bytes) {
  std::vector<Window> windows;
  std::uint64_t session = 0;
  std::uint64_t byte_count = 0;
  for (auto segment = segments.rbegin(); segment != segments.rend(); ++segment) {
    const RunSummary& summary = segment->summary;
    byte_count += summary.history_bytes;
    if (windows.empty() || summary.session != session || byte_count > max_bytes ||
        windows.back().end - summary.start > max_duration) {
      windows.push_back({.end = summary.end});
      session = summary.session;
      byte_count = summary.history_bytes;
    }
    windows.back().start = summary.start;
  }
  std::ranges::reverse(windows);
  return windows;
}

std::vector<Window> intersect_windows(std::span<const Window> windows,
                                      std::span<const Window> others) {
  std::vector<Window> overlaps;
  for (const Window& window : windows) {
    for (const Window& other : others) {
      Window overlap{std::max(window.start, other.start), std::min(window.end, other.end)};
      const bool contains_epoch = overlap.end - overlap.start >= 2 * epoch_duration;
      if (contains_epoch) overlaps.push_back(std::move(overlap));
    }
  }
  return overlaps;
}

void add_outages(const Segments& overlapping, const Segment& newest, Window& window) {
  // Running machines complete their segments one after another.
  constexpr Duration max_completion_skew = 2s;
  const auto add_outage = [&](Time start, Time end) {
    if (start >= end) return;
    for (const RecordFile& file : newest.directory.list_record_files()) {
      if (file.incarnation == 0)
        window.outages.push_back({start, end, "kill", get_file_stem(file.node), file.node});
    }
  };
  Time covered_until = window.start;
  std::uint64_t session = 0;
  for (const Segment& segment : overlapping) {
    if (std::exchange(session, segment.summary.session) != segment.summary.session)
      add_outage(covered_until, segment.summary.start);
    covered_until = segment.summary.end;
  }
  if (overlapping.empty() || covered_until + max_completion_skew < window.end)
    add_outage(covered_until, infinite_time);
}

RunSummary join_summaries(const Segments& segments) {
  RunSummary total = segments.front().summary;
  for (const Segment& segment : std::span(segments).subspan(1)) {
    append_run_summary(segment.summary, total);
  }
  return total;
}

RunSummary summarize_window(const Window& window) {
  RunSummary summary;
  for (const Segments& segments : window.segments) {
    if (!segments.empty()) merge_run_summary(join_summaries(segments), summary);
  }
  summary.policy = window.segments.front().front().summary.policy;
  summary.start = window.start;
  summary.end = window.end;
  std::ranges::copy(window.outages, std::back_inserter(summary.faults));
  return summary;
}

void append_files(const Segments& segments, std::vector<RecordFile>& files) {
  std::map<NodeAddress, std::size_t> last_indexes;
  for (const Segment& segment : segments) {
    for (RecordFile& file : segment.directory.list_record_files()) {
      const auto [entry, is_first] = last_indexes.try_emplace(file.node);
      if (!is_first && file.node.role == Role::terminal_host) {
        files[entry->second].continuation_paths.push_back(std::move(file.path));
        continue;
      }
      file.incarnation = is_first ? 0 : files[entry->second].incarnation + 1;
      entry->second = files.size();
      files.push_back(std::move(file));
    }
  }
}

}  // namespace

bool is_state_directory(const fs::path& directory) {
  std::error_code error;
  return fs::is_directory(get_segments_path(directory), error) &&
         fs::exists(OutputDirectory(directory).get_scenario_path(), error);
}

fs::path get_segments_path(const fs::path& state_directory) { return state_directory / "segments"; }

OutputDirectory get_segment_directory(const fs::path& state_directory, std::uint64_t number) {
  return OutputDirectory(get_segments_path(state_directory) / fmt::format("{:08}", number));
}

std::vector<std::uint64_t> list_segment_numbers(const fs::path& state_directory) {
  std::vector<std::uint64_t> numbers;
  for (const fs::path& path : fs::directory_iterator(get_segments_path(state_directory))) {
    const std::string name = path.filename();
    std::uint64_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number);
    if (get_segment_directory(state_directory, number).get_root() == path) {
      numbers.push_back(number);
    }
  }
  std::ranges::sort(numbers);
  return numbers;
}

std::optional<RunSummary> read_segment_summary(const OutputDirectory& segment) {
  try {
    return segment.read_summary();
  } catch (const InputError& error) {
    if (segment.has_summary()) std::fprintf(stderr, "skipping a segment: %s\n", error.what());
    return std::nullopt;
  }
}

std::vector<Window> list_windows(std::span<const fs::path> state_directories) {
  std::vector<Segments> machines;
  std::ranges::transform(state_directories, std::back_inserter(machines), read_complete_segments);
  const std::span terminal_machines(
      machines.begin(),
      std::stable_partition(machines.begin(), machines.end(), has_terminal_hosts));
  if (terminal_machines.empty()) return {};

  std::vector<Window> windows = join_segments(machines.front(), max_window_duration,
                                              max_window_bytes / terminal_machines.size());
  for (const Segments& segments : terminal_machines) {
    windows = intersect_windows(windows, join_segments(segments, Duration::max(), UINT64_MAX));
  }
  for (Window& window : windows) {
    for (const Segments& segments : machines) {
      std::ranges::copy_if(
          segments, std::back_inserter(window.segments.emplace_back()), [&](const Segment& each) {
            return each.summary.start < window.end && each.summary.end > window.start;
          });
      if (!segments.empty()) add_outages(window.segments.back(), segments.back(), window);
    }
  }
  // A window of several machines can fall between two segments of the first.
  std::erase_if(windows, [](const Window& window) { return window.segments.front().empty(); });
  return windows;
}

bool is_retained(const Window& window) {
  return std::ranges::all_of(window.segments, [](const Segments& segments) {
    return segments.empty() || segments.front().directory.has_summary();
  });
}

RunHistory load_window(const Window& window) {
  RunHistory history{summarize_window(window)};
  for (const Segments& segments : window.segments) append_files(segments, history.files);
  // A node that was dead or paused at a rotation has no file in the new segment.
  for (const FaultRecord& fault : history.summary.faults) {
    if (fault.node && fault.node->role == Role::access_node) history.files.push_back({*fault.node});
  }
  return history;
}

std::vector<LinkedSegment> link_segments(std::span<const Window> windows) {
  std::vector<LinkedSegment> linked;
  std::map<std::size_t, std::size_t> last_indexes;  // By machine.
  for (const Window& window : windows) {
    for (std::size_t machine = 0; machine < window.segments.size(); ++machine) {
      for (const Segment& segment : window.segments[machine]) {
        LinkedSegment next{segment};
        if (last_indexes.contains(machine)) {
          LinkedSegment& previous = linked[last_indexes[machine]];
          if (previous.directory.get_root() == segment.directory.get_root()) continue;
          next.continues_previous = previous.summary.session == segment.summary.session;
          previous.is_continued = next.continues_previous;
          previous.precedes_gap = !next.continues_previous;
        }
        last_indexes[machine] = linked.size();
        linked.push_back(std::move(next));
      }
    }
  }
  std::ranges::stable_sort(linked, {}, [](const Segment& each) { return each.summary.start; });
  return linked;
}

std::vector<FaultRecord> join_faults(std::span<const Window> windows) {
  const auto get_key = [](const FaultRecord& fault) {
    return std::tie(fault.start, fault.action, fault.node_name);
  };
  std::vector<FaultRecord> joined;
  Time previous_end{};
  for (const Window& window : windows) {
    std::vector<FaultRecord> faults = summarize_window(window).faults;
    std::ranges::sort(faults, {}, get_key);
    std::erase_if(joined, [&](const FaultRecord& fault) {
      return std::ranges::binary_search(faults, get_key(fault), {}, get_key);
    });
    for (FaultRecord& fault : joined) {
      if (fault.end == infinite_time) fault.end = std::max(fault.start, previous_end);
    }
    std::ranges::move(faults, std::back_inserter(joined));
    previous_end = window.end;
  }
  return joined;
}

}  // namespace skylease::history

#include "history/segments.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <map>
#include <ranges>
#include <set>

#include "core/errors.hpp"
#include "history/history_reader.hpp"
#include "history/history_writer.hpp"

namespace skylease::history {
namespace {

namespace fs = std::filesystem;

// The time that `explain` takes grows with both. A single segment can exceed them.
constexpr Duration max_window_duration = 10min;
constexpr std::uint64_t max_window_bytes = 512 << 20;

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

bool overlaps_window(const Segment& segment, const Window& window) {
  return segment.summary.start < window.end && segment.summary.end > window.start;
}

/// Returns the element of `windows` that contains `time`, or null.
const Window* find_window(std::span<const Window> windows, Time time) {
  const auto next = std::ranges::upper_bound(windows, time, {}, &Window::end);
  return next != windows.end() && next->start <= time ? &*next : nullptr;
}

/// Divides the time in which any of `terminal_machines` recorded at each start and end of a
/// session, and at the limits of a window. `sessions` has those of each machine.
std::vector<Window> divide_sessions(std::span<const Segments> terminal_machines,
                                    std::span<const std::vector<Window>> sessions) {
  std::set<Time> boundaries;
  for (const Window& session : sessions | std::views::join)
    boundaries.insert({session.start, session.end});
  std::vector<std::vector<Window>> limited_windows;
  for (const Segments& segments : terminal_machines) {
    limited_windows.push_back(
        join_segments(segments, max_window_duration, max_window_bytes / terminal_machines.size()));
  }
  std::vector<Window> windows;
  for (auto start = boundaries.begin(); std::next(start) != boundaries.end(); ++start) {
    const auto machine = std::ranges::find_if(
        sessions, [&](const auto& each) { return find_window(each, *start) != nullptr; });
    if (machine == sessions.end()) continue;
    for (const Window& limited : limited_windows[machine - sessions.begin()]) {
      Window window{std::max(*start, limited.start), std::min(*std::next(start), limited.end)};
      const bool contains_epoch = window.end - window.start >= 2 * epoch_duration;
      if (contains_epoch) windows.push_back(std::move(window));
    }
  }
  return windows;
}

/// Removes the windows that exist only because machines start and complete their segments one after
/// another, unless they have a segment that no other window has.
void remove_skew_windows(std::span<const Segments> terminal_machines,
                         std::span<const std::vector<Window>> sessions,
                         std::vector<Window>& windows) {
  const auto is_skew_window = [&](const Window& window) {
    return window.end - window.start <= max_completion_skew &&
           std::ranges::any_of(sessions,
                               [&](const auto& each) { return !find_window(each, window.start); });
  };
  for (auto window = windows.begin(); window != windows.end();) {
    const auto is_only_in_window = [&](const Segment& segment) {
      const auto overlaps = [&](const Window& each) { return overlaps_window(segment, each); };
      return overlaps(*window) && std::ranges::count_if(windows, overlaps) == 1;
    };
    const bool is_needed =
        !is_skew_window(*window) ||
        std::ranges::any_of(terminal_machines | std::views::join, is_only_in_window);
    window = is_needed ? std::next(window) : windows.erase(window);
  }
}

/// Returns until when the terminal hosts of the incomplete `segment` can have run, if they ran at
/// `start`. A host records its lag every 10 ms, and writes those rows in full blocks.
Time find_recording_end(const OutputDirectory& segment, Time start) {
  constexpr Duration block_duration = max_block_rows * 10ms;
  Time last_row_time = start;
  try {
    for (RecordFile& file : segment.list_record_files()) {
      if (file.node.role != Role::terminal_host) continue;
      file.node.role = Role::gateway;  // The file of any other role needs no end marker.
      HistoryReader(file).visit_rows<GeneratorLagRecord>([&](const GeneratorLagRecord& row) {
        last_row_time = std::max(last_row_time, row.time);
      });
    }
  } catch (const InputError&) {
    return infinite_time;
  }
  return last_row_time + block_duration;
}

/// `segments` are those of a machine whose terminal hosts have no history in `window`.
void add_unobserved_periods(const Segments& segments, Window& window) {
  constexpr Duration max_silent_floor_duration = 2s;
  constexpr Duration max_resumption_duration = 10s;
  const auto next = std::ranges::find_if(
      segments, [&](const Segment& segment) { return segment.summary.start >= window.end; });
  const Segment* const previous = next == segments.begin() ? nullptr : &*std::prev(next);
  const fs::path root = segments.front().directory.get_root().parent_path().parent_path();
  const std::uint64_t end_number =
      next != segments.end() ? next->number : list_segment_numbers(root).back() + 1;
  // Without an incomplete segment after it, `previous` ended with `down`.
  Time stop_time = previous ? previous->summary.end : Time::zero();
  // Another directory can have served until this one's first segment.
  if (!previous && end_number == 1) stop_time = window.end;
  for (std::uint64_t number = previous ? previous->get_following_number() : 1;
       number < end_number && stop_time < window.end; ++number) {
    stop_time = find_recording_end(get_segment_directory(root, number), stop_time);
  }
  window.unobserved_periods.emplace_back(
      window.start, std::min(stop_time, window.end) + max_silent_floor_duration);
  if (next != segments.end()) {
    window.unobserved_periods.emplace_back(next->summary.start - max_resumption_duration,
                                           window.end);
  }
}

void add_outages(const Segments& overlapping, const Segment& newest, Window& window) {
  const auto add_outage = [&](Time start, Time end) {
    if (start >= end) return;
    for (const RecordFile& file : newest.list_record_files()) {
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
    if (segments.empty()) continue;
    merge_run_summary(join_summaries(segments), summary);
    if (summary.policy.empty()) summary.policy = segments.front().summary.policy;
  }
  summary.machine_names = window.machine_names;
  summary.start = window.start;
  summary.end = window.end;
  std::ranges::copy(window.outages, std::back_inserter(summary.faults));
  return summary;
}

/// An access node that was paused at the rotation can continue in its file of an earlier segment.
/// Adds an empty file for each such node that has none in `segment`.
std::vector<RecordFile> list_expected_files(const Segment& segment) {
  std::vector<RecordFile> files = segment.list_record_files();
  for (const FaultRecord& fault : segment.summary.faults) {
    if (fault.action == "pause" && fault.start <= segment.summary.start && fault.node &&
        fault.node->role == Role::access_node &&
        std::ranges::count(files, *fault.node, &RecordFile::node) == 0) {
      files.push_back({*fault.node});
    }
  }
  return files;
}

void append_files(const Segments& segments, RunHistory& history) {
  std::vector<RecordFile>& files = history.files;
  std::map<NodeAddress, std::size_t> last_indexes;
  std::vector<std::set<NodeAddress>> nodes_by_segment;
  for (const Segment& segment : segments) {
    std::set<NodeAddress>& nodes = nodes_by_segment.emplace_back();
    for (RecordFile& file : list_expected_files(segment)) {
      nodes.insert(file.node);
      const auto [entry, is_first] = last_indexes.try_emplace(file.node);
      if (!is_first && file.node.role == Role::terminal_host) {
        files[entry->second].continuation_paths.push_back(std::move(file.path));
        files[entry->second].checkpoint = std::move(file.checkpoint);
        continue;
      }
      file.incarnation = is_first ? 0 : files[entry->second].incarnation + 1;
      entry->second = files.size();
      files.push_back(std::move(file));
    }
  }
  for (const auto& [node, file_index] : last_indexes) {
    for (std::size_t index = 0; index < segments.size(); ++index) {
      if (nodes_by_segment[index].contains(node)) continue;
      if (node.role == Role::terminal_host) {
        throw InputError(fmt::format("the record file of {} is missing in a segment from {} to {}",
                                     get_file_stem(node),
                                     segments.front().directory.get_root().string(),
                                     segments.back().directory.get_root().string()));
      }
      const RunSummary& summary = segments[index].summary;
      history.missing_file_periods[node].emplace_back(summary.start, summary.end);
    }
  }
}

/// Adds an empty file for each access node that has none, and whose machine lacks history in part
/// of `window`.
void add_unrecorded_access_nodes(const Window& window, RunHistory& history) {
  std::map<NodeAddress, std::vector<std::pair<Time, Time>>> periods_by_node;
  for (const FaultRecord& outage : window.outages) {
    if (outage.node.value().role != Role::access_node) continue;
    auto& periods = periods_by_node[*outage.node];
    if (periods.empty()) periods.emplace_back(window.start, infinite_time);
    periods.back().second = outage.start;
    periods.emplace_back(outage.end, infinite_time);
  }
  for (const RecordFile& file : history.files) periods_by_node.erase(file.node);
  for (const auto& [node, periods] : periods_by_node) history.files.push_back({node});
  history.missing_file_periods.merge(periods_by_node);
}

/// Adds an empty file for each terminal host whose machine has no segment in `window`.
void add_unrecorded_hosts(const Window& window, RunHistory& history) {
  for (const FaultRecord& outage : window.outages) {
    const NodeAddress node = outage.node.value();
    if (node.role != Role::terminal_host ||
        std::ranges::count(history.files, node, &RecordFile::node) > 0) {
      continue;
    }
    add_unrecorded_host(node, history);
  }
}

}  // namespace

std::vector<RecordFile> Segment::list_record_files() const {
  return checkpoint ? checkpoint->files : directory.list_record_files();
}

std::string Segment::read_serialized_scenario() const {
  return checkpoint ? checkpoint->serialized_scenario : directory.read_serialized_scenario();
}

bool Segment::is_retained() const {
  return checkpoint ? fs::exists(directory.get_root()) : directory.has_summary();
}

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

bool has_complete_segment(const fs::path& state_directory, std::uint64_t first_number) {
  return std::ranges::any_of(list_segment_numbers(state_directory), [&](std::uint64_t number) {
    return number >= first_number &&
           read_segment_summary(get_segment_directory(state_directory, number));
  });
}

std::optional<RunSummary> read_segment_summary(const OutputDirectory& segment) {
  try {
    return segment.read_summary();
  } catch (const InputError& error) {
    if (segment.has_summary()) std::fprintf(stderr, "skipping a segment: %s\n", error.what());
    return std::nullopt;
  }
}

Segments read_checkable_segments(const fs::path& state_directory) {
  if (!is_state_directory(state_directory)) {
    throw InputError(fmt::format("{} is not a state directory", state_directory.string()));
  }
  Segments segments;
  std::uint64_t first_contiguous_number = 0;
  for (const std::uint64_t number : list_segment_numbers(state_directory)) {
    const OutputDirectory directory = get_segment_directory(state_directory, number);
    std::optional<RunSummary> summary = read_segment_summary(directory);
    std::shared_ptr<const SegmentCheckpoint> checkpoint;
    if (!summary) {
      std::optional<SegmentCheckpoint> stored = read_checkpoint(directory);
      if (!stored) continue;
      summary = stored->summary;
      checkpoint = std::make_shared<const SegmentCheckpoint>(std::move(*stored));
    }
    // Files cannot be joined across a missing or incomplete segment, so it ends the session.
    if (segments.empty() || segments.back().get_following_number() != number)
      first_contiguous_number = number;
    summary->session = std::max(summary->session, first_contiguous_number);
    segments.push_back({directory, std::move(*summary), number, std::move(checkpoint)});
  }
  return segments;
}

bool has_role(const Segments& segments, Role role) {
  return !segments.empty() &&
         std::ranges::any_of(segments.back().list_record_files(),
                             [&](const RecordFile& file) { return file.node.role == role; });
}

std::vector<Window> list_windows(std::span<const fs::path> state_directories) {
  std::vector<Segments> machines;
  std::ranges::transform(state_directories, std::back_inserter(machines), read_checkable_segments);
  const std::span terminal_machines(
      machines.begin(),
      std::stable_partition(machines.begin(), machines.end(), [](const Segments& segments) {
        return has_role(segments, Role::terminal_host);
      }));
  if (terminal_machines.empty()) return {};

  std::vector<std::vector<Window>> sessions;
  for (const Segments& segments : terminal_machines)
    sessions.push_back(join_segments(segments, Duration::max(), UINT64_MAX));
  std::vector<Window> windows = divide_sessions(terminal_machines, sessions);
  remove_skew_windows(terminal_machines, sessions, windows);
  // A short window can fall between two segments.
  std::erase_if(windows, [&](const Window& window) {
    return std::ranges::none_of(terminal_machines | std::views::join,
                                [&](const Segment& each) { return overlaps_window(each, window); });
  });
  const Window* previous = nullptr;
  for (Window& window : windows) {
    for (const Segments& segments : machines) {
      std::ranges::copy_if(segments, std::back_inserter(window.segments.emplace_back()),
                           [&](const Segment& each) { return overlaps_window(each, window); });
      if (segments.empty()) continue;
      add_outages(window.segments.back(), segments.back(), window);
      std::ranges::copy(segments.back().summary.machine_names,
                        std::back_inserter(window.machine_names));
      if (window.segments.back().empty() && window.segments.size() <= terminal_machines.size())
        add_unobserved_periods(segments, window);
    }
    window.continues_previous = previous && std::ranges::any_of(sessions, [&](const auto& each) {
                                  const Window* session = find_window(each, window.start);
                                  return session && session == find_window(each, previous->start);
                                });
    previous = &window;
  }
  return windows;
}

bool is_retained(const Window& window) {
  return std::ranges::all_of(window.segments, [](const Segments& segments) {
    return segments.empty() || segments.front().is_retained();
  });
}

void add_unrecorded_host(NodeAddress host, RunHistory& history) {
  RecordFile& file = history.files.emplace_back(RecordFile{host});
  HistoryWriter(&file.contents).close();
  history.unrecorded_hosts.push_back(host.index);
}

RunHistory load_window(const Window& window) {
  RunHistory history{summarize_window(window)};
  for (const Segments& segments : window.segments) append_files(segments, history);
  add_unrecorded_hosts(window, history);
  add_unrecorded_access_nodes(window, history);
  history.unobserved_periods = window.unobserved_periods;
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
          next.gap_start = previous.precedes_gap ? previous.summary.end : previous.gap_start;
          next.gap_end = previous.precedes_gap ? segment.summary.start : previous.gap_end;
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

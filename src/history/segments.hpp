// The history of a cluster that keeps running. See docs/history.md.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <vector>

#include "history/output_directory.hpp"

namespace skylease::history {

/// Whether `directory` was written by `skylease up`.
bool is_state_directory(const std::filesystem::path& directory);
std::filesystem::path get_segments_path(const std::filesystem::path& state_directory);
OutputDirectory get_segment_directory(const std::filesystem::path& state_directory,
                                      std::uint64_t number);
/// Returns the numbers of all segments, ascending. An incomplete segment has no summary.
std::vector<std::uint64_t> list_segment_numbers(const std::filesystem::path& state_directory);

/// Returns nothing for a segment that is incomplete, or that a power loss or retention has hit.
std::optional<RunSummary> read_segment_summary(const OutputDirectory& segment);

struct Segment {
  OutputDirectory directory;
  RunSummary summary;
};

/// A period in which all terminal hosts recorded, and that is short enough to be checked at once.
struct Window {
  Time start{};
  Time end{};
  /// For each machine, the segments that overlap the period. The first list is not empty.
  std::vector<std::vector<Segment>> segments;
  /// A `kill` for each node of a machine, wherever that machine has no history.
  std::vector<FaultRecord> outages;
};

/// Returns the windows of the complete segments in order of time. `state_directories` has one
/// entry per machine.
std::vector<Window> list_windows(std::span<const std::filesystem::path> state_directories);
/// Returns false once a running cluster has begun to delete one of the segments.
bool is_retained(const Window& window);
RunHistory load_window(const Window& window);

struct LinkedSegment : Segment {
  bool continues_previous = false;  ///< Its opening rows repeat the state of the previous segment.
  bool is_continued = false;        ///< The next segment repeats its closing rows.
  bool precedes_gap = false;        ///< The machine has a later segment that does not continue it.
};

/// Returns each segment of `windows` once, in order of time.
std::vector<LinkedSegment> link_segments(std::span<const Window> windows);
/// Returns each fault of `windows` once. One that a later window does not continue ends with its
/// last window.
std::vector<FaultRecord> join_faults(std::span<const Window> windows);

}  // namespace skylease::history

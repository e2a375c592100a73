// The history of a cluster that keeps running. See docs/history.md.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "history/checkpoint.hpp"

namespace skylease::history {

/// Whether `directory` was written by `skylease up`.
bool is_state_directory(const std::filesystem::path& directory);
std::filesystem::path get_segments_path(const std::filesystem::path& state_directory);
OutputDirectory get_segment_directory(const std::filesystem::path& state_directory,
                                      std::uint64_t number);
/// Returns the numbers of all segments, ascending. An incomplete segment has no summary.
std::vector<std::uint64_t> list_segment_numbers(const std::filesystem::path& state_directory);

/// Whether segment `first_number` or a later one is complete.
bool has_complete_segment(const std::filesystem::path& state_directory, std::uint64_t first_number);

/// Returns nothing for a segment that is incomplete, or that a power loss or retention has hit.
std::optional<RunSummary> read_segment_summary(const OutputDirectory& segment);

/// A complete segment, or an incomplete one up to its checkpoint.
struct Segment {
  std::vector<RecordFile> list_record_files() const;
  std::string read_serialized_scenario() const;
  /// Returns false once a running cluster has begun to delete it.
  bool is_retained() const;
  /// Returns the lowest number of a segment that can have rows after `summary.end`.
  std::uint64_t get_following_number() const { return checkpoint ? number : number + 1; }

  OutputDirectory directory;
  RunSummary summary;
  std::uint64_t number = 0;
  std::shared_ptr<const SegmentCheckpoint> checkpoint;  ///< Null for a complete segment.
};

using Segments = std::vector<Segment>;

/// Running machines complete their segments one after another.
inline constexpr Duration max_completion_skew = 2s;

/// Returns them in order of time. Throws InputError unless `state_directory` is one.
Segments read_checkable_segments(const std::filesystem::path& state_directory);
/// Whether the last of `segments` has the file of a node with `role`.
bool has_role(const Segments& segments, Role role);

/// A period in which the same terminal hosts recorded, and that is short enough to be checked at
/// once.
struct Window {
  Time start{};
  Time end{};
  /// For each machine, the segments that overlap the period. At least one list is not empty.
  std::vector<std::vector<Segment>> segments;
  /// A `kill` for each node of a machine, wherever that machine has no history.
  std::vector<FaultRecord> outages;
  /// Some terminal host recorded from the previous window to this one.
  bool continues_previous = false;
  std::vector<std::pair<Time, Time>> unobserved_periods;  ///< As in `RunHistory`.
  std::vector<std::string> machine_names;                 ///< As in `RunSummary`.
};

/// Returns the windows of the checkable segments in order of time. `state_directories` has one
/// entry per machine.
std::vector<Window> list_windows(std::span<const std::filesystem::path> state_directories);
/// Returns false once a running cluster has begun to delete one of the segments.
bool is_retained(const Window& window);
/// Adds an empty file for the terminal host `host`, and lists it in `history.unrecorded_hosts`.
void add_unrecorded_host(NodeAddress host, RunHistory& history);
/// Throws InputError if a terminal host has a file in only some of its machine's segments.
RunHistory load_window(const Window& window);

struct LinkedSegment : Segment {
  bool continues_previous = false;  ///< Its opening rows repeat the state of the previous segment.
  bool is_continued = false;        ///< The next segment repeats its closing rows.
  bool precedes_gap = false;        ///< The machine has a later segment that does not continue it.
  /// The end of the machine's last segment before the latest gap. Its closing rows have the links
  /// and grants that had started by then.
  std::optional<Time> gap_start;
  Time gap_end{};
};

/// Returns each segment of `windows` once, in order of time.
std::vector<LinkedSegment> link_segments(std::span<const Window> windows);
/// Returns each fault of `windows` once. One that a later window does not continue ends with its
/// last window.
std::vector<FaultRecord> join_faults(std::span<const Window> windows);

}  // namespace skylease::history

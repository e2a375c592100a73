// The periods in which a state directory has no history. See docs/history.md.
#pragma once

#include "history/segments.hpp"

namespace skylease::history {

/// A period in which one machine has no checkable segment.
struct RecordingGap {
  std::filesystem::path state_directory;
  Time start{};
  Time end = infinite_time;
  std::string cause;
  /// False before the retained history, after the cluster's last segment, and while a machine
  /// without terminal hosts was stopped.
  bool prevents_pass = false;
  /// With `prevents_pass`, the files of the machine's terminal hosts just before and after the gap.
  std::vector<RecordFile> adjacent_host_files;
};

/// Returns the gaps in order of time. Those that retention has caused start with `windows`.
std::vector<RecordingGap> list_recording_gaps(
    std::span<const std::filesystem::path> state_directories, std::span<const Window> windows);

}  // namespace skylease::history

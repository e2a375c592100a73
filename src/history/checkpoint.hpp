// Checkpoints make the open segment of a state directory checkable after a crash. See
// journal/history-writes.md.
#pragma once

#include <optional>

#include "history/output_directory.hpp"

namespace skylease::history {

/// The checkable part of a segment that was not completed.
struct SegmentCheckpoint {
  RunSummary summary;  ///< `end` is the time up to which `files` have all rows.
  std::string serialized_scenario;
  std::vector<RecordFile> files;
};

std::filesystem::path get_checkpoint_path(std::filesystem::path record_path);
/// Returns the directory with the launcher's summary and scenario of the open `segment`.
OutputDirectory get_checkpoint_directory(const OutputDirectory& segment);

/// Returns the contents of a terminal host's checkpoint file. At `time`, its record file had
/// `record_byte_count` bytes, and `closing_blocks` would have ended it.
std::string encode_host_checkpoint(Time time, std::uint64_t record_byte_count,
                                   std::string_view closing_blocks);

/// Returns nothing if a checkpoint of `segment` is missing, or if any of its files is damaged.
std::optional<SegmentCheckpoint> read_checkpoint(const OutputDirectory& segment);

}  // namespace skylease::history

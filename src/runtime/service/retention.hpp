// Bounds the history and the logs of a state directory.
#pragma once

#include <cstdint>
#include <deque>
#include <filesystem>
#include <optional>

#include "history/output_directory.hpp"
#include "runtime/system/task_thread.hpp"

namespace skylease::runtime {

struct RetentionLimits {
  std::uint32_t segment_s = 60;
  std::uint32_t history_s = 86'400;
  std::uint32_t history_mib = 4096;  ///< Of the segments before the current one.
  std::uint32_t log_kib = 512;       ///< A larger log is rotated.
};

/// Creates, completes and deletes history segments. `history` in the state directory is a symbolic
/// link into the current one, so nodes need not know its number.
class SegmentStore {
 public:
  /// Opens the first segment of a new session.
  SegmentStore(OutputDirectory state_directory, const RetentionLimits& limits);

  /// Directs new record files to a new segment. Returns the number of the previous one.
  std::uint64_t open_segment();
  std::uint64_t get_current_number() const { return current_number_; }
  /// Stores `summary` of the current segment so far, on another thread. Does nothing while the
  /// previous call is unfinished, and ignores I/O errors.
  void write_checkpoint(RunSummary summary);
  /// Makes segment `number` checkable. Its terminal hosts must have closed their files.
  void complete_segment(std::uint64_t number, RunSummary summary);
  /// Leaves segment `number` without a summary, and starts a new session.
  void abandon_segment(std::uint64_t number, Time end);
  /// Deletes the segments beyond the limits, except the last two. Needs no free space.
  void delete_expired_segments(Time now);
  /// The same for a state directory whose launcher has not opened a segment yet.
  static void delete_expired_segments(OutputDirectory state_directory,
                                      const RetentionLimits& limits, Time now);

 private:
  struct Entry {
    std::uint64_t number = 0;
    std::uint64_t byte_count = 0;
    Time end{};
  };

  struct WithoutNewSegment {};

  SegmentStore(OutputDirectory state_directory, const RetentionLimits& limits, WithoutNewSegment);
  OutputDirectory get_segment(std::uint64_t number) const;
  void retain_segment(const Entry& entry);

  OutputDirectory root_;
  RetentionLimits limits_;
  std::deque<Entry> entries_;
  std::uint64_t total_bytes_ = 0;
  std::uint64_t current_number_ = 0;
  std::uint64_t session_ = 0;
  std::optional<TaskThread> checkpoint_thread_;  ///< Starts with the first checkpoint.
  TaskThread::Sequence checkpoint_sequence_ = 0;
};

/// If the log at `path` exceeds the limit, moves its last part to `path`.1 and empties it. Its
/// writer must have opened it for appending.
void rotate_log(const std::filesystem::path& path, const RetentionLimits& limits);

}  // namespace skylease::runtime

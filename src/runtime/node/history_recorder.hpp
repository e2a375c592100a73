#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "history/history_writer.hpp"
#include "runtime/system/task_thread.hpp"

namespace skylease::runtime {

/// After this time, a node starts although the disk has not created its log or its record file.
inline constexpr Duration file_creation_timeout = 1s;

/// Decides when the rows of a node process reach its record file, and writes them on `thread`.
/// An I/O error is logged and discards the rest of that file, so a full disk does not stop service.
class HistoryRecorder {
 public:
  /// Creates or truncates `path` before it returns.
  HistoryRecorder(TaskThread& thread, Role role, const std::filesystem::path& path);
  HistoryRecorder(const HistoryRecorder&) = delete;
  HistoryRecorder& operator=(const HistoryRecorder&) = delete;

  HistoryWriter& get_writer() { return writer_; }

  /// Call it before datagrams are sent. `has_timer` is whether another call will follow without
  /// further input.
  void write_due_rows(Time now, bool has_timer);
  /// Ends the file and continues in a new one at `path`.
  void rotate_file(std::filesystem::path path);
  /// Whether a terminal host should call `write_checkpoint`.
  bool is_checkpoint_due(Time now);
  /// Stores the rows that `record_closing_rows` adds beside the file, as the end that it has at
  /// `now`.
  void write_checkpoint(Time now, const std::function<void()>& record_closing_rows);
  /// Whether the previous file still lacks its end marker.
  bool is_rotating() { return !thread_.is_complete(rotation_sequence_); }
  /// Whether the current or the previous file has had an I/O error.
  bool is_failing() const;
  /// Ends the file, and waits until the kernel has all of it. Throws `std::runtime_error` if it has
  /// had an I/O error.
  void close_file();

 private:
  class File;

  void submit_encoded_rows();

  TaskThread& thread_;
  Role role_;
  std::shared_ptr<File> file_;
  std::shared_ptr<File> previous_file_ = file_;
  std::string encoded_rows_;
  HistoryWriter writer_{&encoded_rows_};
  Time next_flush_time_ = Time::min();
  TaskThread::Sequence last_sequence_ = 0;
  TaskThread::Sequence rotation_sequence_ = 0;
  Time next_checkpoint_time_ = Time::zero();
  TaskThread::Sequence checkpoint_sequence_ = 0;
};

}  // namespace skylease::runtime

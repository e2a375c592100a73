#pragma once

#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <optional>
#include <span>
#include <thread>
#include <vector>

#include "core/node.hpp"
#include "runtime/directories/data_directory.hpp"
#include "runtime/system/posix.hpp"

namespace skylease::runtime {

struct WriteResult {
  std::uint64_t id = 0;
  bool succeeded = false;

  bool operator==(const WriteResult&) const = default;
};

struct DiskFaults {
  Duration sync_duration{};
  bool is_full = false;
};

/// Performs durable writes on its own thread, in order of submission. Consecutive
/// appends to one file share a sync. Destruction discards the writes that have not started.
/// An append fails unless the file is as this writer left it, or found it at its construction.
class DiskWriter {
 public:
  /// `backup_directory` takes the files for which `storage::is_backup_file` holds. No other
  /// writer may use either directory, because all replacements share one temporary file.
  DiskWriter(std::filesystem::path directory, std::filesystem::path backup_directory);
  explicit DiskWriter(const std::filesystem::path& directory) : DiskWriter(directory, directory) {}

  /// The descriptor is readable while `take_results` has results.
  int get_descriptor() const { return result_event_.get(); }
  void submit_write(DiskWrite write);
  std::vector<WriteResult> take_results();
  /// Whether the results of all writes have been taken.
  bool is_idle() const { return pending_count_ == 0; }
  /// Takes the results of all writes. Throws `std::runtime_error` if one has failed, or
  /// if none completes within `timeout`.
  void wait_until_idle(std::optional<Duration> timeout = std::nullopt);
  void set_faults(DiskFaults faults);

 private:
  std::filesystem::path get_path(const DiskWrite& write) const;
  void run_thread(const std::stop_token& stop);
  bool commit_group(std::span<const DiskWrite> group, bool is_full);
  void append_to_file(std::span<const DiskWrite> group);
  void replace_file(const DiskWrite& write);

  std::filesystem::path directory_;
  std::filesystem::path backup_directory_;
  std::map<std::filesystem::path, FileVersion> versions_;  ///< Only for the writer's thread.
  FileDescriptor result_event_;
  std::size_t pending_count_ = 0;  ///< The writer's thread does not use it.
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::vector<DiskWrite> writes_;
  std::vector<WriteResult> results_;
  std::error_code last_error_;  ///< Of the last system call that failed.
  DiskFaults faults_;
  std::jthread thread_;
};

}  // namespace skylease::runtime

#pragma once

#include <atomic>
#include <filesystem>

#include "core/time.hpp"

namespace skylease::runtime {

/// Gives a stopped replica an empty data directory, unless it is cancelled first. The old files
/// stay in the directory under other names, until `delete_replaced_files`. Thread-safe.
class DiskReplacement {
 public:
  /// `epoch` becomes part of the names of the old files.
  DiskReplacement(std::filesystem::path directory, Epoch epoch)
      : directory_(std::move(directory)), epoch_(epoch) {}

  /// Can block on the disk. Leaves no effect if `try_cancel` succeeds before it returns.
  void rename_files();
  /// Returns false if `rename_files` has taken effect.
  bool try_cancel();

 private:
  enum class State : std::uint8_t { pending, completed, cancelled };

  const std::filesystem::path directory_;
  const Epoch epoch_;
  std::atomic<State> state_ = State::pending;
};

/// Deletes the old files of each `DiskReplacement` of `directory`.
void delete_replaced_files(const std::filesystem::path& directory);

}  // namespace skylease::runtime

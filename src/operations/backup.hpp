// Backups of a state directory. See docs/operations.md.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "core/time.hpp"

namespace skylease::operations {

struct BackupSummary {
  std::string time;  ///< The wall-clock time of the backup, in RFC 3339.
  std::size_t file_count = 0;
  std::uint64_t byte_count = 0;
};

/// Copies what a crash of the machine at one instant would leave, without history and logs. The
/// cluster may be running. Throws InputError unless `backup_directory` is absent or empty.
BackupSummary create_backup(const std::filesystem::path& state_directory,
                            const std::filesystem::path& backup_directory, Duration timeout);

/// Throws InputError, before it writes, if the backup is damaged or `state_directory` is not empty.
/// With `host_name`, it restores only what all machines share, for a new or replaced host.
BackupSummary restore_backup(const std::filesystem::path& backup_directory,
                             const std::filesystem::path& state_directory,
                             const std::optional<std::string>& host_name, bool is_new_host);

/// Saves a state directory whose nodes are stopped to a backup inside it, and returns that path.
std::filesystem::path create_upgrade_backup(const std::filesystem::path& state_directory);

}  // namespace skylease::operations

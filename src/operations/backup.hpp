// Backups of a state directory. See docs/operations.md.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/time.hpp"

namespace skylease::operations {

struct BackupSummary {
  std::string time;  ///< The wall-clock time of the backup, in RFC 3339.
  std::size_t file_count = 0;
  std::uint64_t byte_count = 0;
  // These are empty for a cluster without `--host`, and after a restore.
  std::vector<std::string> hosts;
  std::map<std::string, std::string> omitted_hosts;  ///< With the reason.
  /// What confirmed data the backup can lack, each with its remedy. It can still be restored.
  std::vector<std::string> defects;
};

/// Copies the `runtime::StateSnapshot` of every machine. Without a running launcher, it reaches
/// only this one. Throws InputError unless `backup_directory` is absent or empty.
BackupSummary create_backup(const std::filesystem::path& state_directory,
                            const std::filesystem::path& backup_directory, Duration timeout);

struct RestoreTarget {
  /// A replaced or new host gets only what all machines share.
  enum class Kind : std::uint8_t { stored_host, replaced_host, new_host };

  Kind kind = Kind::stored_host;
  std::optional<std::string> host_name;  ///< By default, the machine that wrote the backup.
};

/// Throws InputError, before it writes, if the backup is damaged or `state_directory` is not empty.
BackupSummary restore_backup(const std::filesystem::path& backup_directory,
                             const std::filesystem::path& state_directory,
                             const RestoreTarget& target);

/// Saves a state directory whose nodes are stopped to a backup inside it, and returns that path.
std::filesystem::path create_upgrade_backup(const std::filesystem::path& state_directory);

}  // namespace skylease::operations

// Whether a backup is complete without the replicas that it lacks.
#pragma once

#include <filesystem>
#include <map>
#include <optional>

namespace skylease::operations {

/// Returns the directory of the backup that holds the files of `host_name`. The machine that wrote
/// the backup has an empty name here.
std::filesystem::path get_host_subdirectory(const std::string& host_name);

/// Describes a replica that the backup lacks, and whose group has no majority of intact logs in it.
/// Without one, every committed entry is in the backup. Only the replicas in `read_errors`, by
/// their data directory in a state directory, and those of `host_errors` count as lacking.
std::optional<std::string> find_lost_majority(
    const std::filesystem::path& backup_directory,
    const std::map<std::string, std::string>& read_errors,
    const std::map<std::string, std::string>& host_errors);

/// The same for logs that the backup could read, but that are corrupt, missing or started empty.
std::optional<std::string> find_damaged_majority(const std::filesystem::path& backup_directory);

}  // namespace skylease::operations

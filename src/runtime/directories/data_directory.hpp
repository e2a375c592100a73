// Operations on the whole data directory of a node.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <string_view>
#include <vector>

#include "core/node.hpp"
#include "runtime/system/posix.hpp"

namespace skylease::runtime {

/// Holds a replacement until it is complete. It is no part of the node's files.
inline constexpr std::string_view temporary_file_name = ".replacement";
/// In the name of a file that a `DiskReplacement` has kept. It is no part of the node's files.
inline constexpr std::string_view replaced_file_infix = ".replaced-";

bool is_replaced_file(const std::filesystem::path& path);

/// Identifies the contents of a file that is only appended to or replaced.
struct FileVersion {
  ino_t inode = 0;
  off_t size = 0;

  bool operator==(const FileVersion&) const = default;
};

std::map<std::string, FileVersion> list_files(const std::filesystem::path& directory);
FileVersion get_file_version(const FileDescriptor& file);

/// Renames each file whose medium fails a read, so that it counts as lost. Returns the new paths.
std::vector<std::filesystem::path> set_aside_unreadable_files(
    const std::filesystem::path& directory);

/// Also syncs the files: a killed process can have left data in the page cache only, and the node
/// treats what it reads as durable.
DiskImage read_data_directory(const std::filesystem::path& directory);

/// Saves a state that `directory` had during the call, even while a `DiskWriter` changes it. The
/// cost does not depend on the size of the files.
void copy_data_directory(const std::filesystem::path& directory, const std::filesystem::path& copy);
/// Restores the state that `copy_data_directory` saved in `copy`.
void revert_data_directory(const std::filesystem::path& directory,
                           const std::filesystem::path& copy);
void erase_data_directory(const std::filesystem::path& directory);
/// Moves the files of a stopped node from `directory` to the new directory `archive`.
void archive_data_directory(const std::filesystem::path& directory,
                            const std::filesystem::path& archive);

/// The contents that a file had when it was opened, although it is appended to or replaced.
struct FrozenFile {
  FileDescriptor descriptor;
  std::size_t size = 0;

  std::string read_bytes(std::size_t offset = 0, std::size_t max_count = SIZE_MAX) const;
};

/// Returns the files in `list_directories()` that `is_included` accepts, as they all were at one
/// instant, even while `DiskWriter`s change them. Throws `std::runtime_error` if it finds no
/// instant without a write within `timeout`.
std::map<std::filesystem::path, FrozenFile> open_consistent_files(
    const std::function<std::vector<std::filesystem::path>()>& list_directories,
    const std::function<bool(const std::filesystem::path&)>& is_included, Duration timeout);

}  // namespace skylease::runtime

// How a starting node treats a file with a bad sector.
#pragma once

#include <filesystem>
#include <string_view>
#include <system_error>
#include <thread>

#include "core/node.hpp"

namespace skylease::runtime {

/// Ends the name of a link that keeps an unreadable file after its node has replaced it. The link
/// is no part of the node's files.
inline constexpr std::string_view unreadable_extension = ".unreadable";

/// Reads the whole file.
std::error_code find_file_read_error(const std::filesystem::path& path);

/// As `read_data_directory`, but a file whose reads keep failing with a media error is empty in the
/// result, which every log format takes for damage. A replica's log that is readable again first
/// replaces its successor, if that is still empty.
DiskImage load_node_files(const std::filesystem::path& directory);

/// Sends SIGTERM to this process once `load_node_files` would restore a log in `directory`.
std::jthread watch_unreadable_log(const std::filesystem::path& directory);

}  // namespace skylease::runtime

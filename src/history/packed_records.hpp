// The small record files of a segment, stored as one file. See journal/history-writes.md.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <string_view>

#include "history/output_directory.hpp"

namespace skylease::history {

/// A program that cannot read it refuses this name, and so does not miss the files in it.
inline constexpr std::string_view pack_name = "packed.records";

/// Returns true if `pack_record_files` can remove `file` once its writer has closed it.
bool is_packable(const RecordFile& file);
/// Moves the packable, closed files of `segment` into its pack. It must have no pack yet. After an
/// I/O error, the files stay as they are.
void pack_record_files(const OutputDirectory& segment);
/// Returns the contents by file name. Throws InputError.
std::map<std::string, std::string> read_pack(const std::filesystem::path& path);

}  // namespace skylease::history

// Reads the files of a terminal host. terminal_log.proto has their format.
#pragma once

#include <array>

#include "core/node.hpp"
#include "terminal/terminal.hpp"
#include "terminal_host/terminal_log.pb.h"

namespace skylease::terminal_host {

/// Version 3 added names, fleets and deletions, so a record of version 2 needs no conversion.
inline constexpr std::uint32_t log_format_version = 3;
/// Two copies of one log. See storage/backup_files.hpp.
inline constexpr std::array log_file_names{"terminals.log", "terminals.log.backup"};
inline constexpr std::array version_1_file_names{"admissions.bin", "external.bin"};

/// Returns the bytes of `record` in a log. `encoded_rows` are further rows of it.
std::string encode_log_record(const wire::TerminalLogRecord& record,
                              std::string_view encoded_rows = {});

/// Returns the concatenated records from the newest snapshot on, each from either copy of the log.
/// Without a copy, it converts the files of version 1, if there are any. Throws InputError if the
/// files belong to other users or another version, or if one of those records is valid in no copy.
wire::TerminalLogRecord read_terminal_log(const DiskImage& disk, terminal::UserRange users);

}  // namespace skylease::terminal_host

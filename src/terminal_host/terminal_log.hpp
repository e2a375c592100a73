// Reads the files of a terminal host. terminal_log.proto has their format.
#pragma once

#include <array>

#include "core/errors.hpp"
#include "core/node.hpp"
#include "terminal/terminal.hpp"
#include "terminal_host/terminal_log.pb.h"

namespace skylease::terminal_host {

/// Versions 2 and 3 have `external_terminals`, and version 4 the cached rows of the registry.
inline constexpr std::uint32_t log_format_version = 4;
/// Two copies of one log. See storage/backup_files.hpp.
inline constexpr std::array log_file_names{"terminals.log", "terminals.log.backup"};
inline constexpr std::array version_1_file_names{"admissions.bin", "external.bin"};

/// A record that is needed is valid in neither copy.
class DamagedLogError : public InputError {
 public:
  using InputError::InputError;
};

/// Returns the bytes of `record` in a log.
std::string encode_log_record(const wire::TerminalLogRecord& record);

/// Returns the concatenated records from the newest snapshot on, each from either copy of the log.
/// Without a copy, it converts the files of version 1, if there are any. Throws InputError if the
/// files belong to other users or another version, and DamagedLogError.
wire::TerminalLogRecord read_terminal_log(const DiskImage& disk, terminal::UserRange users);

}  // namespace skylease::terminal_host

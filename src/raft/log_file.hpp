// The format of a replica's file: a header, a snapshot and log updates, each a checksummed record.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "raft/log.hpp"

namespace skylease::raft {

inline constexpr const char* log_file_name = "raft.log";
/// Version 2 added memberships.
inline constexpr std::uint32_t log_file_version = 2;

enum class FileCondition : std::uint8_t {
  intact,
  torn,     ///< The last append is incomplete, as after a crash during a write.
  corrupt,  ///< Data that was once synced is missing or fails its checksum.
};

struct DecodedFile {
  PersistentState state;  ///< As of the last record before the first invalid one.
  FileCondition condition = FileCondition::corrupt;
  std::uint32_t version = log_file_version;
};

std::string encode_file(const PersistentState& state);
/// Returns the record that updates a file whose entries before `first_index` are current.
std::string encode_update(const PersistentState& state, Index first_index);
/// Throws `InputError` if `file` has a valid header with an unsupported version.
DecodedFile decode_file(std::string_view file);

}  // namespace skylease::raft

#include "raft/log_file.hpp"

#include <fmt/format.h>

#include "core/errors.hpp"
#include "raft/message.hpp"
#include "storage/checksummed_records.hpp"

namespace skylease::raft {
namespace {

using storage::append_record;
using storage::RecordReader;

/// Returns false, and changes nothing, if `update` cannot follow `state`.
bool apply_update(PersistentState& state, const wire::LogUpdate& update) {
  if (update.term() < state.term || update.first_index() <= state.commit_index ||
      update.first_index() > state.log.get_last_index() + 1 ||
      update.commit_index() < state.commit_index ||
      update.commit_index() >= update.first_index() + update.entries_size() ||
      !std::all_of(update.entries().begin(), update.entries().end(), is_valid_entry)) {
    return false;
  }
  state.term = update.term();
  state.data_lost = update.data_lost();
  state.commit_index = update.commit_index();
  state.log.truncate_after(update.first_index() - 1);
  for (const wire::Entry& entry : update.entries()) {
    state.log.append_entry(decode_entry(entry));
  }
  return true;
}

FileCondition read_updates(RecordReader& reader, std::size_t file_bytes, PersistentState& state) {
  // The first update is part of an atomic replacement, so it cannot be torn.
  bool appended = false;
  do {
    const std::string_view tail = reader.get_remainder();
    const auto update = reader.parse_record<wire::LogUpdate>();
    if (!update && appended &&
        (reader.is_remainder_zero() ||
         storage::is_interrupted_append(tail, file_bytes - tail.size()))) {
      return FileCondition::torn;
    }
    if (!update || !apply_update(state, *update)) return FileCondition::corrupt;
    appended = true;
  } while (!reader.is_at_end());
  return FileCondition::intact;
}

}  // namespace

std::string encode_file(const PersistentState& state) {
  const Snapshot& snapshot = *state.snapshot;
  wire::FileHeader header;
  header.set_version(log_file_version);
  header.set_snapshot_index(snapshot.position.index);
  header.set_snapshot_term(snapshot.position.term);
  if (snapshot.membership) *header.mutable_membership() = encode_membership(*snapshot.membership);
  const std::string update = encode_update(state, snapshot.position.index + 1);

  std::string file;
  append_record(file, header.SerializeAsString());
  file.reserve(file.size() + storage::record_header_bytes + snapshot.data.size() + update.size());
  append_record(file, snapshot.data);
  file.append(update);
  return file;
}

std::string encode_update(const PersistentState& state, Index first_index) {
  wire::LogUpdate update;
  update.set_term(state.term);
  update.set_data_lost(state.data_lost);
  update.set_commit_index(state.commit_index);
  update.set_first_index(first_index);
  for (Index index = first_index; index <= state.log.get_last_index(); ++index) {
    *update.add_entries() = encode_entry(state.log.get_entry(index));
  }
  std::string record;
  append_record(record, update.SerializeAsString());
  return record;
}

DecodedFile decode_file(std::string_view file) {
  DecodedFile decoded;
  // An update also parses as a header, with its term as the version. No header has `first_index`.
  const auto leading_update = RecordReader(file).parse_record<wire::LogUpdate>();
  if (leading_update && leading_update->first_index() != 0) return decoded;
  RecordReader reader(file);
  const auto header = reader.parse_record<wire::FileHeader>();
  if (!header) return decoded;
  if (header->version() == 0 || header->version() > log_file_version) {
    throw InputError(fmt::format("{}: format version {} is not supported; expected 1 to {}",
                                 log_file_name, header->version(), log_file_version));
  }
  decoded.version = header->version();
  const auto snapshot_data = reader.read_record();
  if (!snapshot_data || has_invalid_membership(*header)) return decoded;

  const LogPosition position{header->snapshot_term(), header->snapshot_index()};
  PersistentState& state = decoded.state;
  state.snapshot = std::make_shared<Snapshot>(
      Snapshot{position, std::string(*snapshot_data), read_membership(*header)});
  state.term = std::max(state.term, position.term);
  state.commit_index = position.index;
  state.log = Log(position);
  decoded.condition = read_updates(reader, file.size(), state);
  return decoded;
}

}  // namespace skylease::raft

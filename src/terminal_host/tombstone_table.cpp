#include "terminal_host/tombstone_table.hpp"

#include <algorithm>

#include "core/errors.hpp"

namespace skylease::terminal_host {

void TombstoneTable::add_tombstone(const wire::ExternalTerminal& settings,
                                   const wire::StoredAdmission& admission) {
  wire::TerminalLogRecord rows;
  *rows.add_admissions() = admission;
  *rows.add_external_terminals() = settings;
  const std::string bytes = rows.SerializeAsString();
  const std::size_t index = users_.get_index(to_id<UserId>(settings.user()));
  if (index >= entries_.size()) entries_.resize(index + 1);
  entries_[index] = {settings.revision(), static_cast<std::uint32_t>(bytes_.size()),
                     static_cast<std::uint32_t>(bytes.size())};
  bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
}

void TombstoneTable::append_rows(UserId user, std::string& bytes) const {
  const Entry& entry = entries_[users_.get_index(user)];
  bytes.resize(bytes.size() + entry.byte_count);
  std::copy_n(bytes_.begin() + entry.offset, entry.byte_count, bytes.end() - entry.byte_count);
}

const wire::TerminalLogRecord& TombstoneTable::decode_rows(UserId user) const {
  const std::uint32_t offset = entries_[users_.get_index(user)].offset;
  if (std::exchange(decoded_offset_, offset) != offset) {
    std::string bytes;
    append_rows(user, bytes);
    const bool is_valid = decoded_rows_.ParseFromString(bytes);
    SKYLEASE_ASSERT(is_valid);
  }
  return decoded_rows_;
}

}  // namespace skylease::terminal_host

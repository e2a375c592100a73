#pragma once

#include <boost/container/deque.hpp>
#include <optional>
#include <string>

#include "terminal/terminal.hpp"
#include "terminal_host/terminal_log.pb.h"

namespace skylease::terminal_host {

/// Stores the *tombstones* of a host: the encoded log rows of its deleted terminals, which are all
/// that remains of them. Each is a `wire::TerminalLogRecord` with one row of either kind.
class TombstoneTable {
 public:
  explicit TombstoneTable(terminal::UserRange users) : users_(users) {}

  void add_tombstone(const wire::ExternalTerminal& settings,
                     const wire::StoredAdmission& admission);
  void remove_tombstone(UserId user) { entries_[users_.get_index(user)] = {}; }
  bool contains_user(UserId user) const {
    return users_.get_index(user) < entries_.size() &&
           entries_[users_.get_index(user)].byte_count > 0;
  }
  /// Returns the user after the highest that has had a tombstone.
  std::uint32_t get_end_user() const { return users_.first_user + entries_.size(); }

  // These require a tombstone of `user`.
  std::int64_t get_revision(UserId user) const { return entries_[users_.get_index(user)].revision; }
  void append_rows(UserId user, std::string& bytes) const;
  /// The result is valid until a call for another user.
  const wire::TerminalLogRecord& decode_rows(UserId user) const;

 private:
  struct Entry {
    std::int64_t revision = 0;
    std::uint32_t offset = 0;  ///< In `bytes_`.
    std::uint32_t byte_count = 0;
  };

  /// Small blocks would fill the gaps between live terminals, and keep their pages resident.
  template <typename Element>
  using Deque = boost::container::deque<
      Element, void, boost::container::deque_options_t<boost::container::block_bytes<128 * 1024>>>;

  terminal::UserRange users_;
  Deque<Entry> entries_;  ///< By the index of a user.
  Deque<char> bytes_;
  mutable std::optional<std::uint32_t> decoded_offset_;
  mutable wire::TerminalLogRecord decoded_rows_;
};

}  // namespace skylease::terminal_host

#pragma once

#include <map>

#include "customer/customer_rows.hpp"
#include "customer/registry_calls.pb.h"
#include "terminal_host/terminal_log.pb.h"

namespace skylease::terminal_host {

/// A host's copy of its customers' rows, up to a cursor of the registry. A terminal that was stored
/// before the registry has a row of revision 0 until its import replaces that.
class CustomerCache {
 public:
  const customer::CustomerRows& get_rows() const { return rows_; }
  const wire::FeedCursor& get_cursor() const { return cursor_; }
  void set_cursor(const wire::FeedCursor& cursor) { cursor_ = cursor; }
  /// Includes the rows of deleted terminals.
  std::size_t get_row_count() const { return row_count_; }
  void store_row(const wire::Customer& row);
  /// Returns the user after the highest one in [first_user, end_user) that has a row.
  std::uint32_t get_next_user(std::uint32_t first_user, std::uint32_t end_user) const;
  wire::LegacyPage list_legacy_terminals(std::uint32_t first_user) const;

  /// Adds what `load_log` needs of `user`, if it has a row.
  void encode_user(UserId user, wire::TerminalLogRecord& record) const;
  /// Throws InputError if a row is invalid.
  void load_log(const wire::TerminalLogRecord& log);

 private:
  void convert_old_rows(const wire::TerminalLogRecord& log);

  customer::CustomerRows rows_;
  std::size_t row_count_ = 0;
  wire::FeedCursor cursor_;
  std::map<std::uint32_t, wire::LegacyTerminal> legacy_terminals_;
  /// The users that have a row while their successor has none.
  std::set<std::uint32_t> last_users_;
};

}  // namespace skylease::terminal_host

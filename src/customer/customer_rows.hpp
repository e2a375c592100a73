#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/identifiers.hpp"
#include "customer/customer.pb.h"

namespace skylease::customer {

/// Customer rows by user and by name. They are stored encoded, as logs and calls carry them. No
/// operation takes time in proportion to their number.
class CustomerRows {
 public:
  /// Returns an empty view if `user` has no row. It is valid until the row changes.
  std::string_view get_encoded_row(UserId user) const;
  bool contains(UserId user) const { return !get_encoded_row(user).empty(); }
  std::optional<wire::Customer> find_row(UserId user) const;
  /// Returns the first user with a row in [first_user, end_user).
  std::optional<UserId> find_next_user(std::uint32_t first_user, std::uint32_t end_user) const;
  /// Omits deleted terminals.
  std::vector<UserId> find_users(const std::string& name) const;
  /// Those of several terminals, which only an import can yield.
  const std::set<std::string>& get_duplicate_names() const { return duplicate_names_; }
  /// Omits deleted terminals.
  std::size_t get_terminal_count() const { return terminal_count_; }
  /// Returns the size of all encoded rows.
  std::size_t get_byte_count() const { return byte_count_; }

  /// `row` must have a position.
  void store_row(const wire::Customer& row);

 private:
  void index_name(const wire::Customer& row, bool is_added);

  std::map<std::uint32_t, std::vector<std::string>> blocks_;  ///< By their first user.
  std::set<std::pair<std::string, UserId>> names_;
  std::set<std::string> duplicate_names_;
  std::size_t terminal_count_ = 0;
  std::size_t byte_count_ = 0;
};

}  // namespace skylease::customer

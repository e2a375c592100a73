#pragma once

#include <map>
#include <ranges>
#include <string>
#include <string_view>

#include "customer/legacy_terminal.pb.h"

namespace skylease::controller {

/// The settings of external terminals that regions replicated before the registry existed. Nothing
/// adds to them, and only the registry's import reads them.
class TerminalCopyTable {
 public:
  /// Stores each copy in the serialized `LedgerBatch` that is newer than its user's.
  void apply_batch(std::string_view batch);
  /// Adds all copies to the serialized `LedgerBatch` in `snapshot`.
  std::string append_copies(std::string snapshot) const;
  /// True if the table has `copy`, or a newer one of its user.
  bool contains(const wire::TerminalCopy& copy) const;
  auto list_copies(std::uint32_t first_user, std::uint32_t end_user) const {
    return std::ranges::subrange(copies_.lower_bound(first_user), copies_.lower_bound(end_user)) |
           std::views::values;
  }

 private:
  std::map<std::uint32_t, wire::TerminalCopy> copies_;
};

}  // namespace skylease::controller

// A replica's part in layout changes. See docs/growth.md.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "controller/environment.hpp"
#include "controller/split_sweeper.hpp"
#include "membership/member_replacer.hpp"

namespace skylease::controller {

class LayoutService {
 public:
  explicit LayoutService(const Environment& environment) : environment_(environment) {}

  /// Makes a leader replace the members whose replacements are due in `epoch`.
  void request_replacements(Epoch epoch) const;
  /// `sweeper` is null unless this replica leads.
  wire::LayoutAnswer answer_query(const wire::LayoutQuery& query, const SplitSweeper* sweeper);

  /// Stores the changes at the start of a Raft entry or snapshot. Returns the rest, a ledger batch.
  std::string_view apply_changes(std::string_view bytes);
  std::string prepend_changes(std::string ledger_snapshot) const;

 private:
  /// Whether `change` is the first of its index, or follows a newer change than that one does.
  bool can_take_index(const wire::NumberedChange& change) const;

  const Environment& environment_;
  std::map<std::uint32_t, wire::NumberedChange> changes_;
  MemberReplacer replacer_{environment_.network, environment_.region, environment_.options.address,
                           environment_.replica};
};

}  // namespace skylease::controller

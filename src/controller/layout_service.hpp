// A replica's part in layout changes. See journal/growth.md.
#pragma once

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

 private:
  const Environment& environment_;
  MemberReplacer replacer_{environment_.network, environment_.region, environment_.options.address,
                           environment_.replica};
};

}  // namespace skylease::controller

#pragma once

#include <map>
#include <vector>

#include "registry/proposal_queue.hpp"

namespace skylease::registry {

/// Imports the rows that terminal hosts have and that `recover` or `restore` made the table lose.
/// See journal/lost-rows.md.
class LostRowImporter {
 public:
  LostRowImporter(const Environment& environment, ProposalQueue& proposals)
      : environment_(environment), proposals_(proposals) {}

  /// `has_compared_rows` is true if `instance` has had a complete page of this leader. An instance
  /// repeats its lost rows until it gets them back.
  void handle_poll(NodeAddress instance, const wire::FeedPoll& poll, bool has_compared_rows);
  /// While this is true, no change that sets a name may be proposed.
  bool is_importing() const { return is_importing_; }

 private:
  /// What the last poll of an instance has stated.
  struct Report {
    Time time{};
    std::vector<wire::Customer> rows;  ///< The first of its lost rows, by ascending user.
    std::uint32_t end_user = 0;        ///< It has no other lost row below this.
  };

  /// Returns the newest copy of each lost row that all running instances have reported on.
  std::vector<wire::Customer> select_rows(TerminalHostId host) const;
  /// Calls `action` once all operations that were proposed so far are applied.
  void wait_for_proposals(std::function<void()> action);
  void propose_rows(const std::vector<wire::Customer>& rows);

  const Environment& environment_;
  ProposalQueue& proposals_;
  Time start_time_ = environment_.get_time();
  std::map<NodeAddress, Report> reports_;
  bool is_importing_ = false;
};

}  // namespace skylease::registry

#pragma once

#include <vector>

#include "registry/proposal_queue.hpp"

namespace skylease::registry {

/// Imports the rows that terminal hosts have and that `recover` or `restore` made the table lose.
/// See journal/lost-rows.md.
class LostRowImporter {
 public:
  LostRowImporter(const Environment& environment, ProposalQueue& proposals)
      : environment_(environment), proposals_(proposals) {}

  /// Ignores `poll` during an import, because its host repeats the rows until it gets them back.
  void handle_poll(TerminalHostId host, const wire::FeedPoll& poll);
  /// While this is true, no change that sets a name may be proposed.
  bool is_importing() const { return is_importing_; }

 private:
  /// Calls `action` once all operations that were proposed so far are applied.
  void wait_for_proposals(std::function<void()> action);
  void propose_rows(const std::vector<wire::Customer>& rows);

  const Environment& environment_;
  ProposalQueue& proposals_;
  bool is_importing_ = false;
};

}  // namespace skylease::registry

#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/token_bucket.hpp"
#include "terminal/assessment.hpp"
#include "terminal/group_state.hpp"

namespace skylease::terminal {

/// Requests units directly from an access node while a terminal's planned grants fail.
class RestoreSender {
 public:
  explicit RestoreSender(GroupState& state) : state_(state) {}

  /// Starts, repeats, moves or undoes the terminal's restore.
  void update_restore(Terminal& terminal, const Assessment& assessment);
  /// Sends the rows that `update_restore` has produced. A congested host sends them once per epoch,
  /// unless a minimum needs a restore.
  void flush_requests();

 private:
  bool needs_restore(const Terminal& terminal, const Assessment& assessment);
  bool is_replaced_grant_usable(const Terminal& terminal);
  std::optional<Restore> make_request(const Terminal& terminal, const Link& link);
  std::optional<ActiveRestore> select_restore(const Terminal& terminal);
  bool take_request_token(const Terminal& terminal);
  bool send_request(const Terminal& terminal, const ActiveRestore& restore);
  void maintain_restore(Terminal& terminal, const Assessment& assessment);
  void retain_planned_grant(const Terminal& terminal, const Assessment& assessment);
  void undo_restore(Terminal& terminal);
  void repeat_undo(Terminal& terminal);

  GroupState& state_;
  /// Suffices for the loss of one node that all terminals of a host have a link to.
  TokenBucket best_effort_requests_{60'000, 200us};
  std::map<AccessNodeId, std::vector<Restore>> pending_rows_;
  Time next_flush_ = initial_time;
};

}  // namespace skylease::terminal

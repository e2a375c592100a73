#pragma once

#include "terminal/terminal_group.hpp"

namespace skylease::terminal_host {

/// Counts the epochs in which a minimum lacks unexpired grants although its last review found it
/// served, as on a stalled or overloaded host. It reads a bounded number of terminals per epoch:
/// all of a small host, and otherwise a sample that moves with the epoch.
class GrantAuditor {
 public:
  GrantAuditor(const terminal::TerminalGroup& terminals, UserId first_user)
      : terminals_(terminals), first_user_(first_user) {}

  /// Returns those user-epochs since the last call, up to and including `epoch`. Call before the
  /// first event of `epoch`, because a late map would renew the grants.
  std::uint64_t count_lost_epochs(Epoch epoch);
  /// Returns how many of those minimums there were in the epoch of the last call.
  std::uint64_t get_unserved_count() const { return unserved_count_; }

 private:
  /// Returns the first epoch in which the grants of `terminal` do not carry its minimum.
  Epoch find_end_of_service(const terminal::Terminal& terminal, Epoch epoch) const;

  const terminal::TerminalGroup& terminals_;
  UserId first_user_;
  std::optional<Epoch> last_epoch_;
  std::uint64_t unserved_count_ = 0;
};

}  // namespace skylease::terminal_host

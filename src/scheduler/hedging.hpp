// Extra leases for a user without service. See docs/scheduler.md.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "scheduler/candidates.hpp"

namespace skylease::scheduler {

/// A replacement link that fails costs another timeout and another plan, for which there may be no
/// leader. A user that waits for a plan therefore also gets *hedges*: small dedicated copies on
/// further access nodes, beyond its link limit too. Its terminal holds the links that work.
class Hedging {
 public:
  explicit Hedging(const Tunables& tunables) : tunables_(tunables) {}

  /// Starts, extends or ends the user's hedges. Returns true if its next plan must add or remove
  /// any.
  bool update_user(const UserState& user, Epoch epoch) {
    const bool is_waiting = waits_for_plan(user, epoch);
    return (is_waiting || !end_epochs_.empty()) && update_end_epoch(user, is_waiting, epoch);
  }
  void remove_user(UserId user) { end_epochs_.erase(user); }
  bool is_hedged(UserId user) const { return end_epochs_.contains(user); }

 private:
  bool waits_for_plan(const UserState& user, Epoch epoch) const {
    if (user.underserved) return user.has_minimum() || user.is_recovering(epoch);
    const auto is_lost = [&](const PlannedLink& link) {
      return user.avoids_node(link.node, epoch);
    };
    return user.is_recovering(epoch) &&
           (!tunables_.restore_leases || std::ranges::all_of(user.links, is_lost));
  }
  bool update_end_epoch(const UserState& user, bool is_waiting, Epoch epoch);

  const Tunables& tunables_;
  boost::unordered_flat_map<UserId, Epoch> end_epochs_;
};

/// Adds hedges to the allocated `links`.
void add_hedges(const UserState& user, std::span<const Candidate> candidates, PlannedLinks& links);

}  // namespace skylease::scheduler

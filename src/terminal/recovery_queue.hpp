#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "core/token_bucket.hpp"
#include "terminal/congestion_monitor.hpp"
#include "terminal/terminal_table.hpp"
#include "terminal/turn_queue.hpp"

namespace skylease::terminal {

/// True if `node` is silent with kept links, and the terminal awaits the grant of a later recovery.
inline bool is_covered_by_recovery(const Terminal& terminal, const NodeState& node) {
  return node.silence_time > node.return_time && terminal.recovery_time >= node.silence_time &&
         terminal.recovery_epoch && !terminal.had_recovery_grant;
}

/// Starts the recovery of each terminal that has lost a link: at once, or deferred for as long as
/// its deadline allows.
///
/// A cursor passes all terminals within a fixed time, however many recoveries are deferred. That
/// bounds both the wait of each recovery and their rate. Consecutive terminals share tiles and
/// access nodes, so this order also saves signal computations and datagrams.
///
/// Meanwhile `TurnQueue` requests turns, at a small part of the cost of a claim. A working turn
/// ends the recovery. In a *mass recovery*, which exceeds the budget of individual ones, an idle
/// terminal is reviewed only if turns cannot serve it. See journal/mass-recovery.md.
class RecoveryQueue final : private TurnQueue::Owner {
 public:
  RecoveryQueue(const HostClock& clock, Radio& radio, TerminalTable& terminals,
                const NodeTable& nodes, ReviewQueue& reviews, const CongestionMonitor& congestion,
                GroupClaimer& groups)
      : clock_(clock),
        radio_(radio),
        terminals_(terminals),
        nodes_(nodes),
        reviews_(reviews),
        congestion_(congestion),
        turns_(clock, radio, terminals, congestion, groups, *this),
        states_(terminals.get_users().user_count) {}

  void extend_users(std::uint32_t user_count) {
    states_.resize(user_count);
    turns_.extend_users(user_count);
  }
  /// Returns true if the users of the failed `node` are too many for individual recoveries.
  bool starts_mass_recovery(const NodeState& node);
  /// Recovers the users of `node`, which has stopped serving, without a review of the idle ones.
  void add_interrupted_users(const NodeState& node);
  /// The same for those that still hold their link, with the first turns after `turn_timeout`.
  void add_link_holders(AccessNodeId node);
  /// Recovers the users that keep their links to the silent `node`. Those with units on it do not
  /// wait for the cursor. `is_delayed` leaves a late node the time to cancel the recoveries.
  void add_users(NodeState& node, bool is_delayed);
  /// Recovers the users that no review has reached since the interruption of `node`. Turns serve
  /// the idle ones without a review.
  void add_unreviewed_users(const NodeState& node);
  /// Recovers the users that got units from `node_id` during its present silence, and have started
  /// no recovery since. A node without a gateway still grants claims, which ends their recoveries.
  void recover_grants_of_silence(AccessNodeId node_id);
  /// Call it when `node` serves again after it has caused recoveries.
  void resume_users(const NodeState& node) { turns_.resume_users(node); }
  /// Call it once per tick, and at `get_next_timer`.
  void start_recoveries();
  Time get_next_timer() const { return turns_.get_next_timer(); }
  void handle_group_grant(GroupGrant grant) { turns_.handle_group_grant(std::move(grant)); }
  /// Starts or defers the recovery that the end of `link` requires. The link is no longer held.
  void handle_link_end(Terminal& terminal, const Link& link, LinkEndReason reason);
  /// Ends the recovery that the units of `link` have served, before a map replaces them. A backlog
  /// can delay the next review until they are gone. The lapses of `link` must have been applied.
  void handle_grant_end(Terminal& terminal, const Link& link);
  /// Makes the terminal ask for a grant, even if it is idle, until it has had one that works.
  void start_recovery(Terminal& terminal);
  /// Starts or defers a recovery.
  bool request_recovery(Terminal& terminal);
  /// Starts a recovery if a held link's node or signal failed and returned since the last call.
  void recover_interrupted_links(Terminal& terminal);
  /// Notes that a link of the idle `user` was briefly interrupted, from `time` at the earliest.
  void add_idle_drop(UserId user, Time time);
  /// Starts a recovery of a terminal that waits for units, if a held link's map is overdue, or
  /// its demand began before the deadline of an idle drop.
  void recover_overdue_links(Terminal& terminal);
  std::uint64_t get_lost_link_count() const { return lost_link_count_; }

 private:
  enum class Deferral : std::uint8_t {
    none,
    tentative,  ///< For a kept link. It lapses if the node proves to have served throughout.
    definite
  };

  struct UserState {
    Deferral deferral = Deferral::none;
    bool is_due = false;  ///< The cursor has passed while the terminal waited for a turn.
  };

  /// The short interruptions of an idle user's links, whose deadlines overlap.
  struct IdleDrops {
    Time first_time{};
    Time expiry = initial_time;
  };

  bool needs_turn(Terminal& terminal) override;
  void handle_working_turn(Terminal& terminal) override;
  void handle_missed_turns(Terminal& terminal, bool is_urgent) override;

  bool is_mass_recovery() const { return clock_.get_time() < mass_recovery_end_; }
  void note_mass_recovery() { mass_recovery_end_ = clock_.get_time() + restore_deadline; }
  /// True if a grant on a renewing node works in the current epoch.
  bool has_working_grant(const Terminal& terminal) const;
  /// True if the held `link` has dropped since `time`, and no recovery has started since.
  bool has_missed_drop(const Terminal& terminal, const Link& link, Time time) const;
  UserState& get_state(UserId user) { return states_[terminals_.get_index(user)]; }
  /// Ends a deferral that the terminal no longer needs, and then returns true.
  bool try_cancel_deferral(const Terminal& terminal);
  void advance_cursor();
  /// Makes a report due, unless all lost links have returned meanwhile.
  void report_lost_links(Terminal& terminal);
  void defer_recovery(UserId user, Deferral deferral, bool is_delayed = false);
  void clear_deferral(UserId user);
  bool is_unrecovered(const Terminal& terminal, const Link& link) const;
  bool may_find_other_node(const Terminal& terminal);
  /// Makes the next report name the held links whose nodes send no maps as lost, but keeps them.
  void report_silent_links(Terminal& terminal);
  void try_recovery(Terminal& terminal);
  void add_lost_node(Terminal& terminal, AccessNodeId node);
  bool has_announcing_link(const Terminal& terminal) const;

  const HostClock& clock_;
  Radio& radio_;
  TerminalTable& terminals_;
  const NodeTable& nodes_;
  ReviewQueue& reviews_;
  const CongestionMonitor& congestion_;
  TurnQueue turns_;
  std::vector<UserState> states_;
  boost::unordered_flat_map<UserId, IdleDrops> idle_drops_;
  Time idle_drop_expiry_ = infinite_time;  ///< Of all of `idle_drops_`.
  std::size_t deferral_count_ = 0;         ///< Of the elements of `states_` that have a deferral.
  std::uint64_t lost_link_count_ = 0;
  std::uint32_t cursor_index_ = 0;
  Time cursor_time_ = infinite_time;  ///< Of its last advance. Infinite while nothing is deferred.
  Time mass_recovery_end_ = initial_time;
  /// Each individual recovery of an idle terminal can also cost a report, so the limit is the same.
  TokenBucket idle_recoveries_{congestion_.get_limits().loss_reports};
  TokenBucket early_recoveries_{congestion_.get_limits().early_recoveries};
  TokenBucket loss_reports_{congestion_.get_limits().loss_reports};
};

}  // namespace skylease::terminal

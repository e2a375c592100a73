#pragma once

#include <deque>
#include <vector>

#include "core/token_bucket.hpp"
#include "terminal/congestion_monitor.hpp"
#include "terminal/group_claimer.hpp"
#include "terminal/terminal_table.hpp"

namespace skylease::terminal {

inline constexpr Duration turn_sweep_duration = 160ms;
/// The wait for the next batch of requests, and two maps.
inline constexpr Duration turn_timeout = 3 * epoch_duration;
static_assert(turn_sweep_duration + 2 * turn_timeout <= recovery_sweep_duration);

/// Starts the recovery of each terminal that has lost a link: at once, or deferred for as long as
/// its deadline allows.
///
/// A cursor passes all terminals within a fixed time, however many recoveries are deferred. That
/// bounds both the wait of each recovery and their rate. Consecutive terminals share tiles and
/// access nodes, so this order also saves signal computations and datagrams.
///
/// A faster cursor first requests a turn for each idle terminal, at a small part of the cost of a
/// claim. A working turn ends the recovery. Otherwise the first cursor's deadline still holds.
class RecoveryQueue {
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
        groups_(groups),
        states_(terminals.get_users().user_count) {}

  void extend_users(std::uint32_t user_count) { states_.resize(user_count); }
  /// Recovers the users that keep their links to the silent `node`. Those with units on it do not
  /// wait for the cursor.
  void add_users(NodeState& node);
  /// Recovers the users that no review has reached since the interruption of `node`. Turns serve
  /// the idle ones without a review.
  void add_unreviewed_users(const NodeState& node);
  /// Recovers the users that got units from `node_id` during its present silence, and have started
  /// no recovery since. A node without a gateway still grants claims, which ends their recoveries.
  void recover_grants_of_silence(AccessNodeId node_id);
  /// Advances the cursors. Call it once per tick.
  void start_recoveries();
  void handle_group_grant(GroupGrant grant);
  /// Starts or defers the recovery that the end of `link` requires. The link is no longer held.
  void handle_link_end(Terminal& terminal, const Link& link, LinkEndReason reason);
  /// Ends the recovery that the units of `link` have served, before a map replaces them. A backlog
  /// can delay the next review until they are gone. The lapses of `link` must have been applied.
  void handle_grant_end(Terminal& terminal, const Link& link);
  /// Makes the terminal ask for a grant, even if it is idle, until it has had one that works.
  void start_recovery(Terminal& terminal);
  /// Starts or defers a recovery.
  bool request_recovery(Terminal& terminal);
  /// Starts a recovery if a held link's node stopped serving and returned since the last call.
  void recover_interrupted_links(Terminal& terminal);
  /// Starts a recovery of a terminal that waits for units, if a held link's map is overdue, or
  /// its demand began soon after a short interruption of that link.
  void recover_overdue_links(Terminal& terminal);
  std::uint64_t get_lost_link_count() const { return lost_link_count_; }

 private:
  enum class Deferral : std::uint8_t {
    none,
    tentative,  ///< For a kept link. It lapses if the node proves to have served throughout.
    definite
  };

  /// The progress of a deferred recovery through a group grant.
  enum class TurnPhase : std::uint8_t {
    untried,
    requested,
    granted,        ///< A map has named the terminal.
    awaits_repeat,  ///< That turn has not worked.
    denied,         ///< No map has named the terminal.
    failed          ///< Also if the terminal is not idle.
  };

  struct UserState {
    Deferral deferral = Deferral::none;
    TurnPhase phase = TurnPhase::untried;
    bool is_due = false;  ///< The slow cursor has passed while the terminal waited for a turn.

    bool awaits_turn() const { return phase != TurnPhase::untried && phase < TurnPhase::denied; }
  };

  /// Passes all users within `duration`.
  struct Cursor {
    /// Returns the number of users that have become due since the last call.
    std::int64_t take_due_count(Time now, std::int64_t user_count);

    Duration duration{};
    std::uint32_t index = 0;
    Time last_time = infinite_time;
  };

  UserState& get_state(UserId user) { return states_[terminals_.get_index(user)]; }
  /// Ends a deferral that the terminal no longer needs, and then returns true.
  bool try_cancel_deferral(const Terminal& terminal);
  /// Returns true if the terminal now waits for a turn.
  bool try_request_turn(Terminal& terminal);
  void request_turns();
  void expire_turns();
  void advance_slow_cursor();
  /// Returns true if it has made a report due, for a link that has not returned meanwhile.
  bool report_lost_links(Terminal& terminal);
  void defer_recovery(UserId user, Deferral deferral);
  void clear_deferral(UserId user);
  bool is_unrecovered(const Terminal& terminal, const Link& link) const;
  bool may_find_other_node(const Terminal& terminal);
  /// Makes the next report name the held links whose nodes send no maps as lost, but keeps them.
  void report_silent_links(Terminal& terminal);
  void try_recovery(Terminal& terminal);
  void add_lost_node(Terminal& terminal, AccessNodeId node);
  bool is_interrupted_since(const Link& link, Time time) const;
  bool has_announcing_link(const Terminal& terminal) const;

  const HostClock& clock_;
  Radio& radio_;
  TerminalTable& terminals_;
  const NodeTable& nodes_;
  ReviewQueue& reviews_;
  const CongestionMonitor& congestion_;
  GroupClaimer& groups_;
  std::vector<UserState> states_;
  std::size_t deferral_count_ = 0;  ///< Of the elements of `states_` that have a deferral.
  std::uint64_t lost_link_count_ = 0;
  Cursor slow_cursor_{recovery_sweep_duration};
  Cursor fast_cursor_{turn_sweep_duration};
  std::deque<std::pair<Time, UserId>> turn_timeouts_;  ///< In running time, ascending.
  TokenBucket early_recoveries_{congestion_.get_limits().early_recoveries};
  TokenBucket loss_reports_{congestion_.get_limits().loss_reports};
};

}  // namespace skylease::terminal

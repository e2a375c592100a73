#pragma once

#include <vector>

#include "core/token_bucket.hpp"
#include "terminal/congestion_monitor.hpp"
#include "terminal/terminal_table.hpp"

namespace skylease::terminal {

/// Starts the recovery of each terminal that has lost a link: at once, or deferred for as long as
/// its deadline allows.
///
/// A cursor passes all terminals within a fixed time, however many recoveries are deferred. That
/// bounds both the wait of each recovery and their rate. Consecutive terminals share tiles and
/// access nodes, so this order also saves signal computations and datagrams.
class RecoveryQueue {
 public:
  RecoveryQueue(const HostClock& clock, Radio& radio, TerminalTable& terminals,
                const NodeTable& nodes, ReviewQueue& reviews, const CongestionMonitor& congestion)
      : clock_(clock),
        radio_(radio),
        terminals_(terminals),
        nodes_(nodes),
        reviews_(reviews),
        congestion_(congestion),
        deferrals_(terminals.get_users().user_count) {}

  void extend_users(std::uint32_t user_count) { deferrals_.resize(user_count); }
  /// Recovers the users that keep their links to the silent `node`. Those with units on it do not
  /// wait for the cursor.
  void add_users(NodeState& node);
  /// Recovers the users that got units from `node_id` during its present silence, and have started
  /// no recovery since. A node without a gateway still grants claims, which ends their recoveries.
  void recover_grants_of_silence(AccessNodeId node_id);
  /// Advances the cursor. Call it once per tick.
  void start_recoveries();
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

  Deferral get_deferral(UserId user) const { return deferrals_[terminals_.get_index(user)]; }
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
  std::vector<Deferral> deferrals_;
  std::size_t deferral_count_ = 0;  ///< Of the elements of `deferrals_` other than `none`.
  std::uint64_t lost_link_count_ = 0;
  std::size_t cursor_ = 0;
  Time last_sweep_time_ = infinite_time;
  TokenBucket early_recoveries_{congestion_.get_limits().early_recoveries};
  TokenBucket loss_reports_{congestion_.get_limits().loss_reports};
};

}  // namespace skylease::terminal

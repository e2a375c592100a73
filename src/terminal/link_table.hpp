#pragma once

#include "terminal/assessment.hpp"
#include "terminal/link_recorder.hpp"
#include "terminal/recovery_queue.hpp"

namespace skylease::terminal {

/// The origin of a change to a link.
struct MapHeader {
  AccessNodeId node{};
  Epoch epoch = 0;
  Time sent{};
};

/// Returns the first epoch that a map for `map_epoch` gives a right to if it arrives at `now`.
constexpr Epoch get_first_usable_epoch(Epoch map_epoch, Time now) {
  return std::max(map_epoch, get_epoch(now - 1us) + 1);
}

/// Forgets old removals. Call it periodically, or each satellite that has set keeps its last ones.
void expire_removals(NodeState& node, Time now);

/// Adds, adopts and ends the links of all terminals.
///
/// A terminal holds at most `max_links` links, and a link's version only rises. The sets of users
/// in each `NodeState` match `Terminal::links`.
class LinkTable {
 public:
  LinkTable(const HostClock& clock, Radio& radio, TerminalTable& terminals, NodeTable& nodes,
            ReviewQueue& reviews, const CongestionMonitor& congestion, const LinkRecorder& recorder,
            RecoveryQueue& recoveries)
      : clock_(clock),
        radio_(radio),
        terminals_(terminals),
        nodes_(nodes),
        reviews_(reviews),
        congestion_(congestion),
        recorder_(recorder),
        recoveries_(recoveries) {}

  /// Makes `grant` the link's new version, or records it as discarded if it is not newer.
  void apply_grant(const MapHeader& map, Grant grant, Term term);
  /// Records `grant` as discarded, without a change to the link.
  void discard_grant(const MapHeader& map, Grant grant, Term term);
  void remove_link(Terminal& terminal, const MapHeader& map);
  /// Adopts the link that `node` has renewed, if the terminal has a signal and a slot for it.
  void adopt_waiting_link(Terminal& terminal, AccessNodeId node);
  /// Ends the links whose node does not serve, whose signal is lost or whose user has released.
  void drop_unusable_links(Terminal& terminal);
  /// Ends the kept links to silent nodes until those return. Such a link can drop again unnoticed,
  /// so its timeout would need another recovery.
  void drop_silent_links(Terminal& terminal);
  /// Ends the links above a lowered `max_links`. Those with units stay until the limit applies.
  void drop_excess_links(Terminal& terminal);
  /// Registers the links that the terminal could adopt now with their access nodes' next maps.
  void register_waiting_links(Terminal& terminal);
  /// Starts a recovery for each user whose link to `node` ended shortly before its failure showed.
  void recover_removed_links(NodeState& node);
  /// Starts a recovery for each user that held a link to `node` when a short interruption began,
  /// and that needs units and has none.
  void recover_waiting_users(AccessNodeId node);
  /// Requests an urgent review of the users of `node` that have units on it or recent demand.
  /// If lateness is expected, only minimums and the terminals that have reacted to an alert.
  void review_active_users(const NodeState& node);

 private:
  enum class LinkClass : std::uint8_t {
    silent_standby,
    standby,
    reserving_standby,
    failing_units,
    claimed_share,
    copy,
    previous_region_units,
    own_region_units,
    expiring_floor,
    floor
  };
  /// The class, then the part of the minimum that the link carries, then whether it is planned.
  /// A claim that no leader adopts must yield its slot to the plan.
  using RetentionRank = std::tuple<LinkClass, std::uint64_t, bool>;

  void end_link(Terminal& terminal, Link& link, LinkEndReason reason, Epoch end_epoch);
  void drop_link(Terminal& terminal, Link& link, LinkEndReason reason);
  /// Call it after the end of a held link that can have dropped unnoticed.
  void note_removal(const Terminal& terminal, const Link& link);
  LinkEndReason find_end_reason(const Terminal& terminal, const Link& link) const;
  void end_unusable_links(Terminal& terminal);
  LinkClass classify_link(const Terminal& terminal, const Link& link) const;
  RetentionRank get_retention_rank(const Terminal& terminal, const Link& link) const;
  Link& select_link_to_evict(Terminal& terminal);
  bool can_adopt(Terminal& terminal, const Link& link, bool has_new_units);
  void try_adopt(Terminal& terminal, Link& link, bool has_new_units);
  Link& find_or_add_link(Terminal& terminal, AccessNodeId node);

  const HostClock& clock_;
  Radio& radio_;
  TerminalTable& terminals_;
  NodeTable& nodes_;
  ReviewQueue& reviews_;
  const CongestionMonitor& congestion_;
  const LinkRecorder& recorder_;
  RecoveryQueue& recoveries_;
};

}  // namespace skylease::terminal

#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "terminal/claim_sender.hpp"
#include "terminal/message_sender.hpp"
#include "terminal/node_table.hpp"
#include "terminal/terminal_table.hpp"

namespace skylease::terminal {

/// A decoded `wire::GroupGrant`.
struct GroupGrant {
  /// The history row of the first user. Each further user has the next unit.
  GrantRecord first_row;
  std::vector<UserId> users;  ///< Ascending.
  bool is_usable = false;     ///< Its map was punctual, and its node had a gateway.
};

/// True if the node's maps arrive on time, and nothing suggests that it has failed.
inline bool is_renewing(const NodeState& node) {
  return node.is_announcing() && !node.is_suspected();
}

/// True if the node serves, and any missing map is not overdue by enough to count as a silence.
inline bool is_running(const NodeState& node) {
  return node.is_serving() && !node.has_caused_recoveries && !node.keeps_pausing;
}

/// Claims *turns* for idle terminals: one unit for one epoch on a standby link. One row of a
/// request or map names many users, and a turn changes no link and causes no review.
class GroupClaimer {
 public:
  using TurnCallback = std::function<void(Terminal&, const GrantRecord&)>;

  GroupClaimer(const HostClock& clock, Radio& radio, TerminalTable& terminals,
               const NodeTable& nodes, const MessageSender& sender, ClaimSender& claims,
               NodeContext& context)
      : clock_(clock),
        radio_(radio),
        terminals_(terminals),
        nodes_(nodes),
        sender_(sender),
        claims_(claims),
        context_(context) {}

  /// Queues a request. Returns false if the terminal holds no standby that can carry its turns.
  /// Each `attempt` starts at another link.
  bool try_request_turns(const Terminal& terminal, unsigned attempt,
                         const CongestionMonitor& congestion);
  /// True if the terminal holds a link to a saturated node.
  bool has_late_link(const Terminal& terminal, const CongestionMonitor& congestion) const;
  /// Queues the claim of a new standby, and a request on it. It needs no survey and no review.
  /// Returns false if the terminal has no free slot, or hears no further node with punctual maps.
  bool try_request_unlinked_turns(const Terminal& terminal, unsigned attempt,
                                  const CongestionMonitor& congestion);
  /// Sends the queued requests, once per epoch.
  void flush_requests();
  /// Keeps `grant` until its epoch has begun.
  void add_grant(GroupGrant grant);
  /// Records the turns whose epoch has begun, and calls `on_turn` for each. Returns false if some
  /// remain at `slice_end`.
  bool record_turns(Time slice_end, const TurnCallback& on_turn);
  /// Returns the turn that `user` has on `node` in the current epoch.
  std::optional<Grant> find_turn(UserId user, AccessNodeId node) const;
  std::uint64_t get_request_count() const { return request_count_; }

 private:
  struct EpochGrants {
    std::vector<GroupGrant> grants;
    std::size_t recorded_count = 0;
  };

  std::optional<BeamIndex> find_lasting_beam(UserId user, AccessNodeId node) const;
  void queue_request(UserId user, AccessNodeId node, BeamIndex beam);
  void record_grant(const GroupGrant& grant, const TurnCallback& on_turn);

  const HostClock& clock_;
  Radio& radio_;
  TerminalTable& terminals_;
  const NodeTable& nodes_;
  const MessageSender& sender_;
  ClaimSender& claims_;
  NodeContext& context_;
  std::map<AccessNodeId, std::map<BeamIndex, std::vector<UserId>>> requests_;
  Time next_flush_ = initial_time;
  std::map<Epoch, EpochGrants> grants_;
  std::uint64_t request_count_ = 0;
};

}  // namespace skylease::terminal

#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <span>
#include <vector>

#include "terminal/congestion_monitor.hpp"
#include "terminal/message_sender.hpp"
#include "terminal/room_cache.hpp"
#include "terminal/terminal_table.hpp"

namespace skylease::terminal {

/// A claim that no map shows yet.
struct PendingClaim {
  AccessNodeId node{};
  Claim claim;
  bool is_refused = false;
  Time request_time{};
  Time expiry{};
  bool is_granted = false;
  /// Maps up to this epoch can show a floor that an earlier claim or release has replaced.
  Epoch outdated_epoch = initial_epoch;
  Floor previous_floor;                   ///< What the link holds until the node grants `claim`.
  bool needs_backhaul = false;            ///< See `ClaimSender::exceeds_backhaul`.
  std::optional<Epoch> guaranteed_epoch;  ///< Of the map that is certain to have the floor.
  Epoch last_unaffected_epoch = initial_epoch;  ///< Of the last map that can precede `claim`.
};

/// The floor on `node` has only `kept_units` from `epoch` on.
struct PreemptionNotice {
  AccessNodeId node{};
  std::uint16_t kept_units = 0;
  Epoch epoch = 0;
};

/// Exceeds `claim_result_timeout`, because a node with a backlog omits results.
inline constexpr Duration rank_claim_timeout = 300ms;

/// A claim that stated a new rank to `node`, and has no result yet. No map shows a rank.
struct RankClaim {
  AccessNodeId node{};
  Time request_time{};
  Time expiry{};
};

/// A claim that asked `node` to keep a floor in the next map.
struct GuaranteeRequest {
  AccessNodeId node{};
  Time request_time{};
  std::optional<Epoch> guaranteed_epoch;
};

/// A release that has timed out while maps still show its floor. It is lost, or waits at `node`.
struct OverdueRelease {
  AccessNodeId node{};
  Time expiry{};  ///< From then on, `node` would discard it.
};

/// What a terminal knows about its links beyond the maps.
// NOLINTNEXTLINE(bugprone-exception-escape): moving a small_vector does not allocate.
struct ClaimState {
  boost::container::small_vector<PendingClaim, 1> claims;  ///< At most one per access node.
  std::vector<PreemptionNotice> notices;
  std::vector<RankClaim> rank_claims;
  std::vector<GuaranteeRequest> guarantee_requests;  ///< Since the last maps.
  std::vector<OverdueRelease> overdue_releases;      ///< Until a later claim is granted.
  /// Of the latest notice, also if the terminal has since released that floor.
  Epoch preemption_epoch = initial_epoch;
  /// The standby on this node was claimed for turns, and is kept until `standby_expiry`.
  std::optional<AccessNodeId> standby_node;
  Time standby_expiry{};

  /// Returns null if no claim on `node` is in flight or granted.
  const Claim* find_claim(AccessNodeId node) const;
  bool has_first_unit_claim() const;
  /// Returns the floor for the minimum that `link` has in the next map unless it is preempted.
  /// It differs from that of the last map by the claims that take effect at once.
  Floor get_held_floor(const Link& link) const;
};

/// Sends the claims and room queries of a host in batches, and tracks each claim until a map shows
/// it or it expires. It repeats nothing itself: a terminal decides again from its maps, which also
/// corrects any lost or replayed message.
class ClaimSender {
 public:
  ClaimSender(const HostClock& clock, const TerminalTable& terminals, const NodeTable& nodes,
              ReviewQueue& reviews, const CongestionMonitor& congestion,
              const MessageSender& sender, RoomCache& rooms)
      : clock_(clock),
        terminals_(terminals),
        nodes_(nodes),
        reviews_(reviews),
        congestion_(congestion),
        sender_(sender),
        rooms_(rooms) {}

  /// Sets the user and region of `claim`, and queues it.
  void send_claim(const Terminal& terminal, AccessNodeId node, Claim claim);
  /// Queues the revocation of the beam and modulation of `terms`. It replaces no pending claim.
  void revoke_modulation(const Terminal& terminal, AccessNodeId node, Floor terms);
  /// Queues the claim of a standby for turns, which needs no review. Returns false if it would
  /// replace a pending claim on `node`.
  bool try_claim_standby(const Terminal& terminal, AccessNodeId node);
  /// Sends the next requests to `node` several times, because a repeat would be too late.
  void add_redundancy(AccessNodeId node) { set_transmission_count(node, 3); }
  /// Notes that the queued claim on `node` states a new rank, which must reach the node.
  void add_rank_claim(UserId user, AccessNodeId node);
  /// False if the round trip to `node` is so long that each guarantee would expire before its use.
  bool can_use_guarantees(AccessNodeId node) const;
  /// Forgets what maps show or has expired, schedules the next review, and returns the rest.
  ClaimState update_state(const Terminal& terminal);
  /// Returns false if `reply` is malformed.
  bool handle_reply(AccessNodeId node, const wire::ClaimReply& reply);
  /// A congested host sends only once per epoch, unless a floor depends on it.
  void flush_requests();

  /// Counts neither releases nor the confirmations of planned floors.
  std::uint64_t get_claim_count() const { return claim_count_; }

 private:
  struct QueuedClaim {
    Claim claim;
    std::optional<AdmissionToken> token;
  };

  /// What waits to be sent to one access node.
  struct NodeQueue {
    std::vector<QueuedClaim> claims;
    RoomQuery query;
    int transmission_count = 1;
  };

  /// The requests to one access node since its last reply or punctual map.
  struct UnansweredRequests {
    int request_count = 0;
    Time last_send_time{};
  };

  /// True if `floor` raises the CQI of `link` for more than the free rate of the node's backhaul.
  /// The node then does not grant it at once, even if `link` has its units.
  bool exceeds_backhaul(const Link& link, Floor floor) const;
  void set_transmission_count(AccessNodeId node, int min_count);
  /// Returns false if a request to `node` must wait.
  bool try_count_request(AccessNodeId node);
  Time get_next_request_time() const { return std::max(clock_.get_time(), request_time_ + 1us); }
  void apply_result(AccessNodeId node, const wire::ClaimReply& reply, const ClaimResult& result);
  void send_request(AccessNodeId node, const NodeQueue& queue);

  const HostClock& clock_;
  const TerminalTable& terminals_;
  const NodeTable& nodes_;
  ReviewQueue& reviews_;
  const CongestionMonitor& congestion_;
  const MessageSender& sender_;
  RoomCache& rooms_;
  boost::unordered_flat_map<UserId, ClaimState> states_;
  std::map<AccessNodeId, NodeQueue> queues_;
  boost::unordered_flat_map<AccessNodeId, UnansweredRequests> unanswered_requests_;
  Time request_time_ = initial_time;  ///< Of the last requests.
  Time next_flush_ = initial_time;
  Time loss_time_ = initial_time;  ///< When a running node last left a claim unanswered.
  std::uint64_t claim_count_ = 0;
};

}  // namespace skylease::terminal

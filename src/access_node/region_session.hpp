#pragma once

#include <boost/container/flat_map.hpp>
#include <optional>

#include "access_node/leader_route.hpp"
#include "access_node/link_table.hpp"
#include "access_node/unreachable_hosts.hpp"
#include "protocol/reliable_stream.hpp"

namespace skylease::access_node {

struct MessageCounters {
  std::uint64_t accepted_plans = 0;
  std::uint64_t stale_term_messages = 0;
  std::uint64_t other_rejections = 0;
  std::uint64_t malformed_messages = 0;
  std::uint64_t dropped_uplinks = 0;
};

/// What the sessions of all regions share.
struct SharedState {
  SharedState(const Tunables& tunables, const Payload& payload)
      : lease_duration(tunables.lease_epochs * epoch_duration), links(tunables, payload) {}

  Duration lease_duration;
  LinkTable links;
  MessageCounters counters;
  UnreachableHosts unreachable_hosts;
  /// While false, sessions send no segments, so that no leader moves users to this node.
  bool serving = false;
  /// The node serves by the time a plan can arrive. Sessions answer fences but acknowledge no plan,
  /// so leaders keep the old links of the users that they move here.
  bool about_to_serve = false;
  bool draining = false;
};

/// The fence of one region, and the plan stream from its leader. Callers have checked that each
/// message comes from a replica of the region.
class RegionSession {
 public:
  RegionSession(const Identity& self, RegionId region, const GatewayPaths& paths,
                SharedState& shared)
      : self_(self), region_(region), shared_(shared), route_(self, region, paths) {}

  void handle_fence(const Envelope& envelope, const wire::Fence& fence);
  /// Accepts a higher term unless a session is open, and replies with the highest term.
  void handle_advance_fence(const Envelope& envelope, const wire::Fence& fence);
  void handle_segment(const Envelope& envelope, const wire::SessionSegment& segment);
  /// Returns false, and answers the sender, if the term of `downlink` is stale.
  bool accept_downlink(const Envelope& envelope, const wire::Downlink& downlink);
  void handle_offer(ControllerId replica) { route_.note_offer(replica); }
  void forward_uplink(std::string payload, const wire::Uplink& uplink);
  /// A terminal of the region looks for units. Without a term, the node asks the leader for one.
  void require_term();
  /// True with a term, and once `require_term` has had no result for `term_request_timeout`. Claims
  /// are then granted under term 0, because their authority is a token and no leader's plan.
  bool may_grant_claims() const;
  void search_leader() { route_.expect_reply(); }
  /// True if no terminal can have renewed its token through this node.
  bool lacks_leader() const { return route_.lacks_leader(); }
  void send_heartbeat();

  /// Removes the region's leases and closes the session if no plan has renewed them in time.
  void expire_leases();
  /// Sends the retransmissions and the acknowledgement that are due once per epoch.
  void handle_epoch();
  Time get_hello_time() const { return route_.get_hello_time(needs_leader()); }
  void send_hello() {
    route_.send_hello(term_, stream_ ? session_ : 0, shared_.links.has_claims(region_));
  }

  Term get_term() const { return term_; }
  /// True if the session needs no calls of `handle_epoch`.
  bool is_idle() const;

 private:
  using SessionId = std::pair<Term, std::uint64_t>;

  bool is_open(Term term, std::uint64_t session) const {
    return stream_ && open_id_ == SessionId(term, session);
  }
  /// True if the last session was opened by a candidate that has not shown that it won.
  bool is_provisional() const { return open_id_.first != term_; }
  bool needs_leader() const { return has_leases_ || shared_.links.has_claims(region_); }
  void accept_term();
  PlanResult check_fence(const wire::Fence& fence) const;
  PlanResult check_segment(const wire::SessionSegment& segment) const;
  void open_session(const wire::Fence& fence);
  PlanResult apply_plan(const std::string& payload, std::uint64_t sequence);
  void record_result(Term term, std::uint64_t sequence, PlanResult result) const;
  void send_rejection(const Envelope& envelope, Term term, std::uint64_t session,
                      PlanResult result);
  void send_segment(wire::StreamSegment segment);
  void report_claims(int interval_epochs);
  void flush_stream(bool must_send);

  Identity self_;
  RegionId region_;
  SharedState& shared_;
  LeaderRoute route_;

  /// The highest (term, session) that this incarnation accepted.
  Term term_ = 0;
  std::uint64_t session_ = 0;
  Time term_request_deadline_ = infinite_time;
  /// A provisional fence must exceed it, or each delayed copy would close the leader's session.
  SessionId highest_opened_id_;
  SessionId open_id_;                     ///< Of the session that was opened last.
  std::optional<ReliableStream> stream_;  ///< Set while that session is open.
  /// The first segment of the session, until the leader acknowledges it.
  std::optional<wire::StreamSegment> fence_reply_;
  int fence_repeat_count_ = 0;
  bool has_leases_ = false;
  Time lease_expiry_ = infinite_time;
  int epochs_since_segment_ = 0;
};

}  // namespace skylease::access_node

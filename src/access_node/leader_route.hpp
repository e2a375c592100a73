#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "access_node/gateway_paths.hpp"

namespace skylease::access_node {

/// The way to one region's leader: which replica it is, which gateway reaches it, and when it has
/// been silent for long enough to search for it.
class LeaderRoute {
 public:
  LeaderRoute(const Identity& self, RegionId region, const GatewayPaths& paths)
      : self_(self), region_(region), paths_(paths) {}

  /// Makes the sender of an accepted fence the leader, and forwards the queued uplinks to it.
  void set_leader(const Envelope& envelope);
  /// Notes a copy of a session's first fence. One through the active gateway ends a detour.
  void note_first_fence(const Envelope& envelope);
  /// Notes a valid message. It has no effect unless the leader sent it.
  void note_message(const Envelope& envelope);
  /// Notes a message which shows that the leader does not hear this node. A Hello is due at once.
  void note_overdue_reply(const Envelope& envelope);

  /// Notes the extension that the leader announces.
  void note_timeout_extension(Duration extension) {
    leader_overload_.add_announcement(extension, self_.context.get_time());
  }
  Duration get_gateway_extension() const { return paths_.get_timeout_extension(); }

  void note_downlink();
  /// Searches for the leader unless it is heard soon, as after an uplink.
  void expect_reply();
  void note_offer(ControllerId replica);

  /// Requires a leader. Some messages also take a second path, if urgent or if the first is in
  /// doubt.
  void send_message(const std::string& payload, bool is_urgent = false);
  /// Returns false if the uplink expired unread, or no leader is known and the queue is full.
  bool forward_uplink(std::string payload, bool is_urgent);
  /// Unless a leader answers, sends an uplink with overdue requests to the other replicas too.
  /// Under overload, each uplink goes to only one of them.
  void copy_overdue_uplink(const std::string& payload);
  void expire_uplinks();
  bool has_recent_uplink() const { return last_uplink_time_.has_value(); }

  /// True while the search for a leader has had no result for `leader_search_timeout`, and for
  /// the time that terminals then take to renew their tokens.
  bool lacks_leader() const;

  /// Returns when the next Hello is due, or `infinite_time`.
  Time get_hello_time(bool has_leases) const;
  void send_hello(Term term, std::uint64_t session, bool has_claims);

 private:
  struct QueuedUplink {
    Time expiry{};
    std::string payload;
  };

  void note_gateway(GatewayId gateway);
  void send_to_followers(const std::string& payload);
  /// True if unread datagrams can explain a missing reply, to which a search would only add.
  bool has_input_backlog() const;
  /// Returns how much later than usual an overloaded leader or gateway can reply.
  Duration get_timeout_extension() const;
  bool is_path_in_doubt() const;
  bool has_search_timed_out() const;
  void end_search();
  GatewayId select_gateway() const;
  /// Sends to the leader through the gateways other than `used_gateway`, each in turn.
  void send_copy(const std::string& payload, GatewayId used_gateway);

  Identity self_;
  RegionId region_;
  const GatewayPaths& paths_;

  std::optional<NodeAddress> leader_;
  Time last_heard_time_{};
  GatewayId last_heard_gateway_{};
  /// Until then the active gateway is presumed to be cut from the leader.
  Time detour_expiry_ = Time::min();

  OverloadMonitor leader_overload_;

  std::size_t copy_count_ = 0;
  std::size_t overdue_copy_count_ = 0;
  Time next_copy_time_ = Time::min();

  /// The uplinks for the sender of the next fence.
  std::vector<QueuedUplink> queued_uplinks_;
  /// The time of the first uplink since the last downlink.
  std::optional<Time> awaiting_receipt_since_;
  std::optional<Time> last_uplink_time_;
  Time urgency_expiry_ = Time::min();
  /// The time of the first uplink since the leader was last heard.
  std::optional<Time> unanswered_since_;
  std::size_t hello_count_ = 0;           ///< Since the leader was last heard.
  Time first_hello_time_{};               ///< Of those.
  Time last_absence_time_ = Time::min();  ///< When a leader ended a search that had timed out.
  bool reply_overdue_ = false;
  Time next_hello_time_ = Time::min();
  std::map<ControllerId, Time> offer_expiries_;
};

}  // namespace skylease::access_node

#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

#include "controller/environment.hpp"
#include "protocol/charge_calls.pb.h"
#include "protocol/charge_rows.hpp"
#include "rpc/leader_client.hpp"
#include "scheduler/planner.hpp"

namespace skylease::controller {

/// A leader's session with the registry. It asks for holds, and keeps the registry's charges of
/// the region equal to the ledger's minimums and the holds in use. See journal/holds.md.
class HoldClient {
 public:
  HoldClient(const Environment& environment, const scheduler::Planner& planner,
             rpc::Endpoint& endpoint);

  /// Asks for a hold for `entry`, until there is a verdict or `end_request` is called.
  void request_hold(const LedgerEntry& entry);
  /// Returns the next verdict on a request that has not ended.
  std::optional<HoldVerdict> take_verdict();
  bool has_verdicts() const { return !verdicts_.empty(); }
  /// Call once no proposal uses the request or hold of `user`. Does nothing if it has neither.
  void end_request(UserId user);

  /// Call after the ledger has stored `entry`.
  void handle_commit(const LedgerEntry& entry);
  /// Call when the location or the rain of a minimum has changed.
  void mark_user(UserId user);
  bool is_connected() const { return session_.phase == Phase::open; }
  /// Requires that the ledger has the entries of all earlier terms.
  void handle_timer(Epoch epoch);

 private:
  enum class Phase : std::uint8_t {
    closed,
    opening,     ///< Call 0 is in flight.
    confirming,  ///< A deposed leader must not state its ledger as the region's.
    open,
  };

  struct Session {
    Phase phase = Phase::closed;
    Term registry_term = 0;
    std::uint64_t confirmation_round = 0;  ///< For the phase `confirming`, or for `inquiries`.
    std::uint64_t next_number = 0;
    std::size_t call_count = 0;
    std::optional<std::size_t> next_ledger_index = 0;  ///< Absent once the ledger is stated.
    std::vector<LedgerEntry> inquiries;
    /// The registry can have a charge or a request of these users from this session.
    boost::unordered_flat_set<UserId> stated_users;
    /// The holds of users without an earlier charge. The registry has exactly these charges, so the
    /// next statement of such a user is omitted if it is equal.
    boost::unordered_flat_map<UserId, LedgerEntry> new_holds;
  };

  struct Request {
    enum class State : std::uint8_t { queued, sent, refused, held };

    LedgerEntry entry;
    State state = State::queued;
    std::uint32_t call_number = 0;
    std::optional<HoldVerdict> untaken_verdict;
  };

  LedgerEntry make_charge(LedgerEntry entry) const;
  /// Appends the charge of `user`. Returns false if that must wait for a verdict.
  bool try_append_charge(UserId user, wire::ChargeCall& call);
  void append_inquiry_answers(wire::ChargeCall& call);
  void append_ledger_page(wire::ChargeCall& call);
  void append_requests(wire::ChargeCall& call);
  /// Returns false if there is nothing to send.
  bool try_send_rows(Epoch epoch);
  void start_call(wire::ChargeCall call, Epoch epoch);
  /// Returns false if `reply` ends the session.
  bool try_apply_reply(const wire::ChargeReply& reply);
  void close_session();
  bool is_confirmed() const {
    return environment_.replica.get_confirmed_round() >= session_.confirmation_round;
  }

  const Environment& environment_;
  const scheduler::Planner& planner_;
  rpc::LeaderClient registry_;
  std::uint64_t session_id_ = 1;
  Session session_;
  bool has_had_burst_ = false;  ///< From then on, `Session::new_holds` is used.
  boost::unordered_flat_map<UserId, Request> requests_;
  std::deque<UserId> queued_requests_;  ///< It can also have users in other states.
  std::deque<UserId> verdicts_;         ///< Likewise.
  std::deque<UserId> marked_user_queue_;
  boost::unordered_flat_set<UserId> marked_users_;  ///< Of `marked_user_queue_`.
};

}  // namespace skylease::controller

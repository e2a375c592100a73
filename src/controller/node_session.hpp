// The leader's side of its session with one access node: fence, lease read-back, then plans.
#pragma once

#include <deque>

#include "controller/environment.hpp"
#include "protocol/reliable_stream.hpp"
#include "scheduler/planner.hpp"

namespace skylease::controller {

class NodeSession {
 public:
  /// `session_counter` numbers all sessions of one term.
  NodeSession(Environment& environment, scheduler::Planner& planner, AccessNodeId node,
              std::uint64_t& session_counter, Epoch epoch);

  void handle_hello(const wire::Hello& hello, GatewayId gateway);
  void handle_rejection(const wire::Rejection& rejection, GatewayId gateway);
  void handle_segment(const wire::SessionSegment& message, GatewayId gateway);
  AccessNodeId get_node() const { return node_; }
  void set_gateway(GatewayId gateway) { gateway_ = gateway; }

  /// Repeats the fence and applies timeouts. `now` is the time of `Environment::get_input_time`.
  void handle_timer(Time now);
  /// Returns the time of `handle_timer` before which it has nothing to do unless a message arrives,
  /// or nothing if it needs every call. `now` is as there.
  std::optional<Time> find_next_timeout(Time now) const;
  /// True from the end of the lease read-back until `connect_node`.
  bool can_connect() const { return state_.leases_complete && !state_.connected; }
  /// True while a large lease report is arriving. `now` is as in `handle_timer`.
  bool is_reading_leases(Time now) const;
  /// Gives the leases to the planner, which must have all users by then.
  void connect_node();
  /// Moves the planner's lease changes for this access node into the stream.
  void enqueue_changes(scheduler::PassNumber pass, Epoch plan_epoch);
  /// Sends what the stream holds. `periodic`, once per epoch, adds renewals and acknowledgements.
  void send_plans(scheduler::PassNumber pass, Epoch plan_epoch, bool periodic);
  /// Sends the next segment through two gateways if the planner has changes for this access node.
  void duplicate_next_plan();
  /// True if the access node needs the next segment only for its next maps.
  bool can_defer_segment() const;
  void send_message(const wire::Message& message, bool is_deferrable = false) const;

  bool is_responsive(Time now) const;
  /// Returns how much longer than usual a reply can take, because gateways are overloaded.
  Duration get_timeout_extension() const;
  /// Returns when a plan was last acknowledged only after the node counted as unresponsive.
  Time get_late_reply_time() const { return late_reply_time_; }
  /// The same, if all replies had been late for some time. A lossy relay delays only some.
  Time get_congestion_time() const { return congestion_time_; }
  /// Returns when the access node last showed that it receives this leader's messages.
  Time get_last_reply_time() const { return std::max(last_reply_time_, last_offer_reply_time_); }

 private:
  struct PendingPass {
    scheduler::PassNumber pass = 0;
    std::uint64_t last_sequence = 0;
    /// The last plan with a tentative lease, which needs an explicit reply.
    std::uint64_t last_tentative_sequence = 0;
    Time sent{};
  };

  /// Of the segments that this leader reads behind a backlog: whether one came in this tick, or in
  /// the previous one.
  enum class Burst : std::uint8_t { none, arriving, paused };

  /// What ends with a session.
  struct State {
    std::uint64_t number = 0;
    std::optional<std::uint64_t> incarnation;  ///< Set once the fence is accepted.
    ReliableStream stream{relay_stream_timeouts};
    std::vector<UserLease> reported_leases;
    /// Claims that follow a large lease report wait here, because they are overdue for adoption.
    std::vector<UserLease> reported_claims;
    bool leases_complete = false;
    bool connected = false;
    Burst burst = Burst::none;
    bool duplicates_next_segment = false;
    bool provisional = false;  ///< The access node has only had fences of a candidate.
    std::vector<ForeignLoad> foreign_loads;
    std::uint64_t digest = 0;
    std::uint64_t enqueued_sequence = 0;
    std::uint64_t applied_sequence = 0;
    std::deque<PendingPass> pending_passes;
    Time next_renewal_time = Time::min();
    Time next_fence_time = Time::min();
    int fence_count = 0;
  };

  void restart_session();
  void acknowledge_burst();
  void confirm_incarnation(std::uint64_t incarnation);
  void update_confirmation();
  /// Returns true if the changes of this pass wait for the periodic one.
  bool holds_changes() const;
  bool has_just_won() const;
  void send_fence();
  void enqueue_plans(std::span<const BeamLevel> levels, scheduler::PassNumber pass,
                     Epoch plan_epoch);
  void send_segments(bool acknowledge);
  /// Sends through the usual gateway, and through the next one of the others.
  void send_on_two_paths(const wire::Message& message);
  /// Returns false if `payload` is malformed.
  bool apply_lease_report(const std::string& payload);
  void adopt_claims();
  void confirm_passes();

  Environment& environment_;
  scheduler::Planner& planner_;
  AccessNodeId node_;
  std::uint64_t& session_counter_;
  Time late_reply_time_ = Time::min();
  Time lateness_start_ = infinite_time;  ///< Since when every reply has been late.
  Time congestion_time_ = Time::min();
  Time ranking_time_;
  std::vector<GatewayId> ranked_gateways_;  ///< A prefix of the ranking, extended on demand.
  std::size_t alternative_gateway_index_ = 0;
  GatewayId gateway_;
  OverloadMonitor gateway_overload_;  ///< Has the announcements that the access node passes on.
  Time last_reply_time_ = Time::min() / 2;
  Time last_offer_reply_time_ = Time::min();

  /// The incarnation that this leader saw before it requested `confirmation_round_`.
  std::uint64_t seen_incarnation_ = 0;
  std::optional<std::uint64_t> confirmation_round_;
  std::uint64_t confirmed_incarnation_ = 0;
  State state_;
};

}  // namespace skylease::controller

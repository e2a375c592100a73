#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "core/node.hpp"
#include "terminal/beacon_monitor.hpp"
#include "terminal/demand_table.hpp"
#include "terminal/floor_keeper.hpp"
#include "terminal/floor_radio.hpp"
#include "terminal/map_receiver.hpp"
#include "terminal/persistence.pb.h"
#include "terminal/radio.hpp"
#include "terminal/share_keeper.hpp"
#include "terminal/uplink_sender.hpp"

namespace skylease::terminal {

UserRange get_host_users(const Network& network, std::uint32_t host_index);
/// Returns the users that have a terminal when the host starts: none on a customer host.
UserRange get_initial_users(const Network& network, std::uint32_t host_index);

struct HeldLink {
  AccessNodeId node{};
  Grant grant;
};

/// The terminals' side of the protocol for all users of one terminal host.
///
/// A terminal does work only in a *review*, which runs when one of its inputs has changed or one of
/// its deadlines has passed. Every `user` argument must belong to the host.
class TerminalGroup : public Node {
 public:
  /// `network`, `radio` and `context` must outlive the group. The clock of `context` is true time.
  TerminalGroup(const Network& network, Radio& radio, const NodeOptions& options,
                NodeContext& context);
  TerminalGroup(const TerminalGroup&) = delete;
  TerminalGroup& operator=(const TerminalGroup&) = delete;

  /// Adds inactive terminals up to `last_user`. A customer host calls this before it names a user.
  void extend_users(UserId last_user);
  std::uint32_t get_user_count() const { return terminals_.get_users().user_count; }
  /// Omits the added users that were never used, or are freed.
  auto get_terminals() const { return terminals_.get_terminals(); }
  /// Whether `user` is inactive or released, and has no link, claim or transmission in progress.
  bool is_quiescent(UserId user);
  /// Frees the state of the quiescent `user`, which `extend_users` added. It is then inactive.
  void free_terminal(UserId user) { terminals_.free_terminal(user); }
  /// Returns the added users whose state was allocated since the last call. A late message or timer
  /// allocates that of a freed user again.
  std::vector<UserId> take_allocated_users() { return terminals_.take_allocated_users(); }
  /// `observer` is called after each review or suspension, and must not change the group.
  void set_review_observer(std::function<void(const Terminal&)> observer) {
    review_observer_ = std::move(observer);
  }
  /// `observer` gets each grant when it ends, and must outlive the group.
  void set_grant_observer(GrantObserver& observer) { recorder_.set_observer(&observer); }
  /// Gives that observer the grants of `user` that have not ended, up to their present expiry.
  void report_open_grants(UserId user) const { recorder_.report_open_grants(get_terminal(user)); }
  /// Returns the time of the current call into the group, whose epoch is that of the radio.
  Time get_time() const { return clock_.get_time(); }

  /// Requests admission until it is granted. If the user has requested already and
  /// has not released since, this changes its terms.
  void request_admission(UserId user, const ServiceTerms& terms);
  /// Sends the request again, unless the user has never requested or has released.
  void repeat_request(UserId user);
  void release_admission(UserId user);
  /// In each direction, an active user offers at least its minimum, and at most its maximum.
  void set_demand(UserId user, std::uint32_t demand_bps, std::uint32_t uplink_demand_bps = 0);
  /// Returns what the user offers within those limits.
  DuplexRate get_demand(UserId user) const { return demands_.get_demand(get_terminal(user)); }
  /// Returns what the user's working grants can carry on the uplink in `epoch`, which is the
  /// radio's current one or the next.
  std::uint64_t compute_uplink_rate_bps(UserId user, Epoch epoch) const;
  std::vector<HeldLink> get_links(UserId user) const;
  /// Makes the terminal observe its radio again, before its last observation expires.
  void request_review(UserId user) { begin_update(user); }
  /// Makes the terminal ask for one working grant, as after the loss of a link.
  void request_recovery(UserId user) { recoveries_.request_recovery(begin_update(user)); }
  const Terminal& get_terminal(UserId user) const { return terminals_.get_terminal(user); }
  /// A hint that calls for `user` follow.
  void prefetch_user(UserId user) const { terminals_.prefetch_terminal(user); }
  /// Returns the first epoch in which the units of `link` are invalid unless a map renews them.
  Epoch get_expiry_epoch(const Link& link) const { return nodes_.get_expiry_epoch(link); }
  const ServiceMeter& get_service_meter() const { return service_meter_; }
  /// True if reviews or searches have been waiting without interruption for over an epoch.
  bool is_overloaded() const {
    return has_backlog() && clock_.read_precise_time() > last_idle_time_ + epoch_duration;
  }

  // See `ManagedAdmissions` for these. `request_admission` and `release_admission` do not apply to
  // a managed terminal.
  void set_request_forwarder(RequestForwarder forwarder) {
    managed_admissions_.set_forwarder(std::move(forwarder));
  }
  void manage_admission(UserId user) { terminals_.get_terminal(user).admission.is_managed = true; }
  /// The request is measured in `first_epoch` at the earliest, and so at that epoch's position.
  void assign_request(UserId user, std::uint32_t sequence, RegionId region,
                      const ServiceTerms& terms, Epoch first_epoch);
  void assign_release(UserId user, std::uint32_t sequence) {
    managed_admissions_.assign_release(begin_update(user), sequence);
  }
  void assign_decision(RegionId region, const Answer& answer) {
    managed_admissions_.assign_decision(begin_update(answer.user), region, answer);
  }
  void request_measurement(UserId user) {
    managed_admissions_.request_measurement(begin_update(user));
  }
  /// Makes `user` forward no request before the positive `first_epoch`.
  void delay_requests(UserId user, Epoch first_epoch) {
    begin_update(user).admission.min_request_epoch = std::max<Epoch>(first_epoch, 0);
  }

  ChangeTracker& get_change_tracker() { return changes_; }
  // A restart calls these three in this order, before the first message or timer.
  /// Throws InputError if `row`, a result of `encode_admission`, is invalid.
  void restore_admission(const wire::StoredAdmission& row);
  /// States that `user`, which is not managed, made its first request at `tile`. `terms` are
  /// its latest, and `has_changed` states that it can have requested others before.
  void assume_request(UserId user, const ServiceTerms& terms, TileId tile,
                      bool has_changed = false);
  /// An earlier process can have acknowledged grant maps until `process_start`, by default now.
  void complete_restart(std::optional<Time> process_start = std::nullopt);

  // These are for an instance of a host with standbys. See journal/takeover.md.
  void set_assignment(Assignment assignment) { sender_.set_assignment(assignment); }
  /// Orders the later reports after all that another instance has sent so far.
  void advance_report_version() { uplink_.advance_batch_id(); }
  /// Records that the links end when their grants expire. No other call may follow.
  void record_takeover();

  // These are for the relay of an outside host, which transmits in place of this group.
  void set_muted(bool is_muted) { sender_.set_muted(is_muted); }
  void request_new_sessions() { maps_.request_new_sessions(); }
  void forward_message(AccessNodeId node, const wire::Message& message) {
    sender_.forward_message(node, message);
  }
  bool has_node_failed(AccessNodeId node, Epoch epoch) const {
    return nodes_.get_node(node).has_failed(epoch);
  }

  /// Records the held links and grants as if the recording ended here, and changes no state.
  void record_closing_rows();
  /// Records each user's admission state and demand, for a recording that starts here.
  void record_opening_rows();

  void handle_message(const Envelope& envelope, std::string_view payload) override;
  void handle_timer() override;
  Time get_next_timer() const override;
  void handle_network_change() override {
    nodes_.set_node_count(network_.get_access_node_count());
    terms_.resize(network_.regions.size());
    admissions_.handle_network_change();
  }
  void handle_stop() override;
  Metrics get_metrics() const override;

 private:
  bool has_backlog() const { return reviews_.has_backlog() || floor_searcher_.is_searching(); }
  void read_clock();
  bool dispatch_message(const Envelope& envelope, std::string_view payload);
  bool handle_downlink(AccessNodeId node, const wire::Downlink& downlink);
  void handle_answer(Terminal& terminal, RegionId region, const Answer& answer);
  void observe_term(RegionId region, Term term);
  void prefetch_links(const Terminal& terminal) const;
  void review_group(std::span<const UserId> users);
  void review_terminals();
  /// Records the notices that are due, ahead of any backlog of reviews and searches.
  void suspend_preempted_users();
  /// Claims the new units of the last maps that minimums depend on, also ahead of any backlog.
  void retain_mapped_units();
  void run_searches();
  /// Also makes floors fail whose ranges share too many slots to carry an uplink minimum.
  Assessment assess_links(const Terminal& terminal);
  void review_terminal(Terminal& terminal);
  /// Reads the clock, and schedules the review that follows a change to the user's inputs.
  Terminal& begin_update(UserId user, ReviewClass review_class = ReviewClass::deadline);

  const Network& network_;
  Radio& radio_;
  NodeContext& context_;
  bool is_stopped_ = false;
  // Each part refers only to parts above it.
  HostClock clock_;
  MessageSender sender_;
  CongestionMonitor congestion_;
  ReviewQueue reviews_;
  TerminalTable terminals_;
  FloorRadio floor_radio_{network_, radio_, terminals_};
  DemandTable demands_{network_, clock_, context_};
  ChangeTracker changes_{terminals_.get_users()};
  NodeTable nodes_;
  LinkAssessor assessor_;
  LinkRecorder recorder_;
  RoomCache rooms_;
  ClaimSender claims_;
  GroupClaimer groups_;
  RecoveryQueue recoveries_;
  LinkTable links_;
  AdmissionClient admissions_;
  ManagedAdmissions managed_admissions_{clock_, admissions_};
  Reporter reporter_;
  MapReceiver maps_;
  BeaconMonitor beacons_;
  UplinkSender uplink_;
  BeamSurvey floor_survey_;
  BeamSurvey share_survey_;
  FloorClaimer floor_claimer_;
  FloorSearcher floor_searcher_;
  FloorKeeper floors_;
  ShareKeeper shares_;
  ServiceMeter service_meter_;
  std::function<void(const Terminal&)> review_observer_;
  std::vector<Term> terms_;  ///< The highest seen, by region.
  Time search_deadline_ = initial_time;
  Time next_review_slice_;
  Time last_idle_time_ = clock_.get_time();  ///< When a slice last left no backlog.
  Time next_tick_;                           ///< The first tick after the last timer call.
  std::uint64_t review_count_ = 0;
  std::uint64_t rejected_message_count_ = 0;
};

}  // namespace skylease::terminal

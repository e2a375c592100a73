#include "access_node/access_node.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/container/flat_map.hpp>
#include <limits>
#include <map>
#include <set>

#include "access_node/announcer.hpp"
#include "access_node/backhaul_limit.hpp"
#include "access_node/claim_service.hpp"
#include "access_node/grant_horizon.hpp"
#include "access_node/interruption_monitor.hpp"
#include "access_node/map_advance.hpp"
#include "access_node/map_spread.hpp"
#include "access_node/region_session.hpp"
#include "access_node/schedule_log.hpp"
#include "access_node/timeout_responder.hpp"
#include "core/random.hpp"
#include "core/timing.hpp"

namespace skylease {
namespace access_node {
namespace {

constexpr Epoch no_epoch = std::numeric_limits<Epoch>::min();
/// With a longer spread, the claims that terminals send at the end of one epoch's maps miss the
/// next.
constexpr Duration max_map_spread =
    2 * epoch_duration - last_map_offset - max_map_lead - room_query_interval / 2;

/// Returns how long before an epoch node `id` sends its maps. Nodes differ, to spread the load.
Duration get_map_lead(AccessNodeId id) {
  return min_map_lead + Duration(mix_bits(to_index(id)) % (max_map_lead - min_map_lead).count());
}

/// Returns how long a starting node with an exact clock announces nothing. The previous incarnation
/// can have sent a map just before, with a longer lead.
Duration get_startup_silence(const Tunables& tunables) {
  return max_map_lead - min_map_lead + get_grant_horizon(tunables);
}

class AccessNode final : public Node, public BeamInspector {
 public:
  AccessNode(const Network& network, const NodeOptions& options, NodeContext& context)
      : tunables_(options.tunables),
        self_{network, context, to_id<AccessNodeId>(options.address.index),
              context.draw_random() | 1, tunables_.load_limits},
        map_lead_(get_map_lead(self_.id)),
        beacon_link_count_(options.tunables.beacon_link_count),
        startup_silence_(get_startup_silence(options.tunables)),
        // A first start follows no incarnation that has advanced its maps.
        silence_start_(context.get_time() - (options.first_start ? max_map_advance : 0ms)),
        next_host_request_time_(context.get_time()),
        clock_(context, options.address, options.first_start),
        paths_(self_, clock_),
        interruptions_(self_, clock_, paths_),
        shared_(options.tunables, network.get_payload(self_.id)),
        claims_(self_, hosts_, options.token_key, shared_.links),
        groups_(self_, shared_.links),
        announcer_(self_, hosts_, shared_.links.get_placement(), get_max_renewal_epochs(tunables_),
                   [this](RegionId region) { return sessions_.at(region).get_term(); }),
        next_epoch_(get_due_epoch()) {
    if (BackhaulLimit::is_needed(self_)) backhaul_.emplace(self_, tunables_, shared_.links);
  }

  void handle_message(const Envelope& envelope, std::string_view payload) override {
    wire::Message message;
    if (!self_.network.contains_node(envelope.source) ||
        !message.ParseFromArray(payload.data(), static_cast<int>(payload.size())) ||
        !dispatch_message(envelope, message)) {
      ++shared_.counters.malformed_messages;
    } else if (!next_epoch_ && has_work()) {
      next_epoch_ = get_due_epoch() + 1;
    }
    if (backhaul_ && next_epoch_) backhaul_->request_floors(*next_epoch_ - 1);
  }

  void handle_timer() override {
    if (self_.context.get_time() >= next_beacon_time_) send_beacons();
    interruptions_.handle_timer();
    if (next_epoch_ && get_due_epoch() >= *next_epoch_) run_due_epochs();
    for (auto& [region, session] : sessions_) {
      if (session.get_hello_time() <= self_.context.get_time()) session.send_hello();
    }
  }

  Time get_next_timer() const override {
    Time next = next_epoch_ ? clock_.to_local_time(get_map_time(*next_epoch_)) : infinite_time;
    for (const auto& [region, session] : sessions_) next = std::min(next, session.get_hello_time());
    return std::min({next, next_beacon_time_, interruptions_.get_next_timer()});
  }

  void set_token_keys(const TokenKey& key,
                      std::span<const SecondaryTokenKey> secondary_keys) override {
    claims_.set_token_keys(key, secondary_keys);
  }

  void set_draining(bool is_draining) override {
    if (std::exchange(shared_.draining, is_draining) == is_draining) return;
    // A session without leases sends no heartbeats that could carry the change.
    for (auto& [region, session] : sessions_) session.send_heartbeat();
  }

  Metrics get_metrics() const override {
    const MessageCounters& counters = shared_.counters;
    Metrics metrics{{"serving", shared_.serving},
                    {"map_advance_seconds", to_seconds(map_advance_.get_advance())},
                    {"map_spread_seconds", to_seconds(map_spread_.get_advance())},
                    {"accepted_plans_total", counters.accepted_plans},
                    {"stale_term_messages_total", counters.stale_term_messages},
                    {"other_rejections_total", counters.other_rejections},
                    {"malformed_messages_total", counters.malformed_messages},
                    {"dropped_uplinks_total", counters.dropped_uplinks}};
    metrics.merge(clock_.get_metrics());
    shared_.links.add_metrics(metrics);
    claims_.add_metrics(metrics);
    metrics["group_turns_total"] = groups_.get_turn_count();
    paths_.add_metrics(metrics);
    if (backhaul_) backhaul_->add_metrics(metrics);
    announcer_.add_metrics(metrics);
    for (BeamIndex beam = 0; beam < static_cast<BeamIndex>(get_beam_count()); ++beam) {
      metrics["occupied_units"] += get_occupied_unit_count(beam);
    }
    return metrics;
  }

  int get_beam_count() const override { return self_.network.get_beam_count(self_.id); }
  std::size_t get_link_count() const override {
    return shared_.links.get_placement().get_link_count();
  }
  bool is_isolated() const override { return !paths_.is_connected(); }
  std::vector<Grant> list_grants(BeamIndex beam) const override {
    if (!shared_.serving) return {};
    return shared_.links.get_placement().list_grants(beam);
  }
  std::string read_schedule(const std::string& serialized_query) override {
    return schedules_.answer_query(serialized_query, next_epoch_.value_or(get_due_epoch() + 1));
  }
  int get_occupied_unit_count(BeamIndex beam) const override {
    return shared_.links.get_placement().get_occupied_unit_count(beam);
  }

 private:
  /// The grant horizon allows for a map from a clock that is `max_error` ahead, so
  /// an advance can use only the part of that bound that this clock provably does not.
  Duration get_advance() const {
    const Duration lead = shared_.links.get_placement().has_contended_beam()
                              ? get_contended_map_lead(shared_.links.get_update_count())
                              : map_lead_;
    return std::min(
        std::max({map_advance_.get_advance(), map_spread_.get_advance(), lead - map_lead_}),
        max_clock_error - clock_.get_max_lead());
  }
  /// Preemptions on a contended beam depend on the time of its maps.
  Duration get_max_spread() const {
    return shared_.links.get_placement().has_contended_beam() ? 0ms : max_map_spread;
  }
  Time get_map_time(Epoch epoch) const {
    return get_epoch_start(epoch) - map_lead_ - get_advance();
  }
  /// Returns the last epoch whose maps are due. Only a step of the clock lowers it, not a shorter
  /// advance: two different maps for one epoch would grant units twice.
  Epoch get_due_epoch() const {
    return std::max(last_epoch_, get_epoch(clock_.get_time() + map_lead_ + get_advance()));
  }
  /// The silence is longer by as much as this clock can be behind cluster time.
  Time get_silence_end() const {
    return silence_start_ ? *silence_start_ + startup_silence_ + clock_.get_max_lag() : Time::min();
  }
  bool is_starting() const { return self_.context.get_time() < get_silence_end(); }

  bool is_cut_off() const { return backhaul_ && backhaul_->is_cut_off(); }

  bool has_work() const {
    return mode_ == Announcer::Mode::silent || !shared_.links.is_idle() ||
           self_.context.get_time() < search_expiry_ || !announcer_.is_idle() ||
           !timeouts_.is_idle() || !std::ranges::all_of(sessions_, [](const auto& entry) {
             return entry.second.is_idle();
           });
  }

  void run_due_epochs() {
    const Time now = clock_.get_time();
    const Duration timer_delay = now - get_map_time(*next_epoch_);
    map_advance_.begin_epoch(timer_delay);
    if (mode_ != Announcer::Mode::silent)
      map_spread_.begin_epoch(timer_delay, get_link_count(), get_max_spread());
    if (map_advance_.get_advance() >= max_map_advance / 3) paths_.note_cpu_shortage();
    paths_.send_probes(is_starting() || clock_.needs_samples());
    announcer_.set_timer_delay(timer_delay);
    if (clock_.needs_terminal_time()) sample_next_host();
    // An epoch is skipped only once the next one's maps would be due without an advance. Hosts
    // detect a pause by that, so the spread of a punctual node counts.
    const Duration spread = std::max(
        std::min(map_spread_.get_advance(), get_advance()) - map_advance_.get_advance(), 0us);
    next_epoch_ = std::max(*next_epoch_, get_epoch(now + map_lead_ + spread));
    const Epoch due_epoch = std::max(*next_epoch_, get_due_epoch());
    while (next_epoch_ && *next_epoch_ <= due_epoch) {
      run_epoch(*next_epoch_, get_epoch_start(*next_epoch_) - now);
    }
  }

  void run_epoch(Epoch epoch, Duration lead) {
    if (backhaul_) backhaul_->begin_epoch(epoch);
    update_mode();
    for (auto& [region, session] : sessions_) session.expire_leases();
    timeouts_.send_due_answers();
    announcer_.visit_silences(std::bind_front(&AccessNode::handle_silence, this));
    groups_.reserve_units();
    const std::vector<GrantChange> changes =
        is_cut_off() ? std::vector<GrantChange>()
                     : shared_.links.place_epoch(epoch, get_max_renewal_epochs(tunables_));

    update_interruptions();
    const std::vector<GroupGrant> turns = groups_.take_grants(changes);
    announcer_.announce_epoch(epoch, lead, mode_, changes, turns);
    schedules_.add_epoch(epoch, shared_.serving ? &shared_.links.get_placement() : nullptr, turns);
    for (const FloorTable::Entry& entry : shared_.links.get_floors().list_prevailing_floors()) {
      self_.context.get_history().add_record(
          FloorRecord{epoch, entry.rank.user, self_.id, entry.held.unit_count, entry.held.beam,
                      entry.held.cqi, entry.rank.kind == FloorKind::first_unit});
    }
    if (mode_ != Announcer::Mode::silent && !announcer_.is_idle()) last_announced_epoch_ = epoch;
    for (auto& [region, session] : sessions_) session.handle_epoch();

    last_epoch_ = epoch;
    next_epoch_ = epoch + 1;
    claims_.handle_map(get_status());
    if (has_promised_beacon_ || get_link_count() >= beacon_link_count_) {
      next_beacon_time_ = clock_.to_local_time(
          get_epoch_start(get_epoch(clock_.get_time() + beacon_lead) + 1) - beacon_lead);
    }
    if (backhaul_)
      backhaul_->end_epoch(
          epoch, has_work() && !(shared_.links.is_idle() && mode_ == Announcer::Mode::silent));
    if (has_work()) return;
    next_epoch_.reset();
    interruptions_.set_enabled(false);
    paths_.suspend_probing();
    update_mode();
  }

  void update_interruptions() {
    const bool is_connected = mode_ >= Announcer::Mode::probe_missed;
    if (const std::optional<Time> start = interruptions_.take_interruption())
      announcer_.note_interruption(*start);
    announcer_.set_last_contact(
        std::max(paths_.get_last_contact(), interruptions_.get_last_contact()));
    interruptions_.set_enabled(is_connected && !paths_.is_overloaded() &&
                               shared_.links.has_shortage());
  }

  std::function<bool(UserId)> make_host_filter(TerminalHostId host) const {
    return [this, host](UserId user) { return self_.network.get_terminal_host(user) == host; };
  }

  void handle_silence(TerminalHostId host, int epoch_count) {
    if (epoch_count >= host_silence_epochs) shared_.unreachable_hosts.add_host(host);
    int& request_count = unanswered_map_counts_[host];
    request_count = shared_.links.get_placement().has_waiters() ? request_count + 1 : 0;
    if (request_count != max_unanswered_map_count &&
        (epoch_count == 0 || epoch_count % host_silence_epochs != 0))
      return;
    silent_hosts_.insert(host);
    shared_.links.handle_silence(make_host_filter(host),
                                 /*ends_claims=*/epoch_count > host_silence_epochs);
  }

  ClaimService::NodeStatus get_status() const {
    ClaimService::NodeStatus status{shared_.serving, shared_.draining,
                                    next_epoch_.value_or(get_due_epoch() + 1)};
    status.time = clock_.get_time();
    for (const auto& [region, session] : sessions_) {
      if (session.may_grant_claims()) status.fenced_regions.push_back(region);
      if (session.lacks_leader()) status.leaderless_regions.push_back(region);
    }
    return status;
  }

  void send_beacons() {
    has_promised_beacon_ = get_link_count() >= beacon_link_count_;
    announcer_.send_beacons(has_promised_beacon_);
    next_beacon_time_ = infinite_time;
  }

  void update_mode() {
    using enum Announcer::Mode;
    Announcer::Mode mode =
        paths_.has_missed_probe() || paths_.awaits_first_reply() ? probe_missed : serving;
    // Terminals then keep their other floors and copies.
    if (backhaul_ && backhaul_->needs_suspected_gateways()) mode = probe_missed;
    if (paths_.is_reply_overdue()) mode = gateway_overdue;
    if (!paths_.is_connected() || is_cut_off()) mode = no_gateway;
    if (is_starting() || !clock_.is_confirmed()) mode = silent;
    if (mode != mode_ && mode == silent) {
      spdlog::warn("access node {} announces nothing: its clock error can exceed {} s",
                   self_.network.get_access_node_name(self_.id), to_seconds(max_clock_error));
    }
    mode_ = mode;
    if (mode != silent) silence_start_.reset();
    // The steps of a silent node's clock are no delays.
    if (mode == silent) map_advance_ = MapAdvance(map_lead_);
    shared_.serving = mode >= gateway_overdue;
    shared_.about_to_serve = is_starting() && clock_.is_confirmed() && paths_.is_connected() &&
                             self_.context.get_time() + first_plan_lead >= get_silence_end();
  }

  RegionSession& get_session(std::uint32_t region_index) {
    const auto region = to_id<RegionId>(region_index);
    return sessions_.try_emplace(region, self_, region, paths_, shared_).first->second;
  }

  // Each of the following handlers returns false, and changes nothing, for a malformed message.

  bool dispatch_message(const Envelope& envelope, wire::Message& message) {
    switch (envelope.source.role) {
      case Role::controller:
        return handle_controller_message(envelope, message);
      case Role::gateway:
        return handle_gateway_message(envelope, message);
      case Role::terminal_host:
        return handle_host_message(envelope, message);
      case Role::access_node:
      case Role::registry:
      case Role::api_agent:
        break;
    }
    return false;
  }

  bool handle_controller_message(const Envelope& envelope, wire::Message& message) {
    // A replica that hears nothing can still send its own messages, so only an answer counts.
    if (message.has_downlink() && !timeouts_.is_idle() &&
        envelope.source.index < self_.network.controllers.size()) {
      timeouts_.cancel_requests(
          self_.network.get_controller(to_id<ControllerId>(envelope.source.index)).region);
    }
    const auto is_authorized = [&](const auto& body) {
      return is_from_replica(self_.network, envelope, body.region());
    };
    if (message.has_session_segment() && is_authorized(message.session_segment())) {
      const wire::SessionSegment& segment = message.session_segment();
      get_session(segment.region()).handle_segment(envelope, segment);
      shared_.unreachable_hosts.probe_hosts(hosts_, self_.context.get_time());
      return true;
    }
    if (message.has_fence() && is_authorized(message.fence())) {
      get_session(message.fence().region()).handle_fence(envelope, message.fence());
      return true;
    }
    if (message.has_advance_fence() && is_authorized(message.advance_fence())) {
      const wire::Fence& fence = message.advance_fence();
      get_session(fence.region()).handle_advance_fence(envelope, fence);
      return true;
    }
    if (message.has_successor_offer() && envelope.gateway &&
        envelope.source.index < self_.network.controllers.size()) {
      const auto replica = to_id<ControllerId>(envelope.source.index);
      get_session(to_index(self_.network.get_controller(replica).region)).handle_offer(replica);
      return true;
    }
    const wire::Downlink& downlink = message.downlink();
    const auto host = to_id<TerminalHostId>(downlink.terminal_host());
    if (!message.has_downlink() || !is_authorized(downlink) ||
        downlink.terminal_host() >= self_.network.get_terminal_host_count() ||
        get_assigned_index(message.assignment()) >= self_.network.get_instance_count(host)) {
      return false;
    }
    if (get_session(downlink.region()).accept_downlink(envelope, downlink)) {
      if (message.assignment() > 0) accept_assignment(host, message.assignment());
      hosts_.send_message(host, message);
    }
    return true;
  }

  /// Returns false if `assignment` is superseded.
  bool accept_assignment(TerminalHostId host, Assignment assignment) {
    const std::strong_ordering order = hosts_.observe_assignment(host, assignment);
    if (std::is_gt(order)) {
      announcer_.switch_instance(host);
      claims_.switch_instance(host);
      shared_.unreachable_hosts.remove_host(host);
    }
    return std::is_gteq(order);
  }

  bool handle_gateway_message(const Envelope& envelope, const wire::Message& message) {
    if (message.has_capacity_lease()) {
      return backhaul_ && backhaul_->handle_lease(to_id<GatewayId>(envelope.source.index),
                                                  message.capacity_lease());
    }
    if (!message.has_time_response()) return clock_.handle_message(envelope, message);
    if (interruptions_.handle_response(message.time_response())) return true;
    if (const auto round_trip = clock_.get_round_trip(envelope.source, message.time_response())) {
      paths_.set_draining(to_id<GatewayId>(envelope.source.index),
                          message.time_response().draining());
      paths_.handle_reply(to_id<GatewayId>(envelope.source.index), *round_trip,
                          Time{message.time_response().time_us()});
      paths_.handle_timeout_extension(to_id<GatewayId>(envelope.source.index),
                                      1ms * message.time_response().timeout_extension_ms());
    }
    handle_time_response(envelope, message);
    return true;
  }

  void handle_time_response(const Envelope& envelope, const wire::Message& message) {
    const std::uint64_t step_count = clock_.get_step_count();
    clock_.handle_message(envelope, message);
    // After a step, the earlier grants must expire, as must those of an earlier incarnation. The
    // clock's bounds have just proved wrong, so the silence has a further `max_error`.
    if (clock_.get_step_count() > step_count) {
      last_epoch_ = no_epoch;
      if (last_announced_epoch_) {
        // After a step back, the announced epochs are still to come.
        silence_start_ = std::max(self_.context.get_time() + max_clock_error,
                                  clock_.to_local_time(get_epoch_start(*last_announced_epoch_)));
      }
    }
    if (next_epoch_) next_epoch_ = std::min(*next_epoch_, get_due_epoch() + 1);
  }

  void sample_host_clock(NodeAddress host) {
    const Time now = self_.context.get_time();
    if (now < next_host_request_time_ || clock_.has_initial_time()) return;
    // Hosts send in a constant order, so the first would otherwise be the only one sampled.
    Time& next_sample_time = next_host_sample_times_.try_emplace(host.index, now).first->second;
    if (now < next_sample_time) return;
    clock_.request_time(host);
    next_sample_time = now + (clock_.needs_samples() ? epoch_duration : gateway_review_interval);
    next_host_request_time_ = now + host_request_interval;
  }

  /// After a restart of the whole cluster, possibly no host has a terminal that sends.
  void sample_next_host() {
    const std::size_t host_count = self_.network.get_terminal_host_count();
    clock_.request_time(to_address(
        to_id<TerminalHostId>((to_index(self_.id) + host_sample_count_++) % host_count)));
  }

  bool handle_host_message(const Envelope& envelope, wire::Message& message) {
    const TerminalHostId host = get_host_id(envelope.source);
    if ((message.has_time_response() || message.has_map_segment()) &&
        envelope.source == hosts_.get_address(host))
      shared_.unreachable_hosts.remove_host(host);
    // A standby has a clock too, but its responses show nothing about the terminals.
    if (message.has_time_response() && self_.network.has_standbys(host)) {
      handle_time_response(envelope, message);
      return true;
    }
    if (get_assigned_index(message.assignment()) != get_instance_index(envelope.source))
      return false;
    if (!accept_assignment(host, message.assignment())) return true;
    unanswered_map_counts_.erase(host);
    if (silent_hosts_.erase(host) > 0) shared_.links.end_silence(make_host_filter(host));
    if (message.has_time_response()) {
      handle_time_response(envelope, message);
      return true;
    }
    if (!handle_host_request(host, message)) return false;
    sample_host_clock(envelope.source);
    return true;
  }

  bool handle_host_request(TerminalHostId host, wire::Message& message) {
    if (message.has_assignment_notice()) return true;
    if (message.has_uplink()) return handle_uplink(host, message);
    if (message.has_claim_request()) return handle_claims(host, message.claim_request());
    if (message.has_group_request()) return groups_.handle_request(host, message.group_request());
    if (!message.has_map_segment() || message.map_segment().segment().sequence() != 0) return false;
    announcer_.handle_segment(host, message.map_segment());
    map_advance_.add_delivery_delay(message.map_segment().delay_ms() * 1ms);
    return true;
  }

  bool handle_uplink(TerminalHostId host, wire::Message& message) {
    message.mutable_uplink()->set_terminal_host(to_index(host));
    std::string payload = message.SerializeAsString();
    const std::uint32_t region_index = message.uplink().region();
    if (region_index >= self_.network.regions.size() || payload.size() > max_payload_bytes) {
      return false;
    }
    timeouts_.add_requests(message.uplink());
    get_session(region_index).forward_uplink(std::move(payload), message.uplink());
    return true;
  }

  bool handle_claims(TerminalHostId host, const wire::ClaimRequest& request) {
    if (!claims_.handle_request(host, request, get_status())) return false;
    for (const RegionId region : claims_.take_expired_token_regions())
      get_session(to_index(region)).search_leader();
    for (const std::uint32_t region_index : request.regions()) {
      get_session(region_index).require_term();
      search_expiry_ = self_.context.get_time() + max_claim_age;
    }
    return true;
  }

  Tunables tunables_;
  Identity self_;
  Duration map_lead_;
  MapAdvance map_advance_{map_lead_};
  MapSpread map_spread_{self_.id};
  std::size_t beacon_link_count_;
  Duration startup_silence_;
  std::optional<Time> silence_start_;  ///< Absent once the silence has ended.
  Time next_host_request_time_;
  boost::container::flat_map<std::uint32_t, Time> next_host_sample_times_;  ///< By host index.
  std::size_t host_sample_count_ = 0;
  EpochClock clock_;
  GatewayPaths paths_;
  InterruptionMonitor interruptions_;
  SharedState shared_;
  std::optional<BackhaulLimit> backhaul_;
  HostRouter hosts_{self_};
  TimeoutResponder timeouts_{self_, hosts_};
  ClaimService claims_;
  GroupScheduler groups_;
  /// The maps that asked each host for a reply since its last message.
  boost::container::flat_map<TerminalHostId, int> unanswered_map_counts_;
  std::set<TerminalHostId> silent_hosts_;  ///< Their floors are demoted.
  std::map<RegionId, RegionSession> sessions_;
  Announcer announcer_;
  ScheduleLog schedules_;
  Epoch last_epoch_ = no_epoch;  ///< Of the last maps since the clock stepped.
  /// The epoch of the next maps. Absent while the node sleeps.
  std::optional<Epoch> next_epoch_;
  Announcer::Mode mode_ = Announcer::Mode::silent;
  Time next_beacon_time_ = infinite_time;
  /// While terminals search for units, the node probes its gateways, so its replies are true.
  Time search_expiry_ = Time::min();
  bool has_promised_beacon_ = false;
  std::optional<Epoch> last_announced_epoch_;
};

}  // namespace
}  // namespace access_node

std::unique_ptr<Node> make_access_node(const Network& network, const NodeOptions& options,
                                       NodeContext& context) {
  return std::make_unique<access_node::AccessNode>(network, options, context);
}

}  // namespace skylease

#include "controller/controller.hpp"

#include <spdlog/spdlog.h>

#include "controller/foreign_load_table.hpp"
#include "controller/gateway_monitor.hpp"
#include "controller/layout_service.hpp"
#include "controller/leadership.hpp"
#include "controller/log_entry.hpp"
#include "controller/overdue_responder.hpp"
#include "controller/peer_router.hpp"
#include "controller/succession.hpp"
#include "controller/warm_planner.hpp"
#include "core/timing.hpp"
#include "protocol/input_limits.hpp"

namespace skylease {
namespace controller {
namespace {

wire::Message make_raft_message(std::string_view payload) {
  wire::Message message;
  message.set_raft(payload.data(), payload.size());
  return message;
}

class Controller final : public Node, private raft::Host {
 public:
  Controller(const Network& network, NodeOptions options, NodeContext& context)
      : options_(std::move(options)),
        region_(network.get_controller(to_id<ControllerId>(options_.address.index)).region),
        network_(network),
        clock_(context, options_.address, options_.first_start),
        replica_({.member_index = *find_member_index(options_.address),
                  .member_count = network.count_slots(network.get_region(region_)),
                  .first_start = options_.first_start,
                  .random_seed = context.draw_random(),
                  .snapshot_threshold_bytes =
                      static_cast<std::size_t>(options_.tunables.snapshot_threshold_kib) << 10,
                  .is_group_unused = network.get_region(region_).first_epoch == Region::inactive},
                 std::exchange(options_.disk, {}), *this, context.get_time()),
        views_(network, region_, options_.tunables.load_limits, &context),
        environment_{network, options_, context, region_, replica_, ledger_, views_},
        peers_(environment_, find_member_index(options_.address).value()),
        gateways_(environment_),
        succession_(environment_, peers_, gateways_),
        overdue_responder_(environment_, clock_),
        next_clock_sample_time_(context.get_time()),
        next_status_log_time_(context.get_time() + status_log_interval) {}

  void handle_message(const Envelope& envelope, std::string_view payload) override {
    const Duration input_delay = environment_.context.get_input_delay();
    environment_.overload.add_delay(input_delay, environment_.get_time());
    if (input_delay > get_max_bulk_delay(Role::controller) && is_bulk_message(envelope, payload)) {
      ++environment_.counters.dropped_uplinks;
      return;
    }
    if (envelope.source.role == Role::registry) {
      environment_.counters.malformed_messages +=
          leadership_ &&
          !leadership_->handle_registry_message(envelope.source, payload, terminal_copies_);
      return;
    }
    wire::Message message;
    if (!message.ParseFromArray(payload.data(), static_cast<int>(payload.size())) ||
        !dispatch_message(envelope, message)) {
      ++environment_.counters.malformed_messages;
    }
    update_leadership();
  }

  void handle_timer() override {
    const Time now = environment_.get_time();
    const bool is_probe_due = now >= gateways_.get_next_probe_time();
    if (is_probe_due) {
      gateways_.send_probes();
      succession_.check_gateway_contact();
      succession_.send_deferred_notice();
      succession_.balance_load(!leadership_ || leadership_->is_busy());
      layout_.request_replacements(get_epoch(clock_.get_time()));
      if (!leadership_) views_.update_views(get_epoch(clock_.get_time()));
    }
    if (succession_.is_draining() && replica_.is_ready()) replica_.resign_leadership(now);
    if (clock_.is_refuted() && replica_.is_ready()) replica_.resign_leadership(now);
    // An idle follower then needs no wake-up besides that for its probe.
    if (is_probe_due || now >= replica_.get_next_timer()) replica_.handle_timer(now);
    update_leadership();
    if (leadership_ && now >= leadership_->get_next_timer()) leadership_->handle_timer();
    if (needs_warm_planner() && now >= next_preload_time_) {
      warm_planner_.continue_loading(get_epoch(clock_.get_time()) - 1);
      next_preload_time_ = now + preload_interval;
    }
    if (now >= next_clock_sample_time_) sample_clock(now);
    if (now >= next_status_log_time_) {
      if (replica_.is_member() && (!replica_.is_voting() || !replica_.get_leader()))
        spdlog::warn("{}", replica_.describe_status());
      next_status_log_time_ = now + status_log_interval;
    }
  }

  Time get_next_timer() const override {
    return std::min({replica_.get_next_timer(), next_clock_sample_time_,
                     gateways_.get_next_probe_time(),
                     needs_warm_planner() ? next_preload_time_ : infinite_time,
                     leadership_ ? leadership_->get_next_timer() : infinite_time});
  }

  void handle_write_result(std::uint64_t write_id, bool succeeded) override {
    replica_.handle_write_result(write_id, succeeded, environment_.get_time());
    update_leadership();
  }

  void set_draining(bool is_draining) override { succession_.set_draining(is_draining); }

  void handle_network_change() override {
    views_.handle_network_change(get_epoch(clock_.get_time()));
    if (leadership_) leadership_->handle_network_change();
    warm_planner_.clear();
  }

  const Ledger& get_ledger() const { return ledger_; }

  void set_token_keys(const TokenKey& key,
                      std::span<const SecondaryTokenKey> /*secondary_keys*/) override {
    options_.token_key = key;
  }

  void raise_term(Term min_term) {
    replica_.raise_term(min_term, environment_.get_time());
    update_leadership();
  }

  std::string describe_status() const { return replica_.describe_status(); }

  std::optional<LeaderAudit> audit_users() const {
    return leadership_ ? leadership_->audit_users() : std::nullopt;
  }

  wire::LayoutAnswer answer_layout_query(const wire::LayoutQuery& query) {
    return layout_.answer_query(query, leadership_ ? &leadership_->get_sweeper() : nullptr);
  }

  std::optional<wire::LedgerAnswer> answer_ledger_query(const wire::LedgerQuery& query) {
    return leadership_ ? leadership_->answer_ledger_query(query) : std::nullopt;
  }

  void force_recovery(Term min_term, bool is_voting, const raft::Membership& membership) {
    replica_.force_recovery(min_term, is_voting, membership, environment_.get_time());
    update_leadership();
  }

  Metrics get_metrics() const override {
    const Counters& counters = environment_.counters;
    return {{"leader", replica_.is_leader()},
            {"ready", replica_.is_ready() && leadership_},
            {"voting", replica_.is_voting() && replica_.is_member()},
            {"has_spare_voter", replica_.has_spare_voter()},
            {"gateways_unreachable", gateways_.is_isolated()},
            {"non_member", !replica_.is_member()},
            {"has_leader", replica_.get_leader().has_value()},
            {"disk_failing", replica_.is_disk_failing()},
            {"disk_stalled", replica_.is_disk_stalled()},
            {"data_lost", replica_.is_data_lost()},
            {"clock_unconfirmed", !clock_.is_confirmed()},
            {"term", replica_.get_term()},
            {"timeout_extension_seconds", to_seconds(replica_.get_timeout_extension())},
            {"last_log_term", replica_.get_last_position().first},
            {"last_log_index", replica_.get_last_position().second},
            {"last_leader_term", last_leader_term_},
            {"ledger_entries", ledger_.get_entries().size()},
            {"committed_users", ledger_.get_admitted_count()},
            {"committed_minimums", ledger_.get_minimum_count()},
            {"served_users", leadership_ ? leadership_->get_user_count() : 0},
            {"preloaded_users", warm_planner_.get_user_count()},
            {"load_handovers_total", counters.load_handovers},
            {"malformed_messages_total", counters.malformed_messages},
            {"dropped_uplinks_total", counters.dropped_uplinks},
            {"timeout_refusals_total", counters.timeout_refusals},
            {"overload_refusals_total", counters.overload_refusals},
            {"reports_total", counters.reports},
            {"advance_fences_total", counters.advance_fences},
            {"planned_users_total", counters.planned_users},
            {"prefetched_views_total", views_.get_prefetch_count()},
            {"missed_views_total", views_.get_miss_count()},
            {"lease_changes_total", counters.lease_changes},
            {"plan_bytes_total", counters.plan_bytes},
            {"session_resets_total", counters.session_resets},
            {"transfers_total", counters.transfers}};
  }

 private:
  void send_to_member(std::size_t member_index, std::string_view payload) override {
    peers_.send_message(member_index, make_raft_message(payload));
  }

  void send_keepalive(std::size_t member_index, std::string_view payload) override {
    peers_.send_message(member_index, make_raft_message(payload), /*is_deferrable=*/true);
  }

  void submit_write(DiskWrite write) override {
    environment_.context.submit_write(std::move(write));
  }

  void apply_entry(std::string_view batch) override {
    if (!is_leadership_current()) leadership_.reset();
    batch = parse_log_entry(batch).ledger_batch;
    if (batch.empty()) return;
    terminal_copies_.apply_batch(batch);
    const std::vector<LedgerEntry> entries = decode_ledger_batch(batch);
    for (const LedgerEntry& entry : entries) ledger_.prefetch_index(entry.user);
    if (leadership_) leadership_->prefetch_commits(entries);
    warm_planner_.prefetch_commits(entries);
    for (const LedgerEntry& entry : entries) {
      ledger_.store_entry(entry);
      if (leadership_) leadership_->handle_commit(entry);
      warm_planner_.handle_commit(entry);
    }
  }

  /// Raft then copies the whole snapshot in one call, which must not precede a periodic pass.
  bool prepare_snapshot() override {
    if (leadership_ && !leadership_->can_encode_snapshot()) return false;
    return ledger_.continue_snapshot() && (!leadership_ || leadership_->has_time_before_pass());
  }

  std::size_t estimate_snapshot_bytes() const override {
    return typical_ledger_row_bytes * ledger_.get_entries().size();
  }

  std::string save_snapshot() override {
    return terminal_copies_.append_copies(ledger_.finish_snapshot());
  }

  void load_snapshot(std::string_view snapshot) override {
    leadership_.reset();
    warm_planner_.clear();
    ledger_ = {};
    terminal_copies_ = {};
    if (!snapshot.empty()) apply_entry(snapshot);
  }

  const std::vector<ControllerId>& get_members() const {
    return network_.get_region(region_).replicas;
  }

  std::optional<std::size_t> find_member_index(NodeAddress address) const {
    const auto found = std::ranges::find(get_members(), to_id<ControllerId>(address.index));
    if (found == get_members().end()) return std::nullopt;
    return found - get_members().begin();
  }

  /// Returns false if `message` is malformed, or of a kind that its sender cannot send.
  bool dispatch_message(const Envelope& envelope, const wire::Message& message) {
    if (handle_clock_message(envelope, message)) return true;
    if (envelope.source.role == Role::controller)
      return handle_controller_message(envelope.source, message);
    if (envelope.source.role != Role::access_node || !envelope.gateway) return false;
    const auto node = to_id<AccessNodeId>(envelope.source.index);
    if (message.has_hello() && message.hello().term() == 0) {
      environment_.incarnations.add_incarnation(node, message.hello().incarnation(),
                                                replica_.get_term());
    }
    if (message.has_uplink() && !overdue_responder_.handle_uplink(
                                    node, *envelope.gateway, message.uplink(), leadership_.get())) {
      return false;
    }
    if (leadership_) return leadership_->handle_node_message(node, *envelope.gateway, message);
    if (message.has_hello()) succession_.handle_hello(node, *envelope.gateway, message.hello());
    return true;
  }

  bool handle_clock_message(const Envelope& envelope, const wire::Message& message) {
    if (!message.has_time_response()) return clock_.handle_message(envelope, message);
    if (envelope.source.role == Role::gateway &&
        gateways_.handle_response(to_id<GatewayId>(envelope.source.index),
                                  message.time_response())) {
      return true;
    }
    const Time before = clock_.get_time();
    const std::uint64_t step_count = clock_.get_step_count();
    clock_.handle_message(envelope, message);
    // A planner's epoch cannot move back.
    if (clock_.get_time() < before - epoch_duration / 2) warm_planner_.clear();
    // A leader's plans and timers depend on the epoch, so a step of its clock ends its term.
    if (leadership_ && std::chrono::abs(clock_.get_time() - before) > epoch_duration &&
        clock_.get_step_count() > step_count) {
      abandon_term();
    }
    return true;
  }

  /// `update_leadership` then steps down, or does so once a pending candidacy succeeds.
  void abandon_term() {
    abandoned_term_ = leadership_->get_term();
    leadership_.reset();
  }

  bool handle_member_message(std::size_t member_index, const wire::Message& message) {
    if (message.has_raft()) {
      return replica_.handle_message(member_index, message.raft(), environment_.get_time());
    }
    if (succession_.handle_message(member_index, message)) return true;
    const std::uint32_t node_index = message.unserved_node().access_node();
    if (!message.has_unserved_node() || node_index >= environment_.network.get_access_node_count())
      return false;
    if (leadership_ && !gateways_.is_congested())
      leadership_->handle_unserved_node(message.unserved_node(), member_index);
    return true;
  }

  bool handle_controller_message(NodeAddress source, const wire::Message& message) {
    if (const std::optional<std::size_t> member_index = find_member_index(source)) {
      return peers_.handle_message(*member_index, message,
                                   [this](std::size_t index, const wire::Message& payload) {
                                     return handle_member_message(index, payload);
                                   });
    }
    const RegionId region =
        environment_.network.get_controller(to_id<ControllerId>(source.index)).region;
    if (message.has_border_loads()) return handle_border_loads(region, message.border_loads());
    if (!message.has_transfer() && !message.has_transfer_receipt()) return false;
    return !leadership_ || leadership_->handle_region_message(region, message);
  }

  bool handle_border_loads(RegionId source, const wire::BorderLoads& message) {
    const auto loads = decode_border_loads(message);
    if (!loads) return false;
    const std::vector<TileLoad> merged = foreign_loads_.merge_loads(source, message, *loads);
    if (!leadership_) return true;
    leadership_->set_foreign_loads(merged);
    leadership_->handle_border_loads(source, message);
    return true;
  }

  bool is_leadership_current() const {
    return leadership_ && needs_leadership() && leadership_->get_term() == replica_.get_term();
  }

  /// A candidate loads its users and reads the leases back during the vote.
  bool needs_leadership() const { return replica_.is_leader() || replica_.is_candidate(); }

  bool needs_warm_planner() const {
    return !leadership_ && clock_.is_confirmed() && warm_planner_.needs_loading();
  }

  void update_leadership() {
    if (leadership_ && !clock_.is_confirmed()) {
      spdlog::warn("ending term {}: a majority of peers contradicts this replica's clock",
                   leadership_->get_term());
      abandon_term();
    }
    if (replica_.is_leader() && replica_.get_term() == abandoned_term_)
      replica_.step_down(environment_.get_time());
    if (replica_.is_leader() && (leadership_ || clock_.is_confirmed()))
      last_leader_term_ = replica_.get_term();
    if (is_leadership_current()) return;
    leadership_.reset();
    // Coverage and the expiry of tokens depend on the time.
    if (!needs_leadership() || !clock_.is_confirmed() || replica_.get_term() == abandoned_term_)
      return;
    // The vote requests must not wait for the preparation of the term.
    environment_.context.flush_messages();
    leadership_ = std::make_unique<Leadership>(environment_, clock_, warm_planner_.take_planner());
    leadership_->set_foreign_loads(foreign_loads_.get_loads());
  }

  /// Asks one gateway and one other replica, each in turn.
  void sample_clock(Time now) {
    ++clock_sample_count_;
    clock_.request_time(to_address(to_id<GatewayId>((options_.address.index + clock_sample_count_) %
                                                    environment_.network.gateways.size())));
    const raft::MemberIndexes& slots = replica_.get_membership().slots;
    const std::size_t peer_index = slots[clock_sample_count_ % slots.size()];
    const NodeAddress peer = to_address(get_members()[peer_index % get_members().size()]);
    if (peer != options_.address) clock_.request_time(peer);
    next_clock_sample_time_ =
        now + (clock_.needs_samples() ? urgent_clock_sample_interval : clock_sample_interval);
  }

  NodeOptions options_;
  RegionId region_;
  const Network& network_;
  EpochClock clock_;
  Ledger ledger_;
  TerminalCopyTable terminal_copies_;
  raft::Replica replica_;
  scheduler::ViewCache views_;
  Environment environment_;
  PeerRouter peers_;
  GatewayMonitor gateways_;
  Succession succession_;
  OverdueResponder overdue_responder_;
  ForeignLoadTable foreign_loads_;
  WarmPlanner warm_planner_{environment_};
  LayoutService layout_{environment_};
  std::unique_ptr<Leadership> leadership_;
  Term last_leader_term_ = 0;
  std::optional<Term> abandoned_term_;  ///< A term has at most one `Leadership`.
  std::uint64_t clock_sample_count_ = 0;
  Time next_clock_sample_time_;
  Time next_status_log_time_;
  Time next_preload_time_ = environment_.get_time();
};

}  // namespace
}  // namespace controller

std::string describe_replica_status(const Node& node) {
  return dynamic_cast<const controller::Controller&>(node).describe_status();
}

void raise_replica_term(Node& node, Term min_term) {
  dynamic_cast<controller::Controller&>(node).raise_term(min_term);
}

const controller::Ledger& get_replica_ledger(const Node& node) {
  return dynamic_cast<const controller::Controller&>(node).get_ledger();
}

std::optional<LeaderAudit> audit_leader(const Node& node) {
  return dynamic_cast<const controller::Controller&>(node).audit_users();
}

void force_replica_recovery(Node& node, Term min_term, bool is_voting,
                            const raft::Membership& membership) {
  dynamic_cast<controller::Controller&>(node).force_recovery(min_term, is_voting, membership);
}

wire::LayoutAnswer answer_layout_query(Node& node, const wire::LayoutQuery& query) {
  return dynamic_cast<controller::Controller&>(node).answer_layout_query(query);
}

std::optional<wire::LedgerAnswer> answer_ledger_query(Node& node, const wire::LedgerQuery& query) {
  return dynamic_cast<controller::Controller&>(node).answer_ledger_query(query);
}

std::unique_ptr<Node> make_controller(const Network& network, NodeOptions options,
                                      NodeContext& context) {
  return std::make_unique<controller::Controller>(network, std::move(options), context);
}

}  // namespace skylease

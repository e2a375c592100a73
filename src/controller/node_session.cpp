#include "controller/node_session.hpp"

#include <spdlog/spdlog.h>

#include <boost/unordered/unordered_flat_set.hpp>

#include "core/timing.hpp"
#include "protocol/lease_report.hpp"
#include "topology/relay_paths.hpp"

namespace skylease::controller {
namespace {

/// A session ranks this many gateways first, because sorting thousands would delay a failover.
constexpr std::size_t ranking_growth_factor = 8;
constexpr int prompt_fence_count = 4;
/// More segments in flight follow a loss, or would delay the maps that they were deferred to.
constexpr std::size_t max_deferrable_backlog = 6;
/// Behind a longer backlog, segments are acknowledged together, once per tick.
constexpr Duration max_prompt_input_delay = 2 * slice_duration;

}  // namespace

NodeSession::NodeSession(Environment& environment, scheduler::Planner& planner, AccessNodeId node,
                         std::uint64_t& session_counter, Epoch epoch)
    : environment_(environment),
      planner_(planner),
      node_(node),
      session_counter_(session_counter),
      ranking_time_(get_epoch_start(epoch)),
      ranked_gateways_(
          rank_gateways(environment.network, node, ranking_time_, ranking_growth_factor)),
      gateway_(ranked_gateways_.front()),
      seen_incarnation_(environment.incarnations.find_confirmed_incarnation(
          node, environment.replica.get_term())),
      confirmed_incarnation_(seen_incarnation_),
      state_{.number = ++session_counter} {}

void NodeSession::restart_session() {
  ++environment_.counters.session_resets;
  planner_.disconnect_node(node_);
  state_ = {.number = ++session_counter_};
}

void NodeSession::confirm_incarnation(std::uint64_t incarnation) {
  if (incarnation == seen_incarnation_) return;
  seen_incarnation_ = incarnation;
  confirmation_round_.reset();
  update_confirmation();
}

void NodeSession::update_confirmation() {
  raft::Replica& replica = environment_.replica;
  if (confirmed_incarnation_ == seen_incarnation_ || !replica.is_leader()) return;
  if (!confirmation_round_)
    confirmation_round_ = replica.request_confirmation(environment_.get_time());
  if (replica.get_confirmed_round() < *confirmation_round_) return;
  confirmed_incarnation_ = seen_incarnation_;
  state_.next_fence_time = Time::min();
}

void NodeSession::handle_hello(const wire::Hello& hello, GatewayId gateway) {
  gateway_ = gateway;
  // The leader takes the same test as its followers, which a merely slow node passes for all.
  if (!hello.awaits_offer()) last_offer_reply_time_ = environment_.get_time();
  wire::Message offer;
  offer.mutable_successor_offer();
  send_message(offer);
  if (hello.term() == 0 && hello.incarnation() != state_.incarnation) {
    confirm_incarnation(hello.incarnation());
  }
  // A Hello can be arbitrarily old, so only the access node's reply can end the session.
  if (state_.incarnation) {
    send_segments(true);
  } else {
    send_fence();
  }
}

void NodeSession::handle_rejection(const wire::Rejection& rejection, GatewayId gateway) {
  // Raft deposes a leader whose term is stale.
  if (rejection.session() != state_.number || rejection.reason() == wire::Rejection::STALE_TERM) {
    return;
  }
  gateway_ = gateway;
  last_reply_time_ = environment_.get_time();
  if (rejection.reason() == wire::Rejection::WRONG_INCARNATION) {
    if (rejection.incarnation() == state_.incarnation) return;
    confirm_incarnation(rejection.incarnation());
    if (!state_.incarnation) return;
  }
  spdlog::info("access node {} ended session {}: {}",
               environment_.network.get_access_node_name(node_), state_.number,
               wire::Rejection::Reason_Name(rejection.reason()));
  restart_session();
}

void NodeSession::handle_segment(const wire::SessionSegment& message, GatewayId gateway) {
  if (message.session() != state_.number ||
      message.incarnation() != state_.incarnation.value_or(message.incarnation())) {
    return;
  }
  gateway_ = gateway;
  gateway_overload_.add_announcement(1ms * message.timeout_extension_ms(), environment_.get_time());
  // The session timeout starts with the first segment, even if that overtook an earlier one.
  if (!state_.incarnation) last_reply_time_ = environment_.get_time();
  state_.incarnation = message.incarnation();
  state_.stream.set_max_backoff_factor(
      get_backoff_factor(environment_.network, environment_.get_limits()));
  auto foreign_loads = decode_rows<ForeignLoad>(message.foreign_loads());
  const std::vector<std::string> payloads = state_.stream.receive_segment(message.segment());
  if (!foreign_loads || !std::ranges::all_of(payloads, [&](const auto& payload) {
        return apply_lease_report(payload);
      })) {
    ++environment_.counters.malformed_messages;
    return restart_session();
  }
  // Reports of claims also come from a node that does not hear this leader.
  if (!payloads.empty() && !state_.connected) last_reply_time_ = environment_.get_time();
  state_.foreign_loads = std::move(*foreign_loads);
  if (state_.connected) {
    planner_.set_foreign_loads(node_, state_.foreign_loads);
    planner_.set_draining(node_, message.draining());
    const auto& hosts = message.unreachable_hosts();
    if (message.segment().sequence() == 0)
      planner_.set_unreachable_hosts(node_, {hosts.data(), static_cast<std::size_t>(hosts.size())});
    confirm_passes();
  }
  if (state_.stream.owes_urgent_acknowledgement() &&
      environment_.context.get_input_delay() > max_prompt_input_delay) {
    state_.burst = Burst::arriving;
  } else {
    send_segments(state_.stream.owes_urgent_acknowledgement());
  }
}

// The segments of a burst overtake each other. A gap in an acknowledgement would make the node
// repeat those that are only waiting in this leader's input queue.
void NodeSession::acknowledge_burst() {
  if (state_.burst == Burst::none) return;
  state_.burst = state_.burst == Burst::arriving ? Burst::paused : Burst::none;
  send_segments(true);
}

bool NodeSession::apply_lease_report(const std::string& payload) {
  wire::LeaseReport report;
  if (!report.ParseFromString(payload)) return false;
  const auto leases = decode_reported_leases(report);
  const auto unmet_users = decode_rows<UserId>(report.unmet_users());
  const auto claims = decode_rows<UserLease>(report.claims());
  if (!leases || !unmet_users || !claims || (state_.leases_complete && !leases->empty()))
    return false;
  for (const UserLease& lease : *leases) {
    if (lease.lease.beam >= environment_.network.get_beam_count(node_)) return false;
    state_.digest += hash_lease(lease);
    state_.reported_leases.push_back(lease);
  }
  state_.leases_complete = state_.leases_complete || report.leases_complete();
  state_.applied_sequence = std::max(state_.applied_sequence, report.applied_sequence());
  for (const UserId user : *unmet_users) planner_.handle_unmet_lease(node_, user);
  for (const UserLease& in_force : *claims) {
    if (in_force.lease.beam >= environment_.network.get_beam_count(node_)) return false;
    state_.reported_claims.push_back(in_force);
  }
  if (state_.connected) adopt_claims();
  return true;
}

void NodeSession::adopt_claims() {
  for (const UserLease& in_force : state_.reported_claims) planner_.prefetch_index(in_force.user);
  for (const UserLease& in_force : std::exchange(state_.reported_claims, {}))
    planner_.adopt_claim(node_, in_force);
}

void NodeSession::confirm_passes() {
  const std::uint64_t acknowledged = state_.enqueued_sequence - state_.stream.get_backlog();
  auto& passes = state_.pending_passes;
  while (!passes.empty() && passes.front().last_sequence <= acknowledged &&
         passes.front().last_tentative_sequence <= state_.applied_sequence) {
    planner_.confirm_pass(node_, passes.front().pass);
    last_reply_time_ = environment_.get_time();
    const bool is_late = last_reply_time_ - passes.front().sent >= unresponsive_timeout;
    if (is_late) late_reply_time_ = last_reply_time_;
    lateness_start_ = is_late ? std::min(lateness_start_, last_reply_time_) : infinite_time;
    if (last_reply_time_ - max_reorder_delay > lateness_start_) congestion_time_ = last_reply_time_;
    passes.pop_front();
  }
  planner_.set_responsive(node_, is_responsive(environment_.get_input_time()));
}

bool NodeSession::is_responsive(Time now) const {
  return state_.connected && (state_.pending_passes.empty() ||
                              now - state_.pending_passes.front().sent < unresponsive_timeout ||
                              now - state_.pending_passes.front().sent <
                                  unresponsive_timeout + get_timeout_extension());
}

Duration NodeSession::get_timeout_extension() const {
  const Time now = environment_.get_time();
  return std::max(gateway_overload_.get_announced_extension(now),
                  environment_.overload.get_announced_extension(now));
}

bool NodeSession::is_reading_leases(Time now) const {
  return state_.reported_leases.size() >= environment_.get_limits().large_report_lease_count &&
         now < last_reply_time_ + max_report_gap;
}

void NodeSession::connect_node() {
  state_.connected = true;
  planner_.connect_node(node_, std::exchange(state_.reported_leases, {}));
  adopt_claims();
  planner_.set_foreign_loads(node_, state_.foreign_loads);
}

void NodeSession::handle_timer(Time now) {
  acknowledge_burst();
  // A connected node owes a reply only once it has been sent a plan.
  Time awaited_since = last_reply_time_;
  if (state_.connected) {
    const auto& passes = state_.pending_passes;
    awaited_since = std::max(awaited_since, passes.empty() ? now : passes.front().sent);
  }
  if (state_.incarnation && now - awaited_since > session_timeout &&
      now - awaited_since > session_timeout + get_timeout_extension())
    restart_session();
  if (state_.connected) {
    planner_.set_responsive(node_, is_responsive(now));
  } else if (!state_.incarnation) {
    update_confirmation();
    if (now >= state_.next_fence_time || has_just_won()) send_fence();
  } else if (has_just_won()) {
    send_segments(true);
  }
}

std::optional<Time> NodeSession::find_next_timeout(Time now) const {
  if (!state_.connected || state_.burst != Burst::none ||
      planner_.get_node(node_).status != scheduler::NodeStatus::responsive)
    return std::nullopt;
  const auto& passes = state_.pending_passes;
  return (passes.empty() ? now : passes.front().sent) + unresponsive_timeout;
}

bool NodeSession::has_just_won() const {
  return state_.provisional && environment_.replica.is_leader();
}

void NodeSession::send_fence() {
  wire::Message message;
  wire::Fence& fence = *message.mutable_fence();
  fence.set_region(to_index(environment_.region));
  fence.set_term(environment_.replica.get_term());
  fence.set_session(state_.number);
  fence.set_confirmed_incarnation(confirmed_incarnation_);
  state_.provisional = !environment_.replica.is_leader();
  fence.set_provisional(state_.provisional);
  fence.set_accepts_standby_lists(true);
  send_on_two_paths(message);
  const int factor = ++state_.fence_count < prompt_fence_count
                         ? 1
                         : get_backoff_factor(environment_.network, environment_.get_limits());
  state_.next_fence_time =
      environment_.get_time() + factor * max_round_trip + get_timeout_extension();
}

/// A plan per urgent pass would keep a late node late, so it gets all changes once per epoch.
bool NodeSession::holds_changes() const {
  return state_.pending_passes.size() >= environment_.get_limits().max_pending_pass_count;
}

void NodeSession::enqueue_changes(scheduler::PassNumber pass, Epoch plan_epoch) {
  if (!planner_.get_node(node_).get_changes().empty() && !holds_changes())
    enqueue_plans({}, pass, plan_epoch);
}

void NodeSession::duplicate_next_plan() {
  state_.duplicates_next_segment = !planner_.get_node(node_).get_changes().empty();
}

void NodeSession::send_plans(scheduler::PassNumber pass, Epoch plan_epoch, bool periodic) {
  scheduler::NodeLoad& load = planner_.get_node(node_);
  const bool has_changes = !load.get_changes().empty();
  if (!state_.incarnation || (!periodic && (!has_changes || holds_changes()))) return;
  if (state_.connected) {
    const std::vector<BeamLevel> levels = load.take_level_changes();
    if (has_changes || !levels.empty() || environment_.get_time() >= state_.next_renewal_time) {
      enqueue_plans(levels, pass, plan_epoch);
    }
  }
  // A leader that is still loading shows the access node that it is there.
  send_segments(state_.stream.owes_acknowledgement() || !state_.connected);
}

void NodeSession::enqueue_plans(std::span<const BeamLevel> levels, scheduler::PassNumber pass,
                                Epoch plan_epoch) {
  scheduler::NodeLoad& load = planner_.get_node(node_);
  PendingPass pending{.pass = pass, .sent = environment_.get_time()};
  wire::Plan plan;
  boost::unordered_flat_set<UserId> users;
  std::size_t byte_count = 0;
  const auto close_plan = [&] {
    plan.set_epoch(plan_epoch);
    plan.set_digest(state_.digest);
    std::string payload = plan.SerializeAsString();
    environment_.counters.plan_bytes += payload.size();
    state_.enqueued_sequence = state_.stream.enqueue_payload(std::move(payload));
    plan.Clear();
    users.clear();
    byte_count = 0;
  };

  for (const BeamLevel& level : levels) byte_count += append_row(*plan.mutable_levels(), level);
  for (const scheduler::LeaseChange& change : load.get_changes()) {
    // Several passes and adoptions can name a user twice, which one plan must not.
    if (byte_count >= row_budget_bytes || users.contains(change.user)) close_plan();
    users.insert(change.user);
    if (change.before) state_.digest -= hash_lease({change.user, *change.before});
    if (change.after) {
      const UserLease lease{change.user, *change.after};
      state_.digest += hash_lease(lease);
      byte_count += append_row(*plan.mutable_leases(), lease);
      if (lease.lease.tentative) pending.last_tentative_sequence = state_.enqueued_sequence + 1;
    } else {
      byte_count += append_row(*plan.mutable_removed_users(), change.user);
    }
  }
  close_plan();

  environment_.counters.lease_changes += load.get_changes().size();
  load.clear_changes();
  pending.last_sequence = state_.enqueued_sequence;
  state_.pending_passes.push_back(pending);
  state_.next_renewal_time =
      pending.sent +
      (load.get_lease_count() > 0
           ? renewal_interval
           : min_idle_renewal_interval *
                 get_backoff_factor(environment_.network, environment_.get_limits()));
}

void NodeSession::send_segments(bool acknowledge) {
  // A segment makes the access node accept the term.
  if (!environment_.replica.is_leader()) return;
  state_.provisional = false;
  std::optional<wire::StreamSegment> next = state_.stream.poll_segment(environment_.get_time());
  if (!next && acknowledge) next = state_.stream.make_acknowledgement();
  if (!next) return;
  wire::Message message;
  wire::SessionSegment& segment = *message.mutable_session_segment();
  segment.set_region(to_index(environment_.region));
  segment.set_term(environment_.replica.get_term());
  segment.set_session(state_.number);
  segment.set_incarnation(*state_.incarnation);
  segment.set_timeout_extension_ms(
      environment_.overload.get_own_extension(environment_.get_time()) / 1ms);
  // A late acknowledgement shows that the path works, and duplicates would delay the node further.
  const Time input_time = environment_.get_input_time();
  const bool path_in_doubt = state_.connected && !is_responsive(input_time) &&
                             late_reply_time_ < input_time - unresponsive_timeout;
  segment.set_reply_overdue(path_in_doubt);
  bool uses_two_paths = std::exchange(state_.duplicates_next_segment, false) || path_in_doubt;
  for (; next; next = state_.stream.poll_segment(environment_.get_time())) {
    if (state_.burst != Burst::none) next->clear_received_bitmap();
    *segment.mutable_segment() = std::move(*next);
    if (uses_two_paths) {
      send_on_two_paths(message);
      uses_two_paths = get_backoff_factor(environment_.network, environment_.get_limits()) == 1;
    } else {
      send_message(message, can_defer_segment());
    }
  }
}

// The node answers a tentative lease at once, as it does the removal of its last one.
bool NodeSession::can_defer_segment() const {
  return state_.connected && state_.stream.get_backlog() <= max_deferrable_backlog &&
         planner_.get_node(node_).get_lease_count() > 0 &&
         std::ranges::all_of(state_.pending_passes, [&](const PendingPass& pass) {
           return pass.last_tentative_sequence <= state_.applied_sequence;
         });
}

void NodeSession::send_message(const wire::Message& message, bool is_deferrable) const {
  environment_.send_to_node(node_, gateway_, message, is_deferrable);
}

void NodeSession::send_on_two_paths(const wire::Message& message) {
  send_message(message);
  if (ranked_gateways_.size() < 2) return;
  GatewayId alternative = gateway_;
  while (alternative == gateway_) {
    if (alternative_gateway_index_ == ranked_gateways_.size()) {
      ranked_gateways_ = rank_gateways(environment_.network, node_, ranking_time_,
                                       ranking_growth_factor * ranked_gateways_.size());
    }
    alternative = ranked_gateways_[alternative_gateway_index_++ % ranked_gateways_.size()];
  }
  environment_.send_to_node(node_, alternative, message);
}

}  // namespace skylease::controller

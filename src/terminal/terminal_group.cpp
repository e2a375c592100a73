#include "terminal/terminal_group.hpp"

#include <algorithm>
#include <utility>

#include "core/errors.hpp"
#include "terminal/admission.hpp"
#include "terminal/assessment.hpp"
#include "terminal/link_feedback.hpp"
#include "terminal/links.hpp"
#include "terminal/persistence.hpp"
#include "terminal/prefetch.hpp"
#include "terminal/reports.hpp"

namespace skylease::terminal {
namespace {

constexpr int reviews_per_slice = 1024;
constexpr int reviews_per_prefetch = 16;
/// After a new term, the reviews of idle terminals are this far apart.
constexpr Duration idle_review_interval = 10us;
/// The runtime delivers the datagrams that have arrived during this pause.
constexpr Duration slice_pause = 250us;
/// A host whose timer is later than this is stalled: messages that seem missing can be queued.
constexpr Duration stall_threshold = 3ms;
/// The cause of a long stall has probably delayed the access nodes too.
constexpr Duration max_stall_recovery = 150ms;

GroupState make_state(const Network& network, Radio& radio, const NodeOptions& options,
                      NodeContext& context) {
  const UserRange users = get_host_users(network, options.address.index);
  const Time now = context.get_time();
  return {.network = network,
          .radio = radio,
          .context = context,
          .address = options.address,
          .tunables = options.tunables,
          .first_user = users.first_user,
          .now = now,
          .terminals = std::vector<Terminal>(users.user_count),
          .nodes = std::vector<std::unique_ptr<NodeState>>(network.get_access_node_count()),
          .review_timers = TimerWheel(users.user_count, now)};
}

ServiceReview make_service_review(Radio& radio, const Terminal& terminal,
                                  const Assessment& assessment) {
  const std::uint32_t min_rate_bps = terminal.admission.terms.min_rate_bps;
  const bool is_active = terminal.is_admitted() && (min_rate_bps > 0 || terminal.demand_bps > 0);
  // No promise applies to a terminal that hears no access node, as in a tunnel.
  return {.needs_service = is_active && (assessment.has_link ||
                                         !radio.find_candidate_nodes(terminal.user).empty()),
          .has_minimum = min_rate_bps > 0,
          .is_served = assessment.renewed_rate_bps >= std::max(min_rate_bps, 1U),
          .has_link_failure = assessment.has_failing_planned_units || terminal.recovery_epoch,
          .has_failed_grant = assessment.has_failed_grant || terminal.recovery_epoch};
}

wire::Message make_time_response(const wire::TimeRequest& request, Time now) {
  wire::Message message;
  message.mutable_time_response()->set_nonce(request.nonce());
  message.mutable_time_response()->set_time_us(now.count());
  return message;
}

}  // namespace

UserRange get_host_users(const Network& network, std::uint32_t host_index) {
  SKYLEASE_ASSERT(host_index < network.get_terminal_host_count());
  const std::uint32_t first_user = host_index * network.users_per_host;
  return {first_user, std::min(network.users_per_host, network.user_count - first_user)};
}

TerminalGroup::TerminalGroup(const Network& network, Radio& radio, const NodeOptions& options,
                             NodeContext& context)
    : state_(make_state(network, radio, options, context)),
      maps_(state_, [this](RegionId region, Term term) { observe_term(region, term); }),
      uplink_(state_),
      restores_(state_),
      terms_(network.regions.size()),
      next_review_slice_(state_.now),
      next_tick_(state_.review_timers.get_next_tick()) {
  std::uint32_t user = state_.first_user;
  for (Terminal& terminal : state_.terminals) terminal.user = to_id<UserId>(user++);
}

void TerminalGroup::read_clock() {
  const Time previous_time = std::exchange(state_.now, state_.context.get_time());
  state_.input_delay = state_.context.get_input_delay();
  const Duration lateness =
      std::max(state_.now - next_tick_, state_.input_delay - max_normal_input_delay);
  if (lateness > stall_threshold) {
    state_.stall_duration += std::min(lateness - stall_threshold, state_.now - previous_time);
    maps_.postpone_detection(state_.now + std::min(lateness, max_stall_recovery));
    if (lateness > TimerWheel::tick_duration) state_.note_lateness();
    if (lateness > epoch_duration) state_.note_congestion();
  }
  state_.radio.set_epoch(state_.get_current_epoch());
}

Terminal& TerminalGroup::begin_update(UserId user) {
  SKYLEASE_ASSERT(state_.contains_user(user));
  read_clock();
  state_.request_review(user, Priority::urgent);
  return state_.get_terminal(user);
}

void TerminalGroup::request_admission(UserId user, const ServiceTerms& terms) {
  SKYLEASE_ASSERT(terms.max_links >= 1 && terms.max_links <= max_links_per_user);
  Terminal& terminal = begin_update(user);
  if (terminal.is_active()) return;
  terminal.admission.terms = terms;
  start_request(state_, terminal);
}

void TerminalGroup::repeat_request(UserId user) {
  Terminal& terminal = begin_update(user);
  if (terminal.is_active()) start_request(state_, terminal);
}

void TerminalGroup::release_admission(UserId user) {
  Terminal& terminal = begin_update(user);
  if (terminal.is_active()) start_release(state_, terminal);
}

void TerminalGroup::set_demand(UserId user, std::uint32_t demand_bps) {
  Terminal& terminal = begin_update(user);
  if (std::exchange(terminal.demand_bps, demand_bps) == demand_bps) return;
  state_.context.get_history().add_record(DemandRecord{state_.now, user, demand_bps});
  terminal.demand_change_time = state_.now;
  terminal.report.underserved_count = 0;
  terminal.mark_changed(Priority::routine);
}

std::vector<HeldLink> TerminalGroup::get_links(UserId user) const {
  std::vector<HeldLink> links;
  for (const Link& link : state_.terminals.at(state_.get_index(user)).links) {
    if (link.held) links.push_back({link.node, link.grant});
  }
  return links;
}

void TerminalGroup::handle_message(const Envelope& envelope, std::string_view payload) {
  read_clock();
  if (!dispatch_message(envelope, payload)) ++state_.counters.rejected_message_count;
}

bool TerminalGroup::dispatch_message(const Envelope& envelope, std::string_view payload) {
  wire::Message message;
  if (envelope.source.role != Role::access_node || envelope.source.index >= state_.nodes.size() ||
      !message.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return false;
  }
  const auto node = to_id<AccessNodeId>(envelope.source.index);
  beacons_.note_message(node);
  if (message.has_beacon()) {
    beacons_.handle_beacon(node, message.beacon());
    return true;
  }
  if (message.has_map_segment()) return maps_.handle_segment(node, message.map_segment());
  if (message.has_time_request()) {
    state_.send_message(node, make_time_response(message.time_request(), state_.now));
    return true;
  }
  return message.has_downlink() && handle_downlink(node, message.downlink());
}

bool TerminalGroup::handle_downlink(AccessNodeId node, const wire::Downlink& downlink) {
  const auto answers = decode_rows<Answer>(downlink.answers());
  const auto is_valid = [&](const Answer& answer) {
    return state_.contains_user(answer.user) && to_index(answer.region) < terms_.size();
  };
  if (downlink.region() >= terms_.size() || downlink.terminal_host() != state_.address.index ||
      !answers || !std::ranges::all_of(*answers, is_valid)) {
    return false;
  }
  const auto region = to_id<RegionId>(downlink.region());
  observe_term(region, downlink.term());
  // A receipt from a deposed leader does not show that the current one has the batch.
  if (downlink.term() == terms_[downlink.region()]) {
    state_.leader_backlogs[downlink.region()] =
        std::min<Duration>(downlink.backlog_ms() * 1ms, max_leader_backlog);
    for (const std::uint64_t batch_id : downlink.received_batch_ids()) {
      uplink_.handle_receipt(node, batch_id);
    }
  }
  prefetch_terminals(state_, *answers, &Answer::user);
  for (const Answer& answer : *answers) {
    if (state_.has_signal(answer.user, node)) {
      handle_answer(state_, state_.get_terminal(answer.user), region, answer);
    }
  }
  return true;
}

void TerminalGroup::observe_term(RegionId region, Term term) {
  Term& highest_term = terms_[to_index(region)];
  if (term <= highest_term) return;
  const bool is_first_term = std::exchange(highest_term, term) == 0;
  uplink_.begin_term(region, term);
  for (Terminal& terminal : state_.terminals) {
    if (terminal.admission.phase == Phase::inactive || terminal.admission.region != region)
      continue;
    handle_leader_change(terminal);
    // Before the first term there were no receipts, so only requests need to be repeated.
    if (is_first_term) {
      state_.schedule_review(terminal.user, terminal.admission.next_transmission);
      continue;
    }
    terminal.report.term_changed = true;
    if (terminal.get_required_rate_bps() > 0 || terminal.admission.awaits_answer) {
      state_.request_review(terminal.user, Priority::urgent);
    } else {
      state_.schedule_review(terminal.user,
                             state_.now + state_.get_index(terminal.user) * idle_review_interval);
    }
  }
}

void TerminalGroup::review_terminal(Terminal& terminal) {
  drop_unusable_links(state_, terminal);
  Assessment assessment;
  if (terminal.is_active()) {
    record_lapses(state_, terminal);
    recover_interrupted_links(state_, terminal);
    register_waiting_links(state_, terminal);
    const Observation observation = state_.radio.get_observation(terminal.user);
    assessment = assess_links(state_, terminal);
    update_report(state_, terminal, observation, assessment);
    if (assessment.has_suspected_link || terminal.recovery_epoch)
      uplink_.expedite_request(terminal);
    // The signal is discontinuous at a tile's edge, so no prediction across it is a bound.
    const Epoch next_epoch = state_.get_current_epoch() + 1;
    const Epoch expiry_epoch =
        observation.next_tile
            ? next_epoch
            : std::clamp(observation.expiry_epoch, next_epoch, assessment.expiry_epoch);
    state_.schedule_review(terminal.user, get_epoch_start(expiry_epoch));
  }
  update_unused_links(state_, terminal);
  const std::uint32_t min_rate_bps = terminal.admission.terms.min_rate_bps;
  terminal.minimum_served = assessment.working_rate_bps >= min_rate_bps;
  service_meter_.update_status(terminal.service, state_.get_current_epoch(),
                               make_service_review(state_.radio, terminal, assessment));
  if (state_.tunables.restore_leases) restores_.update_restore(terminal, assessment);
  uplink_.schedule_transmission(terminal);
}

void TerminalGroup::review_terminals() {
  const Time slice_end = state_.context.get_time() + max_slice_duration;
  for (int review_count = 0; review_count < reviews_per_slice;
       review_count += reviews_per_prefetch) {
    boost::container::static_vector<UserId, reviews_per_prefetch> users;
    while (users.size() < users.capacity()) {
      const std::optional<std::uint32_t> index = state_.review_timers.pop_expired(state_.now);
      if (!index) break;
      users.push_back(to_id<UserId>(state_.first_user + *index));
    }
    if (users.empty()) break;
    prefetch_terminals(state_, users);
    for (const UserId user : users) review_terminal(state_.get_terminal(user));
    state_.counters.review_count += users.size();
    if (state_.context.get_time() >= slice_end) break;
  }
  restores_.flush_requests();
  if (state_.review_timers.has_backlog()) next_review_slice_ = state_.get_next_slice(slice_pause);
}

void TerminalGroup::handle_timer() {
  read_clock();
  next_tick_ = get_next_multiple(state_.now, TimerWheel::tick_duration);
  maps_.handle_timer();
  if (state_.now >= maps_.get_detection_start()) beacons_.handle_timer();
  if (state_.yields_to_maps()) return;
  if (state_.now >= next_review_slice_) review_terminals();
  uplink_.handle_timer();
}

Time TerminalGroup::get_next_timer() const {
  const TimerWheel& timers = state_.review_timers;
  const Time next_review =
      std::max(next_review_slice_, timers.has_backlog() ? state_.now : timers.get_next_tick());
  const Time beacon_deadline = std::max(beacons_.get_next_timer(), maps_.get_detection_start());
  const Time next_slice =
      state_.yields_to_maps() ? next_tick_ : std::min(next_review, uplink_.get_next_timer());
  return std::min({next_slice, maps_.get_next_timer(), beacon_deadline});
}

void TerminalGroup::handle_stop() {
  if (std::exchange(is_stopped_, true)) return;
  read_clock();
  for (Terminal& terminal : state_.terminals) drop_unusable_links(state_, terminal);
  record_closing_rows();
}

std::string TerminalGroup::encode_admissions(bool is_final) const {
  return terminal::encode_admissions(state_, is_final);
}

void TerminalGroup::restore_admissions(std::string_view bytes) {
  read_clock();
  terminal::restore_admissions(state_, bytes);
  record_opening_rows();
}

void TerminalGroup::record_opening_rows() {
  read_clock();
  for (const Terminal& terminal : state_.terminals) {
    record_admission_state(state_, terminal);
    if (terminal.demand_bps == 0) continue;
    state_.context.get_history().add_record(
        DemandRecord{state_.now, terminal.user, terminal.demand_bps});
  }
}

void TerminalGroup::record_closing_rows() {
  for (Terminal& terminal : state_.terminals) record_open_links(state_, terminal);
}

Metrics TerminalGroup::get_metrics() const {
  std::uint32_t admitted_count = 0;
  std::uint32_t refused_count = 0;
  std::uint32_t min_rate_count = 0;
  std::uint32_t served_count = 0;
  for (const Terminal& terminal : state_.terminals) {
    const bool has_minimum = terminal.is_admitted() && terminal.admission.terms.min_rate_bps > 0;
    admitted_count += terminal.is_admitted();
    refused_count += terminal.is_active() && terminal.admission.last_answer_refused;
    min_rate_count += has_minimum;
    served_count += has_minimum && terminal.minimum_served;
  }
  std::size_t removal_count = 0;
  for (const auto& node : state_.nodes) removal_count += node ? node->removals.size() : 0;
  const Counters& counters = state_.counters;
  return {{"admitted_users", admitted_count},
          {"refused_users", refused_count},
          {"min_rate_users", min_rate_count},
          {"min_rate_users_served", served_count},
          {"recent_removals", removal_count},
          {"reviews_total", counters.review_count},
          {"requests_total", counters.request_count},
          {"reports_total", counters.report_count},
          {"restores_total", counters.restore_count},
          {"uplink_batches_total", counters.batch_count},
          {"receipt_timeouts_total", counters.receipt_timeout_count},
          {"lost_links_total", counters.lost_link_count},
          {"stall_seconds_total", to_seconds(state_.stall_duration)},
          {"late_maps_total", counters.late_map_count},
          {"missed_beacons_total", counters.missed_beacon_count},
          {"rejected_messages_total", counters.rejected_message_count}};
}

}  // namespace skylease::terminal

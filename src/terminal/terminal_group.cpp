#include "terminal/terminal_group.hpp"

#include <algorithm>
#include <utility>

#include "core/errors.hpp"
#include "core/timing.hpp"
#include "core/work.hpp"
#include "protocol/answers.hpp"
#include "terminal/persistence.hpp"

namespace skylease::terminal {
namespace {

/// Reviews are taken from the queue in groups of this size.
constexpr int reviews_per_group = 64;
/// Each stage of the prefetching for a review precedes the next by this many reviews.
constexpr int prefetch_distance = 2;
/// No horizon predicts the uplink rate of fragmented grants, so they are reviewed this often.
constexpr Epoch fragment_review_epochs = 5;
/// Searches wait at most this long for a backlog of the reviews of minimums.
constexpr Duration max_search_delay = 2 * room_query_interval;

ServiceReview make_service_review(Radio& radio, const Terminal& terminal,
                                  const Assessment& assessment, Epoch epoch) {
  const std::uint32_t min_rate_bps = terminal.admission.get_owed_rate_bps(epoch);
  const bool is_active = terminal.is_admitted() && (min_rate_bps > 0 || terminal.demand_bps > 0);
  // No promise applies to a terminal that hears no access node, as in a tunnel.
  return {.needs_service = is_active,
          .is_covered = is_active &&
                        (assessment.has_link || !radio.find_candidate_nodes(terminal.user).empty()),
          .has_minimum = min_rate_bps > 0,
          .is_served = min_rate_bps > 0 ? assessment.renewed_paired_bps >= min_rate_bps
                                        : assessment.renewed_rate_bps > 0,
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
  const std::uint32_t first_user = network.get_first_user(host_index);
  return {first_user, network.get_first_user(host_index + 1) - first_user};
}

UserRange get_initial_users(const Network& network, std::uint32_t host_index) {
  UserRange users = get_host_users(network, host_index);
  if (host_index >= network.get_first_customer_host()) users.user_count = 0;
  return users;
}

TerminalGroup::TerminalGroup(const Network& network, Radio& radio, const NodeOptions& options,
                             NodeContext& context)
    : network_(network),
      radio_(radio),
      context_(context),
      clock_(context),
      sender_(context, options.address),
      congestion_(clock_, options.tunables.load_limits),
      reviews_(get_initial_users(network, sender_.get_host_index()), clock_.get_time()),
      terminals_(get_initial_users(network, sender_.get_host_index()),
                 get_host_users(network, sender_.get_host_index()).user_count, radio, reviews_),
      nodes_(network),
      assessor_(clock_, radio, floor_radio_, nodes_),
      recorder_(context, nodes_),
      rooms_(clock_),
      claims_(clock_, terminals_, nodes_, reviews_, congestion_, sender_, rooms_),
      groups_(clock_, radio, terminals_, nodes_, sender_, claims_, context),
      recoveries_(clock_, radio, terminals_, nodes_, reviews_, congestion_, groups_),
      links_(clock_, floor_radio_, terminals_, nodes_, reviews_, congestion_, recorder_,
             recoveries_),
      admissions_(network, radio, context, clock_, reviews_, changes_),
      reporter_(clock_, radio, nodes_, reviews_, admissions_),
      maps_(network, clock_, terminals_, nodes_, reviews_, congestion_, links_, recorder_,
            recoveries_, sender_,
            [this](RegionId region, Term term) { observe_term(region, term); }),
      beacons_(clock_, nodes_, congestion_, links_),
      uplink_(network, clock_, radio, terminals_, reviews_, congestion_, admissions_,
              managed_admissions_, reporter_, sender_,
              UplinkRouter(network, clock_, radio, nodes_, context.draw_random(),
                           options.tunables.load_limits.uplink_probes)),
      floor_survey_(network, clock_, floor_radio_, nodes_, rooms_),
      share_survey_(network, clock_, radio, nodes_, rooms_, sender_.get_host_index()),
      floor_claimer_(clock_, floor_radio_, nodes_, admissions_, claims_),
      floor_searcher_(clock_, floor_radio_, terminals_, rooms_, floor_survey_, claims_,
                      floor_claimer_),
      floors_(clock_, floor_radio_, nodes_, reviews_, claims_, floor_claimer_, floor_searcher_),
      shares_(clock_, nodes_, reviews_, congestion_, assessor_, share_survey_, claims_),
      terms_(network.regions.size()),
      next_review_slice_(clock_.get_time()),
      next_tick_(reviews_.get_next_tick()) {}

void TerminalGroup::extend_users(UserId last_user) {
  if (terminals_.contains_user(last_user)) return;
  const std::uint32_t user_count = terminals_.get_index(last_user) + 1;
  terminals_.extend_users(user_count);
  reviews_.extend_users(user_count);
  changes_.extend_users(user_count);
  recoveries_.extend_users(user_count);
}

bool TerminalGroup::is_quiescent(UserId user) {
  const Terminal& terminal = terminals_.get_terminal(user);
  const AdmissionState& admission = terminal.admission;
  return !terminal.is_active() && !admission.is_bound && !admission.has_queued_request &&
         terminal.links.empty() && terminal.report.queue_mask == 0 &&
         terminal.service.phase == ServiceStatus::Phase::idle &&
         clock_.get_time() >=
             admission.last_transmission + request_repeat_interval + epoch_duration &&
         claims_.update_state(terminal).claims.empty();
}

void TerminalGroup::read_clock() {
  const Duration lateness = clock_.update_time(next_tick_);
  if (lateness > Duration::zero()) {
    maps_.postpone_detection(clock_.get_time() + std::min(lateness, max_stall_recovery));
    if (lateness > TimerWheel::tick_duration) congestion_.note_lateness();
    if (lateness > epoch_duration) congestion_.note_congestion();
  }
  radio_.set_epoch(clock_.get_current_epoch());
}

Terminal& TerminalGroup::begin_update(UserId user, ReviewClass review_class) {
  SKYLEASE_ASSERT(terminals_.contains_user(user));
  read_clock();
  reviews_.start_review(user, review_class);
  return terminals_.get_terminal(user);
}

void TerminalGroup::request_admission(UserId user, const ServiceTerms& terms) {
  SKYLEASE_ASSERT(terms.max_links >= 1 && terms.max_links <= max_links_per_user);
  const bool is_active = get_terminal(user).is_active();
  Terminal& terminal = begin_update(user, is_active ? ReviewClass::deadline : ReviewClass::routine);
  if (is_active) return admissions_.change_terms(terminal, terms);
  terminal.admission.terms = terms;
  admissions_.start_request(terminal);
  if (terminal.is_newcomer()) uplink_.schedule_transmission(terminal);
}

void TerminalGroup::assign_request(UserId user, std::uint32_t sequence, RegionId region,
                                   const ServiceTerms& terms, Epoch first_epoch) {
  if (managed_admissions_.assign_request(begin_update(user), sequence, region, terms))
    delay_requests(user, first_epoch);
}

void TerminalGroup::repeat_request(UserId user) {
  Terminal& terminal = begin_update(user, ReviewClass::routine);
  // A request that awaits its answer is repeated anyway, and without a review.
  if (terminal.is_active() && !terminal.admission.awaits_answer)
    admissions_.start_request(terminal);
}

void TerminalGroup::release_admission(UserId user) {
  Terminal& terminal = begin_update(user);
  if (std::exchange(terminal.admission.has_queued_request, false)) changes_.mark_changed(user);
  if (terminal.is_active()) admissions_.start_release(terminal);
}

void TerminalGroup::set_demand(UserId user, std::uint32_t demand_bps,
                               std::uint32_t uplink_demand_bps) {
  if (Terminal& terminal = terminals_.get_terminal(user); terminal.is_held_back()) {
    read_clock();
    return demands_.set_offered_rate(terminal, {demand_bps, uplink_demand_bps});
  }
  demands_.set_offered_rate(begin_update(user, ReviewClass::routine),
                            {demand_bps, uplink_demand_bps});
}

std::uint64_t TerminalGroup::compute_uplink_rate_bps(UserId user, Epoch epoch) const {
  return assessor_.compute_uplink_rate_bps(network_, get_terminal(user), epoch, epoch + 1);
}

std::vector<HeldLink> TerminalGroup::get_links(UserId user) const {
  std::vector<HeldLink> links;
  for (const Link& link : get_terminal(user).links) {
    if (link.held)
      links.push_back({link.node, groups_.find_turn(user, link.node).value_or(link.grant)});
  }
  return links;
}

void TerminalGroup::handle_message(const Envelope& envelope, std::string_view payload) {
  read_clock();
  if (!dispatch_message(envelope, payload)) ++rejected_message_count_;
}

bool TerminalGroup::dispatch_message(const Envelope& envelope, std::string_view payload) {
  wire::Message message;
  if (envelope.source.role != Role::access_node ||
      envelope.source.index >= nodes_.get_node_count() ||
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
  if (message.has_claim_reply()) return claims_.handle_reply(node, message.claim_reply());
  if (message.has_time_request()) {
    sender_.send_message(node, make_time_response(message.time_request(), clock_.get_time()),
                         /*is_deferrable=*/true);
    return true;
  }
  return message.has_downlink() && handle_downlink(node, message.downlink());
}

bool TerminalGroup::handle_downlink(AccessNodeId node, const wire::Downlink& downlink) {
  const auto answers = decode_answers(downlink);
  const auto is_valid = [&](const Answer& answer) {
    return terminals_.contains_user(answer.user) && to_index(answer.region) < terms_.size();
  };
  if (downlink.region() >= terms_.size() || downlink.terminal_host() != sender_.get_host_index() ||
      !answers || !std::ranges::all_of(*answers, is_valid)) {
    return false;
  }
  const auto region = to_id<RegionId>(downlink.region());
  observe_term(region, downlink.term());
  // A receipt from a deposed leader does not show that the current one has the batch.
  if (downlink.term() == terms_[downlink.region()]) {
    admissions_.set_leader_backlog(region, downlink.backlog_ms() * 1ms);
    uplink_.set_leader_stall(region, downlink.stall_percent());
    for (const std::uint64_t batch_id : downlink.received_batch_ids()) {
      uplink_.handle_receipt(node, batch_id, downlink.request_backlog_ms() * 1ms);
    }
  }
  terminals_.prefetch_terminals(*answers, &Answer::user);
  for (const Answer& answer : *answers)
    radio_.prefetch_link(answer.user, node, /*needs_cqi=*/false);
  for (const Answer& answer : *answers) {
    if (radio_.has_signal(answer.user, node, clock_.get_current_epoch()))
      handle_answer(terminals_.get_terminal(answer.user), region, answer);
  }
  return true;
}

void TerminalGroup::handle_answer(Terminal& terminal, RegionId region, const Answer& answer) {
  const Time previous_time = terminal.admission.next_transmission;
  if (terminal.admission.is_managed) {
    managed_admissions_.handle_radio_answer(terminal, region, answer);
  } else {
    admissions_.handle_answer(terminal, region, answer);
  }
  if (terminal.is_active()) demands_.update_demand(terminal);
  // The steps that the answer starts must not depend on the routine review that follows it.
  const Time time = terminal.admission.next_transmission;
  if (time != previous_time && time != infinite_time) uplink_.schedule_repeat(terminal, time);
  reviews_.update_class(terminal);
  reviews_.schedule_link_check(terminal, clock_.get_time());
}

void TerminalGroup::observe_term(RegionId region, Term term) {
  Term& highest_term = terms_[to_index(region)];
  if (term <= highest_term) return;
  const bool is_first_term = std::exchange(highest_term, term) == 0;
  uplink_.begin_term(region);
  if (is_first_term) return;
  for (Terminal& terminal : terminals_.get_terminals()) {
    if (terminal.admission.phase == Phase::inactive || terminal.admission.region != region)
      continue;
    terminal.report.term_changed = true;
    if (terminal.get_required_rate_bps() > 0) {
      reviews_.start_review(terminal.user, ReviewClass::routine);
    } else {
      reviews_.schedule_routine_review(
          terminal.user,
          clock_.get_time() + terminals_.get_index(terminal.user) * idle_review_interval);
    }
  }
}

Assessment TerminalGroup::assess_links(const Terminal& terminal) {
  const ServiceTerms& terms = terminal.admission.terms;
  if (terms.get_min_uplink_bps() == 0) return assessor_.assess_links(terminal);
  floor_radio_.accept_grants(terminal.user);
  Assessment assessment = assessor_.assess_links(terminal);
  std::size_t range_count = 0;
  for (const Link& link : terminal.links) range_count += link.grant.ranges.size();
  if (range_count <= max_sized_range_count || assessment.working_paired_bps < terms.min_rate_bps)
    return assessment;
  const Epoch epoch = clock_.get_current_epoch();
  if (assessor_.compute_uplink_rate_bps(network_, terminal, epoch + 1, initial_epoch) <
      terms.get_min_uplink_bps()) {
    floor_radio_.reject_grants(terminal);
    return assessor_.assess_links(terminal);
  }
  assessment.expiry_epoch = std::min(assessment.expiry_epoch, epoch + fragment_review_epochs);
  return assessment;
}

void TerminalGroup::review_terminal(Terminal& terminal) {
  if (terminal.is_held_back()) return uplink_.schedule_transmission(terminal);
  charge_work(Work::terminal_review);
  links_.drop_unusable_links(terminal);
  Assessment assessment;
  if (terminal.is_active()) {
    links_.drop_excess_links(terminal);
    recorder_.record_lapses(terminal);
    recoveries_.recover_interrupted_links(terminal);
    links_.register_waiting_links(terminal);
    const Observation observation = radio_.get_observation(terminal.user);
    assessment = assess_links(terminal);
    if (assessment.working_rate_bps == 0 && terminal.get_required_rate_bps() > 0) {
      recoveries_.recover_overdue_links(terminal);
    }
    admissions_.update_entry_epoch(terminal, observation);
    reporter_.update_report(terminal, observation, assessment);
    admissions_.schedule_token_renewal(terminal);
    if (const Epoch end_epoch = terminal.admission.change_end_epoch;
        end_epoch > std::max<Epoch>(clock_.get_current_epoch(), 0))
      reviews_.schedule_review(terminal.user, get_epoch_start(clock_.get_current_epoch() + 1));
    // The signal is discontinuous at a tile's edge, so no prediction across it is a bound.
    const Epoch next_epoch = clock_.get_current_epoch() + 1;
    const Epoch expiry_epoch =
        observation.next_tile
            ? next_epoch
            : std::clamp(observation.expiry_epoch, next_epoch, assessment.expiry_epoch);
    reviews_.schedule_review(terminal.user, get_epoch_start(expiry_epoch));
    reviews_.schedule_periodic_review(terminal.user, clock_.get_current_epoch());
  }
  const std::uint32_t min_rate_bps = terminal.admission.terms.min_rate_bps;
  terminal.minimum_served = assessment.working_paired_bps >= min_rate_bps;
  service_meter_.update_status(
      terminal.service, clock_.get_current_epoch(),
      make_service_review(radio_, terminal, assessment, clock_.get_current_epoch()));
  floors_.review_floors(terminal);
  shares_.review_shares(terminal, assessment);
  // A second first unit for the same failure would preempt minimums again.
  if (terminal.recovery_epoch && claims_.update_state(terminal).has_first_unit_claim())
    links_.drop_silent_links(terminal);
  uplink_.schedule_transmission(terminal);
  reviews_.update_class(terminal);
  if (review_observer_) review_observer_(terminal);
}

void TerminalGroup::prefetch_links(const Terminal& terminal) const {
  for (const Link& link : terminal.links) {
    radio_.prefetch_link(terminal.user, link.node, /*needs_cqi=*/link.grant.cqi > 0);
    // A review reads only the first members of the node.
    const NodeState& node = nodes_.get_node(link.node);
    prefetch_object(node.renewed_epoch);
    prefetch_object(node.interruption_time);
  }
}

// A pipeline, so that the three dependent cache misses of a review overlap with earlier reviews.
void TerminalGroup::review_group(std::span<const UserId> users) {
  const auto run_stage = [&](std::ptrdiff_t index, const auto& stage) {
    if (index >= 0 && index < std::ssize(users)) stage(users[index]);
  };
  for (std::ptrdiff_t index = -3 * prefetch_distance; index < std::ssize(users); ++index) {
    run_stage(index + 3 * prefetch_distance, [&](UserId user) { prefetch_user(user); });
    run_stage(index + 2 * prefetch_distance, [&](UserId user) { radio_.prefetch_user(user); });
    run_stage(index + prefetch_distance, [&](UserId user) { prefetch_links(get_terminal(user)); });
    run_stage(index, [&](UserId user) { review_terminal(terminals_.get_terminal(user)); });
  }
}

void TerminalGroup::review_terminals() {
  const Time slice_end = clock_.read_precise_time() + max_slice_duration;
  rooms_.set_review_delay(reviews_.get_delay(clock_.get_time()));
  for (int budget = congestion_.get_limits().reviews_per_slice; budget > 0;
       budget -= reviews_per_group) {
    boost::container::static_vector<UserId, reviews_per_group> users;
    while (std::ssize(users) < std::min(budget, reviews_per_group)) {
      const std::optional<UserId> user = reviews_.pop_due_user(clock_.get_time());
      if (!user) break;
      users.push_back(*user);
    }
    if (users.empty()) break;
    review_group({users.data(), users.size()});
    review_count_ += users.size();
    if (clock_.read_precise_time() >= slice_end) break;
  }
  rooms_.set_review_delay({});
  run_searches();
  if (reviews_.has_backlog()) next_review_slice_ = clock_.get_next_slice(review_slice_pause);
}

void TerminalGroup::suspend_preempted_users() {
  if (is_between_maps(clock_.get_time())) return;
  const Epoch epoch = get_last_mapped_epoch(clock_.get_time());
  terminals_.visit_terminals(reviews_.take_preempted_users(epoch), [&](Terminal& terminal) {
    if (terminal.is_admitted() && !terminal.admission.suspended &&
        assessor_.assess_links(terminal).working_paired_bps <
            terminal.admission.terms.min_rate_bps) {
      floor_claimer_.set_suspended(terminal, true);
      reviews_.request_review(terminal.user, Priority::routine);
    }
  });
}

void TerminalGroup::retain_mapped_units() {
  if (is_between_maps(clock_.get_time())) return;
  const std::vector<UserId> users = reviews_.take_unretained_users();
  terminals_.visit_terminals(users, [&](const Terminal& terminal) {
    if (terminal.is_admitted()) floor_claimer_.update_floors(terminal);
  });
  if (!users.empty()) claims_.flush_requests();
}

void TerminalGroup::run_searches() {
  // A review confirms an offered floor, which the search of a lower rank could otherwise preempt.
  if (!reviews_.has_due_minimums()) search_deadline_ = clock_.get_time() + max_search_delay;
  if (!reviews_.has_due_minimums() || clock_.get_time() >= search_deadline_)
    floor_searcher_.run_searches();
  claims_.flush_requests();
  for (const UserId user : floor_claimer_.take_suspended_users()) {
    if (review_observer_) review_observer_(terminals_.get_terminal(user));
  }
  if (!has_backlog()) last_idle_time_ = clock_.get_time();
}

void TerminalGroup::handle_timer() {
  read_clock();
  next_tick_ = get_next_multiple(clock_.get_time(), TimerWheel::tick_duration);
  maps_.handle_timer();
  if (clock_.get_time() >= maps_.get_detection_start()) beacons_.handle_timer();
  suspend_preempted_users();
  retain_mapped_units();
  if (congestion_.has_waiting_maps()) return;
  uplink_.update_newcomers();
  if (floor_searcher_.is_searching()) return review_terminals();
  if (congestion_.yields_to_maps()) return;
  if (clock_.get_time() >= next_review_slice_) review_terminals();
  uplink_.handle_timer();
}

Time TerminalGroup::get_next_timer() const {
  if (congestion_.has_waiting_maps())
    return std::min(next_tick_, clock_.get_time() + CongestionMonitor::max_map_wait);
  if (floor_searcher_.is_searching()) return clock_.get_time();
  const Time next_work = std::min(reviews_.get_next_tick(), floor_searcher_.get_next_search_time());
  const Time next_review = std::max({next_review_slice_, clock_.get_time(),
                                     reviews_.has_backlog() ? clock_.get_time() : next_work});
  const Time beacon_deadline = std::max(beacons_.get_next_timer(), maps_.get_detection_start());
  const Time next_slice =
      congestion_.yields_to_maps() ? next_tick_ : std::min(next_review, uplink_.get_next_timer());
  return std::min({next_slice, maps_.get_next_timer(), beacon_deadline});
}

void TerminalGroup::handle_stop() {
  if (std::exchange(is_stopped_, true)) return;
  read_clock();
  for (Terminal& terminal : terminals_.get_terminals()) links_.drop_unusable_links(terminal);
  record_closing_rows();
}

void TerminalGroup::record_takeover() {
  read_clock();
  for (Terminal& terminal : terminals_.get_terminals()) {
    links_.drop_unusable_links(terminal);
    recorder_.record_open_links(terminal, /*is_taken_over=*/true);
  }
}

void TerminalGroup::restore_admission(const wire::StoredAdmission& row) {
  const AdmissionState admission = decode_admission(row, network_, terminals_.get_users());
  terminals_.get_terminal(to_id<UserId>(row.user())).admission = admission;
}

void TerminalGroup::assume_request(UserId user, const ServiceTerms& terms, TileId tile,
                                   bool has_changed) {
  AdmissionState& admission = terminals_.get_terminal(user).admission;
  if (admission.phase == Phase::inactive) request_admission(user, terms);
  if (has_changed) {
    admission.is_changing = admission.phase == Phase::admitted;
    (admission.is_changing ? admission.requested_terms : admission.terms) = terms;
  }
  if (admission.phase == Phase::requesting && !admission.is_bound)
    admission.region = network_.get_tile_region(tile, clock_.get_current_epoch());
  admission.is_bound |= admission.phase != Phase::released;
}

void TerminalGroup::complete_restart(std::optional<Time> process_start) {
  read_clock();
  maps_.note_restart(get_epoch(process_start.value_or(clock_.get_time())));
  for (BeamSurvey* const survey : {&floor_survey_, &share_survey_})
    survey->suspend_until(maps_.get_resynchronization_time());
  for (Terminal& terminal : terminals_.get_terminals()) {
    admissions_.resume_terminal(terminal);
    reviews_.update_class(terminal);
    reviews_.schedule_link_check(terminal, clock_.get_time());
    terminal.claimed_demand_bps.reset();
  }
  record_opening_rows();
}

void TerminalGroup::record_opening_rows() {
  read_clock();
  for (const Terminal& terminal : terminals_.get_terminals()) {
    admissions_.record_admission_state(terminal);
    if (terminal.demand_bps > 0) demands_.record_demand(terminal);
  }
}

void TerminalGroup::record_closing_rows() {
  for (Terminal& terminal : terminals_.get_terminals()) recorder_.record_open_links(terminal);
}

Metrics TerminalGroup::get_metrics() const {
  std::uint32_t admitted_count = 0;
  std::uint32_t refused_count = 0;
  std::uint32_t min_rate_count = 0;
  std::uint32_t served_count = 0;
  for (const Terminal& terminal : terminals_.get_terminals()) {
    const bool has_minimum = terminal.is_admitted() && terminal.admission.terms.min_rate_bps > 0;
    admitted_count += terminal.is_admitted();
    refused_count += terminal.is_active() && terminal.admission.last_answer_refused;
    min_rate_count += has_minimum;
    served_count += has_minimum && terminal.minimum_served;
  }
  Metrics metrics = {{"admitted_users", admitted_count},
                     {"refused_users", refused_count},
                     {"min_rate_users", min_rate_count},
                     {"min_rate_users_served", served_count},
                     {"recent_removals", nodes_.count_removals()},
                     {"reviews_total", review_count_},
                     {"searches_total", floor_searcher_.get_search_count()},
                     {"restores_total", claims_.get_claim_count()},
                     {"group_restores_total", groups_.get_request_count()},
                     {"suspensions_total", floor_claimer_.get_suspension_count()},
                     {"lost_links_total", recoveries_.get_lost_link_count()},
                     {"stall_seconds_total", to_seconds(clock_.get_stall_duration())},
                     {"late_maps_total", maps_.get_late_map_count()},
                     {"missed_beacons_total", beacons_.get_missed_beacon_count()},
                     {"rejected_messages_total", rejected_message_count_}};
  metrics.merge(uplink_.get_metrics());
  return metrics;
}

}  // namespace skylease::terminal

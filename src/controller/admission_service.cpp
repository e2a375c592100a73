#include "controller/admission_service.hpp"

#include "controller/answers.hpp"
#include "controller/log_entry.hpp"
#include "controller/overload_timing.hpp"
#include "core/work.hpp"

namespace skylease::controller {
namespace {

using scheduler::UserEvent;
using scheduler::UserPhase;

constexpr std::size_t prefetch_distance = 8;
constexpr int users_per_deadline_check = 1024;
/// Two regions both grant a departing user its rate limit. Such a user therefore keeps its old
/// leases only until the redirect has arrived and the new region's first plan is in force.
constexpr Epoch rate_limited_departure_epochs =
    (max_round_trip + max_plan_latency) / epoch_duration + 1;

}  // namespace

AdmissionService::AdmissionService(Environment& environment, scheduler::Planner& planner,
                                   LoadRegistry& loads, LoadRecovery& recovery,
                                   BorderLockTable& border_locks, ProposalQueue& proposals,
                                   DownlinkQueue& downlinks, TransferService& transfers)
    : environment_(environment),
      planner_(planner),
      loads_(loads),
      recovery_(recovery),
      border_locks_(border_locks),
      proposals_(proposals),
      downlinks_(downlinks),
      transfers_(transfers),
      random_(environment.context.draw_random()) {}

void AdmissionService::load_entry(const LedgerEntry& entry) {
  // A departure starts again only for a user that is planned. Others are redirected when they
  // report.
  const bool departs = entry.state == LedgerState::transferred && planner_.find_user(entry.user);
  const bool needs_service = entry.is_served() || departs;
  // An entry of an earlier term can commit after its user has been planned or has reported.
  const scheduler::UserState* user = planner_.find_user(entry.user);
  const bool keeps_state =
      user && needs_service && (!user->links.empty() || user->report_version > 0);
  if (early_users_.erase(entry.user) > 0 && keeps_state) unregistered_users_.push_back(entry.user);
  if (keeps_state) changes_.apply_terms(entry);
  if (keeps_state && user->report_version == 0) relocate_user(entry);
  if (keeps_state) locations_.handle_change(entry.make_report(), *user);
  if (!keeps_state) stop_serving(entry.user);
  if (needs_service && !keeps_state) start_serving({entry, std::nullopt, entry.make_report()});
  if (entry.is_served()) recovery_.add_inherited_user(entry);
  if (departs) departures_.push_back({epoch_, entry.user, entry.transfer_count});
}

void AdmissionService::handle_blocked_requests() {
  for (const auto& [user, blocked] : std::exchange(blocked_requests_, {})) {
    if (proposals_.contains(user)) {
      blocked_requests_.emplace(user, blocked);
    } else {
      handle_request(blocked.first, blocked.second);
    }
  }
}

void AdmissionService::process_queues(Time deadline) {
  handle_blocked_requests();
  const auto repeat_step = [this](bool (AdmissionService::*step)()) {
    int count = 0;
    while (count < users_per_deadline_check && (this->*step)()) ++count;
    charge_work(Work::admission_step, count);
    return count > 0;
  };
  for (bool has_progress = true; has_progress && environment_.get_time() < deadline;) {
    has_progress = repeat_step(&AdmissionService::try_submit_next_user);
    has_progress |= repeat_step(&AdmissionService::try_refuse_next_newcomer);
    loads_.get_forecast().flush_commands();
    has_progress |= repeat_step(&AdmissionService::try_apply_next_verdict);
  }
}

bool AdmissionService::is_planner_late() const {
  return planner_.get_wait_epochs(scheduler::Priority::first_link) >= max_deadline_wait_epochs ||
         planner_.get_wait_epochs(scheduler::Priority::changed) >= max_routine_wait_epochs;
}

bool AdmissionService::try_refuse_next_newcomer() {
  if (newcomers_.get_wait_epochs(epoch_) * epoch_duration < max_newcomer_wait || !is_planner_late())
    return false;
  ++environment_.counters.overload_refusals;
  decide_admission(proposals_.get_proposal(newcomers_.get_next_user()),
                   {.reason = AdmissionReason::no_capacity});
  newcomers_.pop_user();
  return true;
}

Duration AdmissionService::estimate_backlog() const {
  return time_per_request * proposals_.size() +
         (is_planner_late() ? overdue_request_age : Duration::zero());
}

bool AdmissionService::try_submit_next_user() {
  if (!has_unsubmitted_users() || loads_.get_forecast().is_full()) return false;
  if (!unregistered_users_.empty()) {
    if (unregistered_users_.size() > prefetch_distance) {
      environment_.ledger.prefetch_entry(unregistered_users_[prefetch_distance]);
    }
    register_load(unregistered_users_.front());
    unregistered_users_.pop_front();
  } else if (border_locks_.has_ready_user()) {
    submit_request(proposals_.get_proposal(border_locks_.take_ready_user()));
  } else {
    NewcomerQueue& queue = increases_.is_empty() ? newcomers_ : increases_;
    if (const auto later = queue.find_later_user(2 * prefetch_distance))
      proposals_.prefetch_index(*later);
    if (const auto later = queue.find_later_user(prefetch_distance))
      proposals_.prefetch_proposal(*later);
    const Proposal& proposal = proposals_.get_proposal(queue.get_next_user());
    if (border_locks_.try_acquire_locks(proposal.entry.user, proposal.entry.tile, epoch_))
      submit_request(proposal);
    queue.pop_user();
  }
  return true;
}

void AdmissionService::submit_request(const Proposal& proposal) {
  if (border_locks_.may_be_partitioned(proposal.entry.tile, epoch_))
    return postpone_proposal(proposal);
  loads_.request_admission(proposal.entry, proposal.report.satellite_loss_db);
}

bool AdmissionService::try_apply_next_verdict() {
  const std::optional<ForecastCommand> result = loads_.take_verdict();
  if (!result) return false;
  const ForecastWorker& forecast = loads_.get_forecast();
  if (const auto later = forecast.find_later_user(prefetch_distance))
    proposals_.prefetch_proposal(*later);
  if (const auto later = forecast.find_later_user(2 * prefetch_distance)) {
    proposals_.prefetch_index(*later);
    loads_.prefetch_index(*later);
  }
  decide_admission(proposals_.get_proposal(result->user), result->verdict);
  return true;
}

void AdmissionService::register_load(UserId id) {
  if (!planner_.find_user(id)) return;
  loads_.add_user(*environment_.ledger.find_entry(id));
  update_load(id);
}

void AdmissionService::update_load(UserId id) {
  if (const scheduler::UserState* user = planner_.find_user(id))
    loads_.update_user(make_location_report(*user));
}

void AdmissionService::relocate_user(const LedgerEntry& entry) {
  planner_.relocate_user(entry.make_report());
  update_load(entry.user);
}

void AdmissionService::send_redirect(const LedgerEntry& entry, std::uint32_t sequence,
                                     AccessNodeId node) {
  Answer redirect = make_answer(entry);
  redirect.sequence = sequence;
  downlinks_.add_answer(node, redirect);
  transfers_.queue_redirect_notice(entry);
}

bool AdmissionService::try_repeat_answer(const AdmissionRequest& request,
                                         const RequestOrigin& origin) {
  const UserId user = request.report.user;
  const LedgerEntry* committed = environment_.ledger.find_entry(user);
  if (committed && request.sequence < committed->sequence) return true;
  // A redirect is not final, because the user can return.
  if (!committed || request.sequence > committed->sequence ||
      committed->state == LedgerState::transferred) {
    return false;
  }
  send_committed_answer(*committed, origin.node, request.keeps_terms);
  return true;
}

bool AdmissionService::awaits_first_lease(UserId user) const {
  const LedgerEntry* entry = environment_.ledger.find_entry(user);
  return entry && entry->is_served() && !acknowledgements_.can_acknowledge(user);
}

void AdmissionService::send_committed_answer(const LedgerEntry& entry, AccessNodeId node,
                                             bool is_acknowledged) {
  // A served user that the planner lacks has sent a release.
  if (entry.is_served() && !is_acknowledged && planner_.find_user(entry.user) &&
      !acknowledgements_.can_acknowledge(entry.user)) {
    return acknowledgements_.add_user(entry.user, node);
  }
  downlinks_.add_answer(node, make_answer(entry));
}

void AdmissionService::handle_planned_users(std::span<const UserId> users) {
  for (std::size_t start = 0; start < users.size(); start += 2 * prefetch_distance) {
    const auto group = users.subspan(start, std::min(2 * prefetch_distance, users.size() - start));
    for (const UserId user : group) environment_.ledger.prefetch_entry(user);
    acknowledgements_.handle_planned_users(group);
  }
}

void AdmissionService::handle_request(const AdmissionRequest& request,
                                      const RequestOrigin& origin) {
  const UserId user = request.report.user;
  if (!request.release && planner_.find_user(user))
    apply_report(request.report, origin.version, origin.node);
  if (try_repeat_answer(request, origin)) return;
  const LedgerEntry* committed = transfers_.find_current_entry(user);
  const bool is_transferred = committed && committed->state == LedgerState::transferred;
  // A release follows the transfer to the other region, but this one's leases need not wait.
  if (request.release &&
      (is_transferred || (committed && committed->state == LedgerState::transferring))) {
    planner_.remove_user(user);
  }
  if (is_transferred && request.sequence == committed->sequence) {
    return send_redirect(*committed, request.sequence, origin.node);
  }
  // No decision is possible before the ledger is complete. The terminal repeats the request.
  const bool is_ledger_complete = environment_.replica.has_applied_earlier_terms();
  if (request.release && (!is_ledger_complete || proposals_.contains(user))) {
    anticipate_release(user, request.sequence);
  }
  if (!is_ledger_complete) return;
  if (proposals_.contains(user)) {
    Proposal& pending = proposals_.get_proposal(user);
    if (pending.uplink_node) {
      pending.uplink_node = origin.node;
    } else if (pending.entry.state == LedgerState::admitted) {
      blocked_requests_.insert_or_assign(user, std::pair(request, origin));
    }
    return;
  }
  blocked_requests_.erase(user);

  Proposal proposal{committed ? *committed : LedgerEntry{user}, origin.node, request.report,
                    origin.version};
  if (is_transferred) {
    // The user can have returned under another leader. Committing the same entry rules that out.
    proposal.redirected_sequence = request.sequence;
    return proposals_.submit_proposal(proposal);
  }
  proposal.entry.sequence = request.sequence;
  proposal.entry.change_refusal = AdmissionReason::none;
  const bool is_admitted = committed && committed->is_served();
  proposal.is_change =
      is_admitted && !request.release && !request.keeps_terms && committed->terms != request.terms;
  if (committed && committed->state == LedgerState::transferring) {
    // The destination may already own the user. The terminal's next attempt is redirected.
    if (request.release) stop_serving(user);
  } else if (request.release) {
    proposal.entry.state = LedgerState::released;
    proposal.entry.reason = AdmissionReason::none;
    proposals_.submit_proposal(proposal);
  } else if (is_admitted && !(proposal.is_change && is_increase(committed->terms, request.terms))) {
    if (proposal.is_change) proposal.entry.terms = request.terms;
    if (proposal.entry.terms.min_rate_bps == 0) proposal.entry.reason = AdmissionReason::none;
    proposals_.submit_proposal(proposal);
  } else if (!is_admitted && proposals_.is_full()) {
    ++environment_.counters.timeout_refusals;
    downlinks_.add_answer(origin.node, make_timeout_refusal(user, request.sequence, random_));
  } else {
    start_evaluation(proposal, request.terms);
  }
}

void AdmissionService::start_evaluation(Proposal proposal, const ServiceTerms& terms) {
  const UserId id = proposal.entry.user;
  if (proposal.is_change) {
    // A later report has overtaken the request. The terminal repeats it from its new tile.
    const scheduler::UserState* user = planner_.find_user(id);
    if (user && user->tile != proposal.report.tile) return;
  } else if (loads_.contains(id) || planner_.find_user(id)) {
    // The user has left, released and returned within `departure_epochs`.
    std::erase_if(departures_, [&](const Departure& departure) { return departure.user == id; });
    stop_serving(id);
  }
  // Only the forecast of the tile's owner has the tile's load. An admitted user is transferred with
  // its committed terms, and repeats the request there.
  if (!transfers_.owns_tile(proposal.report.tile)) {
    return proposal.is_change ? transfers_.handle_report(proposal.report)
                              : transfers_.redirect_request(proposal);
  }
  proposal.entry.terms = terms;
  proposal.entry.set_report(proposal.report);
  proposals_.hold_proposal(proposal);
  (proposal.is_change ? increases_ : newcomers_).push_user(id, proposal.report.tile, epoch_);
}

void AdmissionService::anticipate_release(UserId user, std::uint32_t sequence) {
  const auto is_ended = [&](const LedgerEntry& entry) {
    return entry.state == LedgerState::admitted && entry.sequence < sequence;
  };
  if (proposals_.contains(user)) {
    Proposal& pending = proposals_.get_proposal(user);
    if ((!pending.uplink_node && !pending.is_location_update) || pending.entry.sequence > sequence)
      return;
    pending.is_released |= is_ended(pending.entry);
  }
  const LedgerEntry* entry =
      environment_.replica.has_applied_earlier_terms() ? nullptr : find_unapplied_entry(user);
  if (!entry) entry = environment_.ledger.find_entry(user);
  if (entry && is_ended(*entry)) planner_.remove_user(user);
}

void AdmissionService::decide_admission(Proposal& proposal, const AdmissionVerdict& verdict) {
  LedgerEntry& entry = proposal.entry;
  if (verdict.reason == AdmissionReason::commit_timeout) return postpone_proposal(proposal);
  if (proposal.is_change) return changes_.decide_increase(proposal, verdict, epoch_);
  entry.state = verdict.admitted ? LedgerState::admitted : LedgerState::refused;
  entry.reason = verdict.reason;
  entry.set_admission_epoch(epoch_);
  if (!verdict.admitted || entry.terms.min_rate_bps == 0) {
    proposals_.release_proposal(entry.user);
  } else {
    planner_.add_user(proposal.report, proposal.report_version, *proposal.uplink_node, entry.terms,
                      UserPhase::reserving);
  }
}

void AdmissionService::postpone_proposal(const Proposal& proposal) {
  const UserId user = proposal.entry.user;
  if (proposal.is_change) {
    changes_.apply_terms(*environment_.ledger.find_entry(user));
    update_load(user);
  } else {
    stop_serving(user);
  }
  ++environment_.counters.timeout_refusals;
  downlinks_.add_answer(*proposal.uplink_node,
                        make_timeout_refusal(user, proposal.entry.sequence, random_));
  proposals_.take_proposal(user);
}

const LedgerEntry* AdmissionService::find_unapplied_entry(UserId user) {
  if (!unapplied_entries_) {
    unapplied_entries_.emplace();
    for (const std::string_view bytes : environment_.replica.list_unapplied_entries()) {
      for (const LedgerEntry& entry : parse_log_entry(bytes).decode_ledger_entries())
        unapplied_entries_->store_entry(entry);
    }
  }
  return unapplied_entries_->find_entry(user);
}

void AdmissionService::serve_unapplied_admission(UserId user) {
  const LedgerEntry* entry = find_unapplied_entry(user);
  if (!entry || !entry->is_served()) return;
  early_users_.insert(user);
  planner_.add_user(entry->make_report(), 0, AccessNodeId{}, entry->terms, UserPhase::admitted);
}

void AdmissionService::apply_report(const TerminalReport& report, std::uint64_t version,
                                    AccessNodeId node) {
  const scheduler::UserState& user = *planner_.find_user(report.user);
  if (version <= user.report_version) return;
  const TerminalReport previous = make_location_report(user);
  planner_.apply_report(report, version, node);
  if (report.tile == previous.tile && report.satellite_loss_db == previous.satellite_loss_db &&
      !report.moving && !previous.moving && report.lat_deg == previous.lat_deg &&
      report.lon_deg == previous.lon_deg) {
    return;
  }
  loads_.update_user(report);
  locations_.handle_change(previous, user);
}

void AdmissionService::handle_report(const TerminalReport& report, std::uint64_t version,
                                     AccessNodeId node) {
  const scheduler::UserState* user = planner_.find_user(report.user);
  if (!user && !environment_.replica.has_applied_earlier_terms()) {
    serve_unapplied_admission(report.user);
    user = planner_.find_user(report.user);
  }
  if (user) {
    apply_report(report, version, node);
    if (report.needs_token) send_token(user->id);
  }
  if (!user || report.moving || !departures_.empty()) {
    const LedgerEntry* entry = transfers_.find_current_entry(report.user);
    if (entry && entry->state == LedgerState::transferred)
      send_redirect(*entry, entry->sequence, node);
    // Only an admitted terminal reports, so the ledger has lost its entry or the report is old.
    const bool is_unknown =
        !entry || entry->state == LedgerState::refused || entry->state == LedgerState::released;
    if (is_unknown && environment_.replica.is_ready() && !proposals_.contains(report.user))
      downlinks_.add_answer(
          node, {.user = report.user,
                 .sequence = entry && entry->state == LedgerState::released ? entry->sequence : 0,
                 .kind = AnswerKind::unknown});
  }
}

void AdmissionService::send_token(UserId id) {
  const scheduler::UserState* user = planner_.find_user(id);
  const bool is_changing =
      proposals_.contains(id) && !proposals_.get_proposal(id).is_location_update;
  if (!user || user->report_version == 0 || is_changing || acknowledgements_.contains(id) ||
      !environment_.replica.has_applied_earlier_terms()) {
    return;
  }
  const LedgerEntry* entry = environment_.ledger.find_entry(id);
  if (!entry || !entry->is_served()) return;
  downlinks_.add_answer(user->uplink_node, make_answer(*entry));
}

void AdmissionService::push_answer(const scheduler::UserState& user, const LedgerEntry& entry) {
  downlinks_.add_answer(user.uplink_node, make_answer(entry));
  for (const scheduler::PlannedLink& link : user.links) {
    if (link.node != user.uplink_node) downlinks_.add_answer(link.node, make_answer(entry));
  }
}

void AdmissionService::handle_planner_event(const UserEvent& event) {
  Proposal& proposal = proposals_.get_proposal(environment_.network.get_reserving_user(event.user));
  LedgerEntry& entry = proposal.entry;
  if (event.kind == UserEvent::Kind::reservation_expired) return postpone_proposal(proposal);
  const bool is_reserved = event.kind != UserEvent::Kind::reservation_failed;
  if (proposal.is_change && !changes_.try_confirm_reservation(proposal, is_reserved)) return;
  if (!is_reserved) {
    stop_serving(entry.user);
    entry.state = LedgerState::refused;
    entry.reason = AdmissionReason::no_capacity;
  } else if (event.kind == UserEvent::Kind::reserved_unprotected) {
    entry.reason = AdmissionReason::unprotected;
  }
  proposals_.release_proposal(entry.user);
}

void AdmissionService::handle_commit(const LedgerEntry& entry) {
  const Proposal proposal = proposals_.take_proposal(entry.user);
  if (proposal.is_change) {
    changes_.apply_terms(entry);
    // A user has no load that a report could move while the forecast evaluates its increase.
    update_load(entry.user);
  }
  if (proposal.is_location_update) return;
  if (proposal.redirected_sequence > 0)
    return send_redirect(entry, proposal.redirected_sequence, *proposal.uplink_node);
  if (proposal.is_released) {
    planner_.remove_user(entry.user);
    return downlinks_.add_answer(*proposal.uplink_node, make_answer(entry));
  }
  const scheduler::UserState* user = planner_.find_user(entry.user);
  if (entry.state == LedgerState::admitted && user && user->phase == UserPhase::reserved) {
    planner_.admit_user(entry.user);
    return acknowledgements_.add_user(entry.user, *proposal.uplink_node);
  }
  if (entry.state == LedgerState::admitted) {
    // A user that returns within `departure_epochs` can have other terms.
    if (user && user->terms != entry.terms) changes_.apply_terms(entry);
    if (!user) {
      start_serving(proposal);
    } else if (proposal.is_arrival) {
      relocate_user(entry);
    }
  } else if (entry.state == LedgerState::released ||
             (entry.state == LedgerState::transferred && !user)) {
    stop_serving(entry.user);
  } else if (entry.state == LedgerState::transferred) {
    acknowledgements_.remove_user(entry.user);
    push_answer(*user, entry);
    departures_.push_back({epoch_, entry.user, entry.transfer_count});
  }
  if (!proposal.uplink_node) return;
  // A terminal with links needs the token of its changed terms to claim them.
  const bool is_acknowledged =
      user && !user->links.empty() && !acknowledgements_.contains(entry.user);
  send_committed_answer(entry, *proposal.uplink_node, is_acknowledged);
}

void AdmissionService::begin_epoch(Epoch epoch) {
  epoch_ = epoch;
  if (environment_.replica.is_ready()) unapplied_entries_.reset();
  handle_blocked_requests();
  locations_.propose_locations();
  acknowledgements_.begin_epoch(epoch);
  std::erase_if(departures_,
                [&](const Departure& departure) { return try_end_departure(departure); });
}

bool AdmissionService::try_end_departure(const Departure& departure) {
  const LedgerEntry& entry = *environment_.ledger.find_entry(departure.user);
  if (entry.state != LedgerState::transferred || entry.transfer_count != departure.transfer_count) {
    return true;
  }
  const Epoch epoch_count =
      entry.terms.max_rate_bps > 0 ? rate_limited_departure_epochs : departure_epochs;
  if (epoch_ < departure.start_epoch + epoch_count) return false;
  stop_serving(departure.user);
  return true;
}

void AdmissionService::start_serving(const Proposal& proposal) {
  // A departure that a release has overtaken leaves its load until it ends.
  if (proposal.is_arrival) loads_.remove_user(proposal.entry.user);
  // The load of a user that made a request was added when the request was evaluated.
  if (!proposal.uplink_node) unregistered_users_.push_back(proposal.entry.user);
  planner_.add_user(proposal.report, proposal.report_version,
                    proposal.uplink_node.value_or(AccessNodeId{}), proposal.entry.terms,
                    UserPhase::admitted);
}

void AdmissionService::stop_serving(UserId user) {
  planner_.remove_user(user);
  loads_.remove_user(user);
  acknowledgements_.remove_user(user);
}

Answer AdmissionService::make_answer(const LedgerEntry& entry) {
  return make_leader_answer(entry, environment_.options.token_key, epoch_, random_);
}

}  // namespace skylease::controller

#include "controller/request_evaluator.hpp"

#include "controller/answers.hpp"
#include "controller/overload_timing.hpp"
#include "core/work.hpp"

namespace skylease::controller {
namespace {

using scheduler::UserEvent;
using Stage = Proposal::Stage;

constexpr std::size_t prefetch_distance = 8;
constexpr int users_per_deadline_check = 1024;

}  // namespace

void RequestEvaluator::start_evaluation(Proposal proposal, const ServiceTerms& terms) {
  const UserId id = proposal.entry.user;
  if (proposal.is_change()) {
    // A later report has overtaken the request. The terminal repeats it from its new tile.
    const scheduler::UserState* user = planner_.find_user(id);
    if (user && user->tile != proposal.report.tile) return;
  } else {
    users_.end_departure(id);
  }
  // An admitted user is transferred with its committed terms, and repeats the request there.
  if (!transfers_.owns_tile(proposal.report.tile)) {
    return proposal.is_change() ? transfers_.handle_report(proposal.report)
                                : transfers_.redirect_request(proposal);
  }
  proposal.entry.terms = terms;
  proposal.entry.set_report(proposal.report);
  proposals_.hold_proposal(proposal);
  (proposal.is_change() ? increases_ : newcomers_).push_user(id, proposal.report.tile, epoch_);
}

void RequestEvaluator::cancel_proposal(UserId user) {
  if (proposals_.take_proposal(user).is_change()) {
    changes_.apply_terms(*environment_.ledger.find_entry(user));
  } else {
    users_.stop_serving(user);
  }
  holds_.end_request(user);
}

void RequestEvaluator::send_timeout(UserId user, std::uint32_t sequence, AccessNodeId node) {
  ++environment_.counters.timeout_refusals;
  downlinks_.add_answer(node, make_timeout_refusal(user, sequence, random_));
}

void RequestEvaluator::postpone_proposal(const Proposal& proposal) {
  send_timeout(proposal.entry.user, proposal.entry.sequence, *proposal.uplink_node);
  cancel_proposal(proposal.entry.user);
}

void RequestEvaluator::process_queues(Time deadline) {
  const auto repeat_step = [this](bool (RequestEvaluator::*step)()) {
    int count = 0;
    while (count < users_per_deadline_check && (this->*step)()) ++count;
    charge_work(Work::admission_step, count);
    return count > 0;
  };
  for (bool has_progress = true; has_progress && environment_.get_time() < deadline;) {
    has_progress = repeat_step(&RequestEvaluator::try_submit_next_user);
    has_progress |= repeat_step(&RequestEvaluator::try_refuse_next_newcomer);
    loads_.get_forecast().flush_commands();
    has_progress |= repeat_step(&RequestEvaluator::try_apply_best_effort_verdict);
    has_progress |= repeat_step(&RequestEvaluator::try_apply_hold_verdict);
  }
}

bool RequestEvaluator::is_planner_late() const {
  return planner_.get_wait_epochs(scheduler::Priority::first_link) >= max_deadline_wait_epochs ||
         planner_.get_wait_epochs(scheduler::Priority::changed) >= max_routine_wait_epochs;
}

Duration RequestEvaluator::estimate_backlog() const {
  return time_per_request * proposals_.size() +
         (is_planner_late() ? overdue_request_age : Duration::zero());
}

Proposal* RequestEvaluator::take_queued_proposal(NewcomerQueue& queue) {
  if (const auto later = queue.find_later_user(2 * prefetch_distance))
    proposals_.prefetch_index(*later);
  if (const auto later = queue.find_later_user(prefetch_distance))
    proposals_.prefetch_proposal(*later);
  Proposal* const proposal = proposals_.find_proposal(queue.get_next_user());
  queue.pop_user();
  return proposal && proposal->stage == Stage::queued ? proposal : nullptr;
}

Proposal* RequestEvaluator::find_evaluated_proposal(UserId user, std::uint64_t serial) {
  Proposal* const proposal = proposals_.find_proposal(user);
  return proposal && proposal->serial == serial && proposal->stage == Stage::evaluating ? proposal
                                                                                        : nullptr;
}

bool RequestEvaluator::try_refuse_next_newcomer() {
  if (newcomers_.get_wait_epochs(epoch_) * epoch_duration < max_newcomer_wait || !is_planner_late())
    return false;
  if (Proposal* const proposal = take_queued_proposal(newcomers_)) {
    ++environment_.counters.overload_refusals;
    decide_admission(*proposal, {.reason = AdmissionReason::no_capacity});
  }
  return true;
}

bool RequestEvaluator::try_submit_next_user() {
  if (!has_unsubmitted_users() || loads_.get_forecast().is_full()) return false;
  if (users_.has_unregistered_users()) {
    users_.register_next_load();
    return true;
  }
  Proposal* const proposal = take_queued_proposal(increases_.is_empty() ? newcomers_ : increases_);
  if (!proposal) return true;
  const LedgerEntry& entry = proposal->entry;
  proposal->stage = Stage::evaluating;
  proposal->start_epoch = proposal->start_epoch.value_or(epoch_);
  if (entry.terms.min_rate_bps == 0) {
    loads_.request_admission(entry, proposal->report.satellite_loss_db, proposal->serial);
  } else {
    holds_.request_hold(entry);
  }
  if (proposal->is_change()) {
    increase_timeouts_.push_back(
        {epoch_ + max_increase_wait / epoch_duration, entry.user, proposal->serial});
  }
  return true;
}

bool RequestEvaluator::try_apply_best_effort_verdict() {
  const std::optional<ForecastCommand> result = loads_.take_verdict();
  if (!result) return false;
  const ForecastWorker& forecast = loads_.get_forecast();
  if (const auto later = forecast.find_later_user(prefetch_distance))
    proposals_.prefetch_proposal(*later);
  if (const auto later = forecast.find_later_user(2 * prefetch_distance)) {
    proposals_.prefetch_index(*later);
    loads_.prefetch_index(*later);
  }
  Proposal* const proposal = find_evaluated_proposal(result->user, result->serial);
  if (!proposal) {
    if (result->verdict.admitted) loads_.discard_load(*result);
  } else if (result->verdict.reason != AdmissionReason::commit_timeout) {
    if (result->verdict.admitted) loads_.keep_load(*result);
    decide_admission(*proposal, result->verdict);
  } else if (epoch_ < *proposal->start_epoch + max_share_wait / epoch_duration) {
    share_retries_.push_back({epoch_ + share_retry_epochs, result->user, result->serial});
  } else {
    decide_admission(*proposal, {.reason = AdmissionReason::best_effort_floor});
  }
  return true;
}

bool RequestEvaluator::try_apply_hold_verdict() {
  const std::optional<HoldVerdict> verdict = holds_.take_verdict();
  if (!verdict) return false;
  Proposal& proposal = proposals_.get_proposal(verdict->user);
  proposal.booked_epoch = verdict->booked_epoch;
  if (verdict->is_admitted && !proposal.is_change()) loads_.add_user(proposal.entry);
  decide_admission(proposal, {verdict->is_admitted, verdict->reason});
  return true;
}

void RequestEvaluator::begin_epoch(Epoch epoch) {
  epoch_ = epoch;
  const auto expire_timeouts = [&](std::deque<Timeout>& timeouts, const auto& handle_proposal) {
    for (; !timeouts.empty() && timeouts.front().epoch <= epoch; timeouts.pop_front()) {
      if (Proposal* const proposal =
              find_evaluated_proposal(timeouts.front().user, timeouts.front().serial)) {
        handle_proposal(*proposal);
      }
    }
  };
  expire_timeouts(increase_timeouts_, [this](Proposal& proposal) { postpone_proposal(proposal); });
  expire_timeouts(share_retries_, [this](Proposal& proposal) {
    proposal.stage = Stage::queued;
    newcomers_.push_user(proposal.entry.user, proposal.entry.tile, epoch_);
  });
}

void RequestEvaluator::decide_admission(Proposal& proposal, const AdmissionVerdict& verdict) {
  LedgerEntry& entry = proposal.entry;
  if (verdict.reason == AdmissionReason::commit_timeout) return postpone_proposal(proposal);
  if (proposal.is_change()) return changes_.decide_increase(proposal, verdict, epoch_);
  entry.state = verdict.admitted ? LedgerState::admitted : LedgerState::refused;
  entry.reason = verdict.reason;
  entry.set_admission_epoch(proposal.get_decision_epoch(epoch_));
  if (!verdict.admitted || entry.terms.min_rate_bps == 0) {
    proposals_.release_proposal(entry.user);
  } else {
    proposal.stage = Stage::reserving;
    planner_.add_user(proposal.report, proposal.report_version, *proposal.uplink_node, entry.terms,
                      scheduler::UserPhase::reserving);
  }
}

void RequestEvaluator::handle_planner_event(const UserEvent& event) {
  Proposal& proposal = proposals_.get_proposal(environment_.network.get_reserving_user(event.user));
  LedgerEntry& entry = proposal.entry;
  const bool is_expired = event.kind == UserEvent::Kind::reservation_expired;
  const bool is_reserved = !is_expired && event.kind != UserEvent::Kind::reservation_failed;
  // A booking is honoured in any shortage. The terminal then claims its floor, and rank decides.
  if (!is_reserved && proposal.booked_epoch > 0) {
    planner_.remove_user(event.user);
    return proposals_.release_proposal(entry.user);
  }
  if (is_expired) return postpone_proposal(proposal);
  if (proposal.is_change() && !changes_.try_confirm_reservation(proposal, is_reserved)) return;
  if (!is_reserved) {
    users_.stop_serving(entry.user);
    entry.state = LedgerState::refused;
    entry.reason = AdmissionReason::no_capacity;
  } else if (event.kind == UserEvent::Kind::reserved_unprotected) {
    entry.reason = AdmissionReason::unprotected;
  }
  proposals_.release_proposal(entry.user);
}

}  // namespace skylease::controller

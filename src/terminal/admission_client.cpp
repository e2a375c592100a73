#include "terminal/admission_client.hpp"

#include <algorithm>
#include <limits>
#include <tuple>

#include "core/floor.hpp"
#include "core/random.hpp"
#include "core/timing.hpp"
#include "protocol/answers.hpp"

namespace skylease::terminal {
namespace {

/// A terminal uses at most one sequence number per epoch on average. The epoch plus this gap
/// therefore exceeds all numbers that it used before a restart, whether they were saved or not.
constexpr std::uint32_t sequence_gap = 1024;
/// The longest retry delay after `overloaded` doubles from the first value to the second.
constexpr Duration first_overload_retry_delay = 2s;
constexpr Duration max_retry_delay = 20s;

Time choose_renewal_time(const AdmissionToken& token) {
  const std::uint64_t hash =
      mix_bits(std::uint64_t{token.expiry_epoch} << 32 | to_index(token.user));
  return get_epoch_start(token.expiry_epoch) - min_renewal_lead -
         Duration(hash % renewal_spread.count());
}

/// Stores `token` unless the terminal has a newer one. Returns false in that case.
bool try_store_token(Terminal& terminal, RegionId sender, const AdmissionToken& token) {
  const auto get_version = [](const AdmissionToken& value) {
    return std::tuple(value.sequence, value.admission_epoch, value.expiry_epoch);
  };
  AdmissionState& admission = terminal.admission;
  if (get_version(token) < get_version(admission.token)) return false;
  // A report starts no transfer while a change of terms is being committed, so it is repeated.
  if (admission.get_token() && (token.admission_epoch > admission.token.admission_epoch ||
                                token.priority != admission.token.priority)) {
    terminal.mark_changed(Priority::routine);
    terminal.has_new_priority |= token.priority != admission.token.priority;
    // The floors are claimed again with the later epoch.
    admission.entry_epoch = std::max(admission.entry_epoch, token.admission_epoch);
  }
  admission.token = token;
  if (sender == admission.region) admission.token_renewal_time = choose_renewal_time(token);
  return true;
}

/// Adopts the terms of an acknowledgement that arrived in `epoch`.
void adopt_terms(Terminal& terminal, const ServiceTerms& terms, Epoch epoch) {
  AdmissionState& admission = terminal.admission;
  admission.may_have_outdated_terms = false;
  if (admission.terms == terms) return;
  admission.transitional_min_rate_bps =
      std::min(admission.get_owed_rate_bps(epoch), terms.min_rate_bps);
  admission.change_end_epoch = std::max<Epoch>(epoch + change_delay_epochs, 0);
  if (terms.max_links < admission.terms.max_links && epoch >= admission.link_limit_epoch)
    admission.link_limit_epoch = admission.change_end_epoch;
  admission.terms = terms;
  terminal.mark_changed(Priority::routine);
}

/// An earlier request has been admitted, so the current one changes its terms.
void continue_as_change(AdmissionState& admission) {
  admission.phase = Phase::admitted;
  admission.is_changing = true;
  admission.requested_terms = admission.terms;
  admission.has_timed_out = false;
  admission.last_answer_refused = false;
}

void finish_request(AdmissionState& admission, Phase phase, Time next_transmission) {
  admission.is_changing = false;
  admission.phase = phase;
  admission.awaits_answer = false;
  admission.has_timed_out = false;
  admission.is_postponed = false;
  admission.last_answer_refused = phase == Phase::refused;
  admission.overload_refusal_count = 0;
  admission.next_transmission = next_transmission;
}

bool is_from_before_restart(const AdmissionState& admission, const Answer& answer) {
  return admission.sequence - answer.sequence >=
         std::numeric_limits<decltype(admission.committed_mask)>::digits;
}

/// Returns false for a `commit_timeout` that a committed answer to the same request has overtaken.
bool try_accept_answer(AdmissionState& admission, const Answer& answer) {
  const std::uint32_t age = admission.sequence - answer.sequence;
  if (is_from_before_restart(admission, answer)) return true;
  const unsigned bit = 1U << age;
  if (answer.reason == AdmissionReason::commit_timeout)
    return (admission.committed_mask & bit) == 0;
  if (age == 0) admission.may_be_admitted = false;
  admission.committed_mask |= bit;
  return true;
}

/// The request can still commit, so it keeps its sequence number and region.
void postpone_request(AdmissionState& admission, Time retry_time) {
  admission.is_postponed = admission.is_changing;
  if (admission.is_changing && std::exchange(admission.awaits_answer, false))
    admission.next_transmission = retry_time;
  if (admission.phase != Phase::requesting || !admission.awaits_answer) return;
  finish_request(admission, Phase::requesting, retry_time);
  admission.has_timed_out = true;
  admission.last_answer_refused = true;
}

Answer make_current_answer(const Terminal& terminal) {
  const AdmissionState& admission = terminal.admission;
  Answer answer{.user = terminal.user,
                .sequence = admission.is_changing || admission.get_token()
                                ? admission.min_valid_sequence
                                : admission.sequence,
                .reason = admission.reason,
                .terms = admission.terms,
                .token = admission.get_token(),
                .change_refusal = admission.acknowledged_change_refusal};
  if (answer.token) answer.token->admission_epoch = admission.get_rank_epoch();
  return answer;
}

}  // namespace

void AdmissionClient::record_event(const Terminal& terminal, AdmissionEvent event) {
  record_answer({.user = terminal.user,
                 .sequence = terminal.admission.sequence,
                 .terms = terminal.admission.get_requested_terms()},
                event);
}

void AdmissionClient::record_answer(const Answer& answer, AdmissionEvent event) {
  const ServiceTerms& terms = answer.terms;
  const bool has_rank = event == AdmissionEvent::admitted && answer.token;
  context_.get_history().add_record(AdmissionRecord{
      clock_.get_time(), answer.user, answer.sequence, terms.min_rate_bps, event, answer.reason,
      terms.priority, has_rank ? answer.token->admission_epoch : 0, terms.max_rate_bps,
      terms.weight, terms.max_links, terms.protection, answer.change_refusal,
      terms.has_uplink() ? terms.get_rates() : ContractRates{}});
}

void AdmissionClient::start_sequence(Terminal& terminal, Phase phase) {
  AdmissionState& admission = terminal.admission;
  ++admission.sequence;
  admission.is_changing = phase == Phase::admitted;
  if (!admission.is_changing) {
    admission.min_valid_sequence = admission.sequence;
    admission.token = {};
    admission.token_renewal_time = initial_time;
    admission.suspended = false;
  }
  admission.change_refusal = AdmissionReason::none;
  admission.has_timed_out = false;
  admission.is_postponed = false;
  admission.committed_mask <<= 1;
  admission.replaces_unanswered_request =
      phase != Phase::released &&
      (admission.awaits_answer || admission.replaces_unanswered_request);
  admission.phase = phase;
  admission.awaits_answer = false;
  changes_.mark_changed(terminal.user);
}

void AdmissionClient::finish_release(Terminal& terminal) {
  finish_request(terminal.admission, Phase::released, infinite_time);
  terminal.admission.is_bound = false;
  terminal.admission.may_be_admitted = false;
  changes_.mark_changed(terminal.user);
  if (std::exchange(terminal.admission.has_queued_request, false)) start_request(terminal);
}

void AdmissionClient::follow_redirect(Terminal& terminal, RegionId region) {
  AdmissionState& admission = terminal.admission;
  admission.region = region;
  changes_.mark_changed(terminal.user);
  // A region decides no number that it has redirected, and the terminal can return there.
  if (!admission.is_managed && (admission.awaits_answer || admission.phase == Phase::requesting)) {
    ++admission.sequence;
    admission.committed_mask <<= 1;
  }
  if (admission.awaits_answer) admission.next_transmission = clock_.get_time();
  terminal.mark_changed(Priority::urgent);
}

void AdmissionClient::start_request(Terminal& terminal) {
  if (terminal.admission.phase == Phase::released && terminal.admission.is_bound) {
    terminal.admission.has_queued_request = true;
    terminal.admission.is_postponed = false;
    return changes_.mark_changed(terminal.user);
  }
  if (!terminal.is_active()) start_sequence(terminal, Phase::requesting);
  terminal.admission.next_transmission = clock_.get_time();
}

void AdmissionClient::change_terms(Terminal& terminal, const ServiceTerms& terms) {
  AdmissionState& admission = terminal.admission;
  admission.change_refusal = AdmissionReason::none;
  const bool awaits_outdated_answer = (admission.is_changing || !terminal.is_admitted()) &&
                                      admission.awaits_answer && admission.has_moved_since_request;
  if (terms != admission.get_requested_terms() || terminal.is_refused() || admission.is_postponed ||
      awaits_outdated_answer)
    start_change(terminal, terms);
}

void AdmissionClient::restate_terms(Terminal& terminal) {
  start_change(terminal, terminal.admission.terms);
}

void AdmissionClient::start_change(Terminal& terminal, ServiceTerms terms) {
  AdmissionState& admission = terminal.admission;
  const std::uint32_t min_valid_sequence = admission.min_valid_sequence;
  start_sequence(terminal, terminal.is_admitted() ? Phase::admitted : Phase::requesting);
  admission.min_valid_sequence = min_valid_sequence;
  if (!admission.is_changing)
    admission.replaced_max_links =
        std::min(admission.replaced_max_links, admission.terms.max_links);
  (admission.is_changing ? admission.requested_terms : admission.terms) = terms;
  admission.next_transmission = clock_.get_time();
}

void AdmissionClient::start_release(Terminal& terminal) {
  start_sequence(terminal, Phase::released);
  entry_positions_.erase(terminal.user);
  terminal.admission.queue_stage = QueueStage::none;
  terminal.admission.overload_refusal_count = 0;
  terminal.admission.next_transmission = clock_.get_time();
  record_event(terminal, AdmissionEvent::released);
  if (!terminal.admission.is_bound) finish_release(terminal);
}

void AdmissionClient::resume_terminal(Terminal& terminal) {
  AdmissionState& admission = terminal.admission;
  if (admission.get_token() &&
      get_epoch_start(admission.token.expiry_epoch) > clock_.get_time() + min_renewal_lead) {
    admission.token_renewal_time =
        clock_.get_time() + Duration(context_.draw_random() % restart_renewal_spread.count());
  }
  // The acknowledgement of an undecided request can still arrive. Its floor needs its token.
  const std::optional<std::uint32_t> undecided_sequence =
      admission.phase == Phase::requesting ? std::optional(admission.sequence) : std::nullopt;
  if (terminal.is_admitted() && !admission.is_changing) {
    admission.committed_mask = 1;
  } else if (admission.is_managed) {
    admission.has_queued_request = false;
    admission.last_answer_refused = admission.phase == Phase::refused;
    admission.is_bound = terminal.is_admitted() || admission.phase == Phase::requesting;
    if (admission.is_bound) admission.next_transmission = clock_.get_time();
  } else {
    const auto epoch = static_cast<std::uint32_t>(std::max<Epoch>(get_epoch(clock_.get_time()), 0));
    admission.sequence = std::max(admission.sequence + 1, epoch + sequence_gap);
    admission.may_be_admitted = admission.phase != Phase::inactive;
    admission.may_have_outdated_terms = true;
    admission.last_answer_refused = admission.phase == Phase::refused;
    // A request after the saved refusal can have been admitted, so the refusal is not restored.
    if (admission.last_answer_refused) admission.phase = Phase::requesting;
    if (admission.phase == Phase::inactive) return;
    if (terminal.is_active() || admission.is_bound) admission.next_transmission = clock_.get_time();
  }
  admission.min_valid_sequence = admission.get_token()
                                     ? admission.token.sequence
                                     : undecided_sequence.value_or(admission.sequence);
  changes_.mark_changed(terminal.user);
  terminal.mark_changed(Priority::routine);
  reviews_.request_review(terminal.user, Priority::routine);
}

RegionId AdmissionClient::queue_request(Terminal& terminal) {
  terminal.admission.queue_stage = QueueStage::queued;
  terminal.admission.first_transmission = clock_.get_time();
  record_event(terminal, AdmissionEvent::queued);
  // An outdated tile only selects another window, so the retries of an overload measure nothing.
  if (terminal.admission.overload_refusal_count == 0)
    terminal.report.tile = radio_.get_observation(terminal.user).tile;
  return network_.get_tile_region(terminal.report.tile, clock_.get_current_epoch());
}

void AdmissionClient::permit_request(Terminal& terminal) {
  terminal.admission.queue_stage = QueueStage::permitted;
  // The tile selects the access node, and no review needs to precede the transmission.
  if (terminal.admission.overload_refusal_count > 0)
    terminal.report.tile = radio_.get_observation(terminal.user).tile;
}

void AdmissionClient::refuse_queued_request(Terminal& terminal) {
  AdmissionState& admission = terminal.admission;
  const Duration max_delay = std::min<Duration>(
      first_overload_retry_delay * (1 << admission.overload_refusal_count), max_retry_delay);
  Random random(to_index(terminal.user), clock_.get_time().count());
  admission.next_transmission =
      clock_.get_time() + max_delay / 4 + Duration(random.draw_index(max_delay.count() * 3 / 4));
  if (max_delay < max_retry_delay) ++admission.overload_refusal_count;
  admission.queue_stage = QueueStage::none;
  admission.last_answer_refused = true;
  admission.reason = AdmissionReason::overloaded;
  record_answer({.user = terminal.user,
                 .sequence = admission.sequence,
                 .reason = admission.reason,
                 .terms = admission.terms},
                AdmissionEvent::refused);
}

bool AdmissionClient::prepare_request(Terminal& terminal) {
  AdmissionState& admission = terminal.admission;
  admission.overload_refusal_count = 0;
  if (admission.phase == Phase::refused) start_sequence(terminal, Phase::requesting);
  if (!std::exchange(admission.is_bound, true)) {
    const TileId tile = radio_.get_observation(terminal.user).tile;
    const RegionId region = network_.get_tile_region(tile, clock_.get_current_epoch());
    const bool is_other_region =
        std::exchange(admission.region, region) != region && admission.sequence > 1;
    changes_.mark_changed(terminal.user);
    // A restarted host asks its saved region, or else that of the tile. Neither may differ from the
    // region that was asked, which can have admitted the user.
    if (is_other_region || region != network_.get_tile_region(tile))
      changes_.require_save(terminal.user);
  }
  if (!changes_.is_request_blocked(terminal.user)) return true;
  reviews_.request_review(terminal.user, Priority::routine);
  return false;
}

AdmissionRequest AdmissionClient::transmit_request(Terminal& terminal,
                                                   const TerminalReport& report) {
  AdmissionState& admission = terminal.admission;
  // After the long retry delay of an overloaded region, only the overdue repeats are sent.
  const bool follows_overload =
      admission.has_timed_out && !admission.awaits_answer &&
      admission.next_transmission > admission.last_transmission + max_request_period +
                                        max_round_trip + max_timeout_retry_delay;
  const bool was_queued =
      std::exchange(admission.queue_stage, QueueStage::none) != QueueStage::none;
  if (!std::exchange(admission.replaces_unanswered_request, false) && !admission.awaits_answer) {
    admission.first_transmission =
        std::max(admission.first_transmission,
                 clock_.get_time() - (was_queued ? max_counted_queue_wait : 0s));
  }
  admission.last_transmission = clock_.get_time();
  if (std::exchange(admission.transmitted_sequence, admission.sequence) != admission.sequence)
    admission.has_moved_since_request = false;
  admission.next_transmission =
      clock_.get_time() + (follows_overload ? overdue_request_age : request_repeat_interval);
  admission.awaits_answer = true;

  const bool is_release = admission.phase == Phase::released;
  if (!is_release) record_event(terminal, AdmissionEvent::request);
  return {report, admission.sequence, is_release, admission.get_requested_terms(),
          /*keeps_terms=*/terminal.is_admitted() && !admission.is_changing};
}

bool AdmissionClient::is_request_overdue(const Terminal& terminal) const {
  const AdmissionState& admission = terminal.admission;
  // A `commit_timeout` could contradict an acknowledgement from before a restart.
  return (admission.has_queued_request || terminal.is_active()) &&
         clock_.get_time() >= admission.first_transmission + overdue_request_age;
}

void AdmissionClient::schedule_token_renewal(Terminal& terminal) {
  if (!terminal.is_admitted()) return;
  Time& renewal_time = terminal.admission.token_renewal_time;
  if (renewal_time == initial_time) renewal_time = clock_.get_time();
  const auto get_retry_time = [&](Time sent) {
    return sent + std::clamp(sent - renewal_time, min_renewal_backoff, max_renewal_backoff);
  };
  const Time sent = terminal.report.last_transmission;
  const Time due_time = sent < renewal_time ? renewal_time : get_retry_time(sent);
  if (clock_.get_time() < due_time) return reviews_.schedule_review(terminal.user, due_time);
  terminal.mark_changed(Priority::routine);
  reviews_.schedule_review(terminal.user, get_retry_time(clock_.get_time()));
}

void AdmissionClient::handle_answer(Terminal& terminal, RegionId sender, Answer answer) {
  AdmissionState& admission = terminal.admission;
  const bool is_decision =
      answer.kind == AnswerKind::admitted || answer.kind == AnswerKind::refused;
  // After a restart, the terminal cannot tell whether a committed answer has overtaken such a
  // timeout.
  if (answer.reason == AdmissionReason::commit_timeout && is_from_before_restart(admission, answer))
    return;
  // A release is overdue only on behalf of the queued request, which has no sequence number yet.
  if (answer.reason == AdmissionReason::commit_timeout && admission.phase == Phase::released &&
      answer.sequence == admission.sequence) {
    admission.is_postponed = admission.has_queued_request;
    return reviews_.request_review(terminal.user, Priority::routine);
  }
  if (is_decision && !try_accept_answer(admission, answer)) {
    return record_answer(answer, AdmissionEvent::voided);
  }
  const bool is_current = answer.sequence == admission.sequence;
  const bool is_applicable =
      is_current && (admission.phase == Phase::requesting || admission.phase == Phase::admitted);
  // A ledger that has lost the user decides a change as a first request. The terms in force remain.
  if (is_applicable && admission.is_changing && answer.kind == AnswerKind::refused &&
      answer.reason != AdmissionReason::commit_timeout) {
    record_answer(answer, AdmissionEvent::postponed);
    restate_terms(terminal);
    admission.is_changing = false;
    admission.change_refusal = answer.reason;
    return reviews_.request_review(terminal.user, Priority::routine);
  }
  // A ledger that has lost a change acknowledges a repeated request with the terms before it.
  if (terminal.is_admitted() && answer.kind == AnswerKind::admitted &&
      answer.terms != admission.terms) {
    if (is_current && !admission.is_changing && !admission.may_have_outdated_terms) {
      admission.reverted_sequence = answer.sequence;
      restate_terms(terminal);
    }
    if (answer.sequence == admission.reverted_sequence)
      return reviews_.request_review(terminal.user, Priority::routine);
  }
  // While a change is undecided, the terms and tokens of earlier requests stay in force.
  const bool is_interim = answer.token && answer.sequence >= admission.min_valid_sequence &&
                          answer.sequence < admission.sequence &&
                          (admission.is_changing || admission.phase == Phase::requesting);
  if (is_interim && !admission.is_changing) continue_as_change(admission);
  if ((is_applicable || is_interim) && answer.kind == AnswerKind::admitted) {
    admission.min_valid_sequence = answer.sequence;
    admission.acknowledged_change_refusal = answer.change_refusal;
    admission.replaced_max_links = max_links_per_user;
    adopt_terms(terminal, answer.terms, clock_.get_current_epoch());
    if (answer.token && try_store_token(terminal, sender, *answer.token)) {
      changes_.mark_changed(terminal.user);
    } else if (admission.get_token()) {
      // A follower's answer states no rank, and an overtaken one can state an obsolete rank.
      answer.token = admission.token;
      answer.reason = admission.reason;
    }
    // The terminal claims with its entry epoch, which the ledger does not have.
    if (answer.token) answer.token->admission_epoch = admission.get_rank_epoch();
  }
  // A timeout is no refusal for a user that is admitted, or can have been before a restart.
  const bool is_postponement = (admission.is_changing || admission.may_be_admitted) &&
                               answer.reason == AdmissionReason::commit_timeout;
  if ((is_applicable || is_interim) && is_decision && !is_postponement) {
    if (!terminal.is_admitted() || admission.reason != answer.reason)
      changes_.mark_changed(terminal.user);
    admission.reason = answer.reason;
    // The admission can still commit after a `commit_timeout`.
    admission.is_bound =
        answer.kind == AnswerKind::admitted || answer.reason == AdmissionReason::commit_timeout;
  }
  switch (answer.kind) {
    case AnswerKind::admitted:
      record_answer(answer, AdmissionEvent::admitted);
      if (admission.suspended && admission.terms.min_rate_bps == 0) set_suspended(terminal, false);
      if (!is_applicable) break;
      // Each request resets the refusal, so one that is set here was restored from a copy.
      if ((admission.is_changing || !terminal.is_admitted()) &&
          answer.change_refusal != AdmissionReason::none)
        admission.change_refusal = answer.change_refusal;
      // A request starts no transfer, and the terminal can have moved since it chose the region.
      if (admission.awaits_answer &&
          network_.get_tile_region(terminal.report.tile, clock_.get_current_epoch()) != sender)
        terminal.mark_changed(Priority::routine);
      finish_request(admission, Phase::admitted, infinite_time);
      break;
    case AnswerKind::refused:
      record_answer(answer, is_postponement ? AdmissionEvent::postponed : AdmissionEvent::refused);
      if (is_applicable && is_postponement && !admission.is_changing) {
        // A retry delay would postpone the return of a lost acknowledgement.
        admission.first_transmission = clock_.get_time();
      } else if (is_applicable && answer.reason == AdmissionReason::commit_timeout) {
        postpone_request(admission, clock_.get_time() + answer.retry_after_ms * 1ms);
      } else if (is_applicable) {
        finish_request(admission, Phase::refused, clock_.get_time() + answer.retry_after_ms * 1ms);
      }
      break;
    case AnswerKind::released:
      if (is_current && admission.phase == Phase::released) finish_release(terminal);
      break;
    case AnswerKind::redirected:
      // A transfer moves the admission in force, whichever changes of terms are undecided.
      if (sender == admission.region &&
          (is_current ||
           (admission.is_changing && answer.sequence >= admission.min_valid_sequence))) {
        follow_redirect(terminal, answer.region);
        break;
      }
      // The region can still admit a later transmission, so new terms wait for the answer to that.
      if (sender == admission.region && admission.phase == Phase::requesting &&
          admission.is_bound && answer.sequence >= admission.min_valid_sequence) {
        if (answer.sequence == admission.transmitted_sequence) {
          follow_redirect(terminal, answer.region);
        } else if (const Epoch epoch = clock_.get_current_epoch();
                   terminal.min_report_epoch < epoch) {
          terminal.min_report_epoch = epoch + max_round_trip / epoch_duration + 1;
        }
      }
      // The region has only an earlier entry, and redirects the current request if it gets it.
      [[fallthrough]];
    case AnswerKind::unknown:
      // The repeat has the same sequence number, so it changes nothing if this answer is outdated.
      if (terminal.is_admitted() && sender == admission.region &&
          admission.next_transmission == infinite_time)
        admission.next_transmission = clock_.get_time();
      break;
  }
  reviews_.request_review(terminal.user, Priority::routine);
}

bool AdmissionClient::update_hysteresis(UserId user, const Observation& observation) {
  const auto entry = entry_positions_.find(user);
  if (entry == entry_positions_.end()) return false;
  if (get_length(observation.position - entry->second) <= entry_hysteresis_km) return true;
  entry_positions_.erase(entry);
  return false;
}

void AdmissionClient::apply_booked_rank(Terminal& terminal, const Observation& observation) {
  AdmissionState& admission = terminal.admission;
  // The end of the booking counts as an entry, wherever the terminal is then.
  entry_positions_.erase(terminal.user);
  const auto rank_epoch = static_cast<std::uint32_t>(std::max<Epoch>(
      admission.token.admission_epoch,
      std::min<Epoch>(observation.booked_epoch,
                      std::max<Epoch>(admission.entry_epoch, observation.crossing_epoch))));
  admission.crossing_epoch = std::min(admission.crossing_epoch, rank_epoch);
  if (rank_epoch == admission.get_rank_epoch()) return;
  admission.entry_epoch = rank_epoch;
  changes_.mark_changed(terminal.user);
  if (admission.terms.min_rate_bps > 0 && admission.get_token())
    record_answer(make_current_answer(terminal), AdmissionEvent::admitted);
}

void AdmissionClient::update_entry_epoch(Terminal& terminal, const Observation& observation) {
  if (observation.booked_epoch > 0) return apply_booked_rank(terminal, observation);
  AdmissionState& admission = terminal.admission;
  const bool is_in_hysteresis =
      observation.moves_on_command && update_hysteresis(terminal.user, observation);
  if (observation.crossing_epoch <= admission.crossing_epoch) return;
  admission.crossing_epoch = observation.crossing_epoch;
  const bool has_minimum = admission.terms.min_rate_bps > 0;
  if (has_minimum) changes_.mark_changed(terminal.user);
  if (is_in_hysteresis || admission.crossing_epoch <= admission.get_rank_epoch()) return;
  admission.entry_epoch = admission.crossing_epoch;
  if (observation.moves_on_command) entry_positions_[terminal.user] = observation.position;
  if (has_minimum && admission.get_token())
    record_answer(make_current_answer(terminal), AdmissionEvent::admitted);
}

void AdmissionClient::set_suspended(Terminal& terminal, bool is_suspended) {
  terminal.admission.suspended = is_suspended;
  record_answer({.user = terminal.user,
                 .sequence = terminal.admission.sequence,
                 .reason = is_suspended ? AdmissionReason::no_capacity : AdmissionReason::none,
                 .terms = terminal.admission.terms},
                is_suspended ? AdmissionEvent::suspended : AdmissionEvent::resumed);
}

void AdmissionClient::record_admission_state(const Terminal& terminal) {
  const AdmissionState& admission = terminal.admission;
  Answer answer = make_current_answer(terminal);
  if (admission.phase == Phase::released) return record_event(terminal, AdmissionEvent::released);
  if (admission.phase == Phase::admitted) record_answer(answer, AdmissionEvent::admitted);
  if (terminal.is_refused()) record_answer(answer, AdmissionEvent::refused);
  answer.reason = AdmissionReason::no_capacity;
  if (admission.suspended) record_answer(answer, AdmissionEvent::suspended);
  if (admission.awaits_answer) record_event(terminal, AdmissionEvent::request);
  if (admission.queue_stage != QueueStage::none) record_event(terminal, AdmissionEvent::queued);
}

}  // namespace skylease::terminal

#include "terminal/admission_client.hpp"

#include <algorithm>
#include <limits>

#include "core/timing.hpp"

namespace skylease::terminal {
namespace {

/// A terminal uses at most one sequence number per epoch on average. The epoch plus this gap
/// therefore exceeds all numbers that it used before a restart, whether they were saved or not.
constexpr std::uint32_t sequence_gap = 1024;

void finish_request(AdmissionState& admission, Phase phase, Time next_transmission) {
  admission.phase = phase;
  admission.awaits_answer = false;
  admission.has_timed_out = false;
  admission.last_answer_refused = phase == Phase::refused;
  admission.next_transmission = next_transmission;
}

/// Returns false for a `commit_timeout` that a committed answer to the same request has overtaken.
bool try_accept_answer(AdmissionState& admission, const Answer& answer) {
  const std::uint32_t age = admission.sequence - answer.sequence;
  if (age >= std::numeric_limits<decltype(admission.committed_mask)>::digits) return true;
  const unsigned bit = 1U << age;
  if (answer.reason == AdmissionReason::commit_timeout)
    return (admission.committed_mask & bit) == 0;
  admission.committed_mask |= bit;
  return true;
}

/// The request can still commit, so it keeps its sequence number and region.
void postpone_request(AdmissionState& admission, Time retry_time) {
  if (admission.phase != Phase::requesting || !admission.awaits_answer) return;
  finish_request(admission, Phase::requesting, retry_time);
  admission.has_timed_out = true;
  admission.last_answer_refused = true;
}

}  // namespace

void AdmissionClient::record_event(const Terminal& terminal, AdmissionEvent event) {
  context_.get_history().add_record(AdmissionRecord{clock_.get_time(), terminal.user,
                                                    terminal.admission.sequence,
                                                    terminal.admission.terms.min_rate_bps, event});
}

void AdmissionClient::record_answer(const Answer& answer, AdmissionEvent event) {
  context_.get_history().add_record(AdmissionRecord{clock_.get_time(), answer.user, answer.sequence,
                                                    answer.min_rate_bps, event, answer.reason});
}

void AdmissionClient::start_sequence(Terminal& terminal, Phase phase) {
  AdmissionState& admission = terminal.admission;
  ++admission.sequence;
  admission.has_timed_out = false;
  admission.committed_mask <<= 1;
  admission.phase = phase;
  admission.awaits_answer = false;
  admission.suspended = false;
  probations_.restart_probation(terminal);
  changes_.mark_request_changed(terminal.user);
}

void AdmissionClient::finish_release(Terminal& terminal) {
  finish_request(terminal.admission, Phase::released, infinite_time);
  terminal.admission.is_bound = false;
  changes_.mark_changed(terminal.user);
  if (std::exchange(terminal.admission.has_queued_request, false)) start_request(terminal);
}

void AdmissionClient::follow_redirect(Terminal& terminal, RegionId region) {
  terminal.admission.region = region;
  changes_.mark_changed(terminal.user);
  if (terminal.admission.awaits_answer) terminal.admission.next_transmission = clock_.get_time();
  terminal.mark_changed(Priority::urgent);
}

void AdmissionClient::start_request(Terminal& terminal) {
  if (terminal.admission.phase == Phase::released && terminal.admission.is_bound) {
    terminal.admission.has_queued_request = true;
    return changes_.mark_changed(terminal.user);
  }
  if (!terminal.is_active()) start_sequence(terminal, Phase::requesting);
  terminal.admission.next_transmission = clock_.get_time();
}

void AdmissionClient::start_release(Terminal& terminal) {
  start_sequence(terminal, Phase::released);
  terminal.admission.next_transmission = clock_.get_time();
  record_event(terminal, AdmissionEvent::released);
  if (!terminal.admission.is_bound) finish_release(terminal);
}

void AdmissionClient::resume_terminal(Terminal& terminal) {
  AdmissionState& admission = terminal.admission;
  // A write-ahead user asks again, in case its state is a copy from before a release.
  if (terminal.is_admitted() && !changes_.has_write_ahead(terminal.user)) {
    admission.committed_mask = 1;
  } else {
    const auto epoch = static_cast<std::uint32_t>(std::max<Epoch>(get_epoch(clock_.get_time()), 0));
    admission.sequence = std::max(admission.sequence + 1, epoch + sequence_gap);
    admission.last_answer_refused = admission.phase == Phase::refused;
    // A request after the saved refusal can have been admitted, so the refusal is not restored.
    if (admission.last_answer_refused) admission.phase = Phase::requesting;
    if (admission.phase == Phase::inactive) return;
    if (terminal.is_active() || admission.is_bound) admission.next_transmission = clock_.get_time();
  }
  changes_.mark_request_changed(terminal.user);
  terminal.mark_changed(Priority::routine);
  reviews_.request_review(terminal.user, Priority::routine);
}

bool AdmissionClient::prepare_request(Terminal& terminal) {
  AdmissionState& admission = terminal.admission;
  if (admission.phase == Phase::refused) start_sequence(terminal, Phase::requesting);
  if (!std::exchange(admission.is_bound, true)) {
    admission.region = network_.get_tile_region(radio_.get_observation(terminal.user).tile);
    changes_.mark_request_changed(terminal.user);
  }
  if (!changes_.is_request_blocked(terminal.user)) return true;
  reviews_.request_review(terminal.user, Priority::routine);
  return false;
}

AdmissionRequest AdmissionClient::transmit_request(Terminal& terminal,
                                                   const TerminalReport& report) {
  AdmissionState& admission = terminal.admission;
  if (!admission.awaits_answer) admission.first_transmission = clock_.get_time();
  admission.last_transmission = clock_.get_time();
  admission.next_transmission = clock_.get_time() + timing::request_repeat_interval;
  admission.awaits_answer = true;

  const bool is_release = admission.phase == Phase::released;
  if (!is_release) record_event(terminal, AdmissionEvent::request);
  return {report, admission.sequence, is_release, admission.terms};
}

bool AdmissionClient::is_request_overdue(const Terminal& terminal) const {
  return terminal.is_active() &&
         clock_.get_time() >= terminal.admission.first_transmission + timing::overdue_request_age;
}

void AdmissionClient::handle_answer(Terminal& terminal, RegionId sender, const Answer& answer) {
  AdmissionState& admission = terminal.admission;
  const bool is_decision =
      answer.kind == AnswerKind::admitted || answer.kind == AnswerKind::refused;
  if (is_decision && !try_accept_answer(admission, answer)) {
    return record_answer(answer, AdmissionEvent::voided);
  }
  const bool is_current = answer.sequence == admission.sequence;
  const bool is_applicable =
      is_current && (admission.phase == Phase::requesting || admission.phase == Phase::admitted);
  if (is_applicable && is_decision) {
    if (!terminal.is_admitted() || admission.reason != answer.reason)
      changes_.mark_changed(terminal.user);
    admission.reason = answer.reason;
    // The admission can still commit after a `commit_timeout`.
    admission.is_bound =
        answer.kind == AnswerKind::admitted || answer.reason == AdmissionReason::commit_timeout;
  }
  // A notice can overtake the acknowledgement. The leader repeats it once the terminal reports.
  const bool is_notice = answer.kind == AnswerKind::suspended || answer.kind == AnswerKind::resumed;
  if (is_notice && terminal.is_active() && !terminal.is_admitted()) return;
  switch (answer.kind) {
    case AnswerKind::admitted:
      record_answer(answer, AdmissionEvent::admitted);
      if (is_applicable) finish_request(admission, Phase::admitted, infinite_time);
      break;
    case AnswerKind::refused:
      record_answer(answer, AdmissionEvent::refused);
      if (is_applicable && answer.reason == AdmissionReason::commit_timeout) {
        postpone_request(admission, clock_.get_time() + answer.retry_after_ms * 1ms);
      } else if (is_applicable) {
        finish_request(admission, Phase::refused, clock_.get_time() + answer.retry_after_ms * 1ms);
      }
      break;
    case AnswerKind::released:
      if (is_current && admission.phase == Phase::released) finish_release(terminal);
      break;
    case AnswerKind::suspended:
      record_answer(answer, AdmissionEvent::suspended);
      if (is_applicable) admission.suspended = true;
      break;
    case AnswerKind::resumed:
      record_answer(answer, AdmissionEvent::resumed);
      if (is_applicable) admission.suspended = false;
      break;
    case AnswerKind::redirected:
      if (is_current && sender == admission.region) follow_redirect(terminal, answer.region);
      break;
  }
  reviews_.request_review(terminal.user, Priority::routine);
}

void AdmissionClient::record_admission_state(const Terminal& terminal) {
  const AdmissionState& admission = terminal.admission;
  Answer answer{.user = terminal.user,
                .sequence = admission.sequence,
                .reason = admission.reason,
                .min_rate_bps = admission.terms.min_rate_bps};
  if (admission.phase == Phase::released) return record_event(terminal, AdmissionEvent::released);
  if (admission.phase == Phase::admitted) record_answer(answer, AdmissionEvent::admitted);
  if (terminal.is_refused()) record_answer(answer, AdmissionEvent::refused);
  answer.reason = AdmissionReason::no_capacity;
  if (admission.suspended) record_answer(answer, AdmissionEvent::suspended);
  if (admission.awaits_answer) record_event(terminal, AdmissionEvent::request);
}

}  // namespace skylease::terminal

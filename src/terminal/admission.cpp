#include "terminal/admission.hpp"

#include <algorithm>

namespace skylease::terminal {
namespace {

/// Without receipts, transmissions are at 0, 0.45, 1.35, 2.25, 3.15 and 4.05 s.
constexpr Duration first_retransmission_timeout = 450ms;
constexpr Duration retransmission_timeout = 900ms;
constexpr Duration answer_timeout = 1200ms;
/// The next transmission and its answer are still within the 5 s in which an answer is owed.
constexpr Duration overdue_request_age = 3300ms;

void record_event(GroupState& state, const Terminal& terminal, AdmissionEvent event) {
  state.context.get_history().add_record(
      AdmissionRecord{state.now, terminal.user, terminal.admission.sequence,
                      terminal.admission.terms.min_rate_bps, event});
}

void record_answer(GroupState& state, const Answer& answer, AdmissionEvent event) {
  state.context.get_history().add_record(AdmissionRecord{
      state.now, answer.user, answer.sequence, answer.min_rate_bps, event, answer.reason});
}

void start_sequence(AdmissionState& admission, Phase phase) {
  ++admission.sequence;
  admission.phase = phase;
  admission.awaits_answer = false;
  admission.suspended = false;
}

void finish_request(AdmissionState& admission, Phase phase, Time next_transmission) {
  admission.phase = phase;
  admission.awaits_answer = false;
  admission.last_answer_refused = phase == Phase::refused;
  admission.next_transmission = next_transmission;
}

void follow_redirect(GroupState& state, Terminal& terminal, RegionId region) {
  terminal.admission.region = region;
  if (terminal.admission.awaits_answer) terminal.admission.next_transmission = state.now;
  terminal.mark_changed(Priority::urgent);
}

}  // namespace

void start_request(GroupState& state, Terminal& terminal) {
  if (!terminal.is_active()) start_sequence(terminal.admission, Phase::requesting);
  terminal.admission.next_transmission = state.now;
}

void start_release(GroupState& state, Terminal& terminal) {
  start_sequence(terminal.admission, Phase::released);
  terminal.admission.next_transmission = state.now;
  record_event(state, terminal, AdmissionEvent::released);
}

AdmissionRequest transmit_request(GroupState& state, Terminal& terminal,
                                  const TerminalReport& report) {
  AdmissionState& admission = terminal.admission;
  if (admission.phase == Phase::refused) start_sequence(admission, Phase::requesting);
  const bool is_new_request = admission.phase == Phase::requesting && !admission.awaits_answer;
  if (is_new_request || admission.last_transmission == initial_time) {
    admission.region = state.network.get_tile_region(report.tile);
  }
  if (is_new_request) admission.first_transmission = state.now;
  admission.last_transmission = state.now;
  admission.next_transmission =
      state.now + (admission.awaits_answer ? retransmission_timeout : first_retransmission_timeout);
  admission.awaits_answer = true;
  state.schedule_review(terminal.user, admission.next_transmission);

  const bool is_release = admission.phase == Phase::released;
  if (!is_release) record_event(state, terminal, AdmissionEvent::request);
  return {report, admission.sequence, is_release, admission.terms};
}

bool is_request_overdue(const GroupState& state, const Terminal& terminal) {
  return terminal.admission.phase == Phase::requesting &&
         state.now >= terminal.admission.first_transmission + overdue_request_age;
}

void handle_request_receipt(const GroupState& state, Terminal& terminal, Time sent) {
  AdmissionState& admission = terminal.admission;
  if (admission.awaits_answer && admission.last_transmission == sent) {
    admission.next_transmission =
        sent + answer_timeout + state.leader_backlogs[to_index(admission.region)];
  }
}

void handle_leader_change(Terminal& terminal) {
  AdmissionState& admission = terminal.admission;
  if (!admission.awaits_answer) return;
  admission.next_transmission = std::min(
      admission.next_transmission, admission.last_transmission + first_retransmission_timeout);
}

void handle_answer(GroupState& state, Terminal& terminal, RegionId sender, const Answer& answer) {
  AdmissionState& admission = terminal.admission;
  const bool is_current = answer.sequence == admission.sequence;
  // No quorum stands behind this refusal, so it is void once any leader's answer has arrived.
  if (answer.reason == AdmissionReason::commit_timeout &&
      !(is_current && admission.phase == Phase::requesting)) {
    return record_answer(state, answer, AdmissionEvent::refused);
  }
  const bool is_applicable =
      is_current && (admission.phase == Phase::requesting || admission.phase == Phase::admitted);
  if (is_applicable &&
      (answer.kind == AnswerKind::admitted || answer.kind == AnswerKind::refused)) {
    admission.reason = answer.reason;
  }
  // A notice can overtake the acknowledgement. The leader repeats it once the terminal reports.
  const bool is_notice = answer.kind == AnswerKind::suspended || answer.kind == AnswerKind::resumed;
  if (is_notice && admission.phase == Phase::requesting) return;
  switch (answer.kind) {
    case AnswerKind::admitted:
      record_answer(state, answer, AdmissionEvent::admitted);
      if (is_applicable) finish_request(admission, Phase::admitted, infinite_time);
      break;
    case AnswerKind::refused:
      record_answer(state, answer, AdmissionEvent::refused);
      if (is_applicable) {
        finish_request(admission, Phase::refused, state.now + answer.retry_after_ms * 1ms);
      }
      break;
    case AnswerKind::released:
      if (is_current && admission.phase == Phase::released) {
        finish_request(admission, Phase::released, infinite_time);
      }
      break;
    case AnswerKind::suspended:
      record_answer(state, answer, AdmissionEvent::suspended);
      if (is_applicable) admission.suspended = true;
      break;
    case AnswerKind::resumed:
      record_answer(state, answer, AdmissionEvent::resumed);
      if (is_applicable) admission.suspended = false;
      break;
    case AnswerKind::redirected:
      if (sender == admission.region) follow_redirect(state, terminal, answer.region);
      break;
  }
  state.request_review(terminal.user, Priority::routine);
}

void record_admission_state(GroupState& state, const Terminal& terminal) {
  const AdmissionState& admission = terminal.admission;
  Answer answer{.user = terminal.user,
                .sequence = admission.sequence,
                .reason = admission.reason,
                .min_rate_bps = admission.terms.min_rate_bps};
  if (admission.phase == Phase::released)
    return record_event(state, terminal, AdmissionEvent::released);
  if (admission.phase == Phase::admitted) record_answer(state, answer, AdmissionEvent::admitted);
  if (admission.phase == Phase::refused) record_answer(state, answer, AdmissionEvent::refused);
  answer.reason = AdmissionReason::no_capacity;
  if (admission.suspended) record_answer(state, answer, AdmissionEvent::suspended);
  if (admission.awaits_answer) record_event(state, terminal, AdmissionEvent::request);
}

}  // namespace skylease::terminal

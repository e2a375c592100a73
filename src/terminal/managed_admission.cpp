#include "terminal/managed_admission.hpp"

namespace skylease::terminal {
namespace {

/// The path to the registry's leader is reliable, so a repeat only serves a new leader, or states
/// another position or loss.
constexpr Duration managed_repeat_interval = 500ms;
constexpr std::uint32_t timeout_retry_after_ms = 1000;

bool awaits_decision(const Terminal& terminal) {
  return terminal.admission.phase == Phase::requesting || terminal.admission.is_changing;
}

}  // namespace

bool ManagedAdmissions::assign_request(Terminal& terminal, std::uint32_t sequence, RegionId region,
                                       const ServiceTerms& terms) {
  AdmissionState& admission = terminal.admission;
  if (sequence <= admission.sequence) return false;
  // The registry sends a reduction without a transmission, and a refusal can leave it in force.
  if (admission.is_changing && admission.transmitted_sequence != admission.sequence)
    client_.record_event(terminal, AdmissionEvent::request);
  admission.sequence = sequence - 1;
  if (terminal.is_admitted() || admission.phase == Phase::requesting) {
    client_.start_change(terminal, terms);
  } else {
    admission.phase = Phase::inactive;
    admission.terms = terms;
    client_.start_request(terminal);
  }
  if (!terminal.is_admitted()) admission.region = region;
  admission.is_bound = true;
  return true;
}

void ManagedAdmissions::assign_release(Terminal& terminal, std::uint32_t sequence) {
  if (sequence <= terminal.admission.sequence) return;
  terminal.admission.sequence = sequence - 1;
  terminal.admission.is_bound = false;
  client_.start_release(terminal);
}

void ManagedAdmissions::assign_decision(Terminal& terminal, RegionId region, const Answer& answer) {
  AdmissionState& admission = terminal.admission;
  assign_request(terminal, answer.sequence, region, answer.terms);
  if (answer.sequence != admission.sequence || !terminal.is_active()) return;
  const bool is_known = answer.kind == AnswerKind::admitted
                            ? terminal.is_admitted() && admission.terms == answer.terms
                            : admission.phase == Phase::refused;
  if (is_known && !awaits_decision(terminal)) return;
  if (answer.kind == AnswerKind::refused) admission.is_changing = false;
  accept_decision(terminal, region, answer);
  terminal.mark_changed(Priority::routine);
}

void ManagedAdmissions::accept_decision(Terminal& terminal, RegionId region, const Answer& answer) {
  AdmissionState& admission = terminal.admission;
  if (awaits_decision(terminal) &&
      std::exchange(admission.transmitted_sequence, admission.sequence) != admission.sequence) {
    client_.record_event(terminal, AdmissionEvent::request);
  }
  admission.region = region;
  // The registry, not the terminal, repeats terms that a ledger has lost.
  admission.may_have_outdated_terms = true;
  client_.handle_answer(terminal, region, answer);
}

void ManagedAdmissions::handle_radio_answer(Terminal& terminal, RegionId sender, Answer answer) {
  AdmissionState& admission = terminal.admission;
  // A host that is cut off from the registry learns of later generations from the region.
  if (answer.sequence > admission.sequence) {
    if (!terminal.is_admitted()) return;
    if (answer.kind == AnswerKind::unknown || answer.kind == AnswerKind::released)
      return assign_release(terminal, answer.sequence);
    if (answer.kind == AnswerKind::refused) return;
    if (answer.kind == AnswerKind::redirected) answer.sequence = admission.sequence;
    assign_request(terminal, answer.sequence, sender, answer.terms);
  }
  const bool is_decision =
      answer.sequence == admission.sequence && answer.reason != AdmissionReason::commit_timeout &&
      (answer.kind == AnswerKind::admitted || answer.kind == AnswerKind::refused);
  // The registry decides what follows if a ledger has lost the user and refuses it.
  if (answer.kind == AnswerKind::refused && terminal.is_admitted()) return;
  if (is_decision && (awaits_decision(terminal) || admission.awaits_answer))
    return accept_decision(terminal, sender, answer);
  if (is_decision && terminal.is_admitted() && answer.terms != admission.terms) return;
  client_.handle_answer(terminal, sender, answer);
}

void ManagedAdmissions::request_measurement(Terminal& terminal) {
  if (terminal.admission.next_transmission != infinite_time) return;
  users_to_measure_.insert(terminal.user);
  terminal.admission.next_transmission = clock_.get_time();
}

void ManagedAdmissions::forward_request(Terminal& terminal, const TerminalReport& report,
                                        std::uint64_t report_version, AccessNodeId node) {
  AdmissionState& admission = terminal.admission;
  const bool is_measurement = users_to_measure_.erase(terminal.user) > 0 &&
                              terminal.is_admitted() && !awaits_decision(terminal);
  if (!terminal.is_active() || is_measurement) {
    admission.next_transmission = infinite_time;
    // With `keeps_terms`, the registry also passes it on for a request that is decided.
    if (is_measurement)
      forwarder_({{.report = report, .sequence = admission.sequence, .keeps_terms = true},
                  report_version,
                  node});
    return;
  }
  // The registry repeats a refused request under a new number, unless it has missed the refusal.
  if (admission.phase == Phase::refused) {
    admission.next_transmission = clock_.get_time() + managed_request_timeout;
    return forwarder_({{report, admission.sequence}, report_version, node});
  }
  forwarder_({client_.transmit_request(terminal, report), report_version, node});
  admission.next_transmission = clock_.get_time() + managed_repeat_interval;
  if (!awaits_decision(terminal) ||
      clock_.get_time() < admission.first_transmission + managed_request_timeout) {
    return;
  }
  client_.handle_answer(terminal, admission.region,
                        {.user = terminal.user,
                         .sequence = admission.sequence,
                         .kind = AnswerKind::refused,
                         .reason = AdmissionReason::commit_timeout,
                         .retry_after_ms = timeout_retry_after_ms});
}

}  // namespace skylease::terminal

#include "controller/change_service.hpp"

namespace skylease::controller {
namespace {

bool has_dedicated_copy(const ServiceTerms& terms) {
  return terms.protection == Protection::dedicated && terms.max_links > 1;
}

}  // namespace

bool is_increase(const ServiceTerms& current, const ServiceTerms& requested) {
  return requested.min_rate_bps > 0 &&
         (requested.min_rate_bps > current.min_rate_bps ||
          requested.max_links < current.max_links ||
          (has_dedicated_copy(requested) && !has_dedicated_copy(current)) ||
          (requested.require_protection && !current.require_protection));
}

void ChangeService::decide_increase(Proposal& proposal, const AdmissionVerdict& verdict,
                                    Epoch epoch) {
  if (!verdict.admitted) return refuse_increase(proposal, verdict.reason);
  LedgerEntry& entry = proposal.entry;
  const std::uint32_t current_bps = environment_.ledger.find_entry(entry.user)->terms.min_rate_bps;
  entry.reason = verdict.reason;
  if (entry.terms.min_rate_bps <= current_bps) return proposals_.release_proposal(entry.user);
  // With its old rank, the added rate would preempt minimums that were admitted before it.
  entry.set_admission(std::max<Epoch>(epoch, entry.admission_epoch), entry.tile);
  ServiceTerms added_terms = entry.terms;
  if (added_terms.max_links > 1) added_terms.min_rate_bps -= current_bps;
  TerminalReport report = proposal.report;
  report.user = environment_.network.get_reservation_id(entry.user);
  report.demand_bps = 0;
  planner_.add_user(report, proposal.report_version, *proposal.uplink_node, added_terms,
                    scheduler::UserPhase::reserving);
}

void ChangeService::refuse_increase(Proposal& proposal, AdmissionReason reason) {
  LedgerEntry entry = *environment_.ledger.find_entry(proposal.entry.user);
  entry.sequence = proposal.entry.sequence;
  entry.change_refusal = reason;
  proposal.entry = entry;
  apply_terms(entry);
  proposals_.release_proposal(entry.user);
}

void ChangeService::apply_terms(const LedgerEntry& entry) {
  planner_.remove_user(environment_.network.get_reservation_id(entry.user));
  const scheduler::UserState* user = planner_.find_user(entry.user);
  if (user && user->terms != entry.terms) planner_.change_terms(entry.user, entry.terms);
  loads_.change_terms(entry.user, entry.terms);
}

}  // namespace skylease::controller

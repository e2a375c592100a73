#include "controller/change_service.hpp"

namespace skylease::controller {

void ChangeService::decide_increase(Proposal& proposal, const AdmissionVerdict& verdict,
                                    Epoch epoch) {
  if (!verdict.admitted) return refuse_increase(proposal, verdict.reason);
  LedgerEntry& entry = proposal.entry;
  const ServiceTerms& current = environment_.ledger.find_entry(entry.user)->terms;
  const std::uint32_t current_bps = current.min_rate_bps;
  entry.reason = verdict.reason;
  // With its old rank, the added rate would preempt minimums that were admitted before it was sold.
  if (raises_minimum(current, entry.terms)) {
    entry.set_admission_epoch(
        std::max<Epoch>(proposal.get_decision_epoch(epoch), entry.admission_epoch));
  }
  if (entry.terms.min_rate_bps <= current_bps) return proposals_.release_proposal(entry.user);
  proposal.stage = Proposal::Stage::reserving;
  reserve_rate(proposal, entry.terms.min_rate_bps - (entry.terms.max_links > 1 ? current_bps : 0));
}

void ChangeService::reserve_rate(const Proposal& proposal, std::uint32_t rate_bps) {
  ServiceTerms terms = proposal.entry.terms;
  // A part of a minimum has the same proportion between its directions.
  terms.uplink.other_min_bps =
      std::uint64_t{terms.uplink.other_min_bps} * rate_bps / terms.min_rate_bps;
  terms.min_rate_bps = rate_bps;
  TerminalReport report = proposal.report;
  report.user = environment_.network.get_reservation_id(proposal.entry.user);
  report.demand_bps = 0;
  planner_.remove_user(report.user);
  planner_.add_user(report, proposal.report_version, *proposal.uplink_node, terms,
                    scheduler::UserPhase::reserving);
}

const scheduler::PlannedLink* ChangeService::find_only_floor(UserId id) const {
  const scheduler::UserState* user = planner_.find_user(id);
  const auto carries_minimum = &scheduler::PlannedLink::carries_minimum;
  if (!user || std::ranges::count_if(user->links, carries_minimum) != 1) return nullptr;
  return &*std::ranges::find_if(user->links, carries_minimum);
}

bool ChangeService::is_reserved_beside_floor(UserId id) const {
  const scheduler::PlannedLink* floor = find_only_floor(id);
  const scheduler::UserState* reservation =
      planner_.find_user(environment_.network.get_reservation_id(id));
  if (!floor || !reservation) return false;
  const scheduler::PlannedLink* link = find_link(reservation->links, floor->node);
  return link && link->lease.beam == floor->lease.beam;
}

bool ChangeService::try_confirm_reservation(Proposal& proposal, bool is_reserved) {
  const LedgerEntry& entry = proposal.entry;
  if (is_reserved &&
      (proposal.stage == Proposal::Stage::reserving || is_reserved_beside_floor(entry.user)))
    return true;
  const std::uint32_t current_bps = environment_.ledger.find_entry(entry.user)->terms.min_rate_bps;
  if (entry.terms.max_links == 1 && current_bps > 0 &&
      proposal.stage == Proposal::Stage::reserving) {
    proposal.stage = Proposal::Stage::extending_floor;
    reserve_rate(proposal, entry.terms.min_rate_bps - current_bps);
    if (const scheduler::PlannedLink* floor = find_only_floor(entry.user)) {
      planner_.prefer_beam(environment_.network.get_reservation_id(entry.user), floor->node,
                           floor->lease.beam);
    }
  } else {
    refuse_increase(proposal, AdmissionReason::no_capacity);
  }
  return false;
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

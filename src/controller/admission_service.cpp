#include "controller/admission_service.hpp"

namespace skylease::controller {
namespace {

/// A wait for a hold has no limit, so the terminal can have moved, or can want something else.
bool is_replaced(const Proposal& pending, const AdmissionRequest& request,
                 const RequestOrigin& origin) {
  const bool has_moved =
      request.sequence == pending.entry.sequence && pending.stage <= Proposal::Stage::evaluating &&
      origin.version > pending.report_version && request.report.tile != pending.report.tile;
  return !pending.is_decided() && (request.sequence > pending.entry.sequence || has_moved);
}

}  // namespace

void AdmissionService::handle_blocked_requests() {
  for (const auto& [user, blocked] : std::exchange(blocked_requests_, {})) {
    if (proposals_.contains(user)) {
      blocked_requests_.emplace(user, blocked);
    } else {
      handle_request(blocked.first, blocked.second);
    }
  }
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
  users_.send_committed_answer(*committed, origin.node, request.keeps_terms);
  return true;
}

void AdmissionService::handle_request(const AdmissionRequest& request,
                                      const RequestOrigin& origin) {
  const UserId user = request.report.user;
  if (!request.release && planner_.find_user(user))
    users_.apply_report(request.report, origin.version, origin.node);
  if (try_repeat_answer(request, origin)) return;
  if (const Proposal* pending = proposals_.find_proposal(user);
      pending && is_replaced(*pending, request, origin)) {
    evaluator_.cancel_proposal(user);
  }
  const LedgerEntry* committed = transfers_.find_current_entry(user, request.sequence);
  const bool is_transferred = committed && committed->state == LedgerState::transferred;
  // A release follows the transfer to the other region, but this one's leases need not wait.
  if (request.release &&
      (is_transferred || (committed && committed->state == LedgerState::transferring))) {
    planner_.remove_user(user);
  }
  if (is_transferred && request.sequence == committed->sequence) {
    return users_.send_redirect(*committed, request.sequence, origin.node);
  }
  // No decision is possible before the ledger is complete. The terminal repeats the request.
  const bool is_ledger_complete = environment_.replica.has_applied_earlier_terms();
  if (request.release && (!is_ledger_complete || proposals_.contains(user))) {
    anticipate_release(user, request.sequence);
    // A registry that is restored meanwhile would never repeat it.
    if (origin.is_from_registry)
      blocked_requests_.insert_or_assign(user, std::pair(request, origin));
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
    // The user can have returned under another leader. A commit rules that out.
    proposal.redirected_sequence = request.sequence;
    proposal.entry.redirected_sequence = std::max(committed->redirected_sequence, request.sequence);
    return proposals_.submit_proposal(proposal);
  }
  proposal.confirmed_epoch = origin.confirmed_epoch;
  proposal.entry.sequence = request.sequence;
  proposal.entry.change_refusal = AdmissionReason::none;
  const bool is_admitted = committed && committed->is_served();
  if (is_admitted && !request.release && !request.keeps_terms && committed->terms != request.terms)
    proposal.kind = Proposal::Kind::change;
  if (committed && committed->state == LedgerState::transferring) {
    // The destination may already own the user. The terminal's next attempt is redirected.
    if (request.release) users_.stop_serving(user);
  } else if (request.release) {
    proposal.entry.state = LedgerState::released;
    proposal.entry.reason = AdmissionReason::none;
    proposals_.submit_proposal(proposal);
  } else if (is_admitted &&
             !(proposal.is_change() && is_increase(committed->terms, request.terms))) {
    if (proposal.is_change()) proposal.entry.terms = request.terms;
    if (proposal.entry.terms.min_rate_bps == 0) proposal.entry.reason = AdmissionReason::none;
    proposals_.submit_proposal(proposal);
  } else if (!is_admitted && proposals_.is_full()) {
    evaluator_.send_timeout(user, request.sequence, origin.node);
  } else {
    evaluator_.start_evaluation(proposal, request.terms);
  }
}

void AdmissionService::anticipate_release(UserId user, std::uint32_t sequence) {
  const auto is_ended = [&](const LedgerEntry& entry) {
    return entry.state == LedgerState::admitted && entry.sequence < sequence;
  };
  if (proposals_.contains(user)) {
    Proposal& pending = proposals_.get_proposal(user);
    if ((!pending.uplink_node && pending.kind != Proposal::Kind::location_update) ||
        pending.entry.sequence > sequence) {
      return;
    }
    if (is_ended(pending.entry)) pending.stage = Proposal::Stage::outdated;
  }
  const LedgerEntry* entry = environment_.replica.has_applied_earlier_terms()
                                 ? nullptr
                                 : users_.find_unapplied_entry(user);
  if (!entry) entry = environment_.ledger.find_entry(user);
  if (entry && is_ended(*entry)) planner_.remove_user(user);
}

void AdmissionService::handle_commit(const LedgerEntry& entry) {
  holds_.end_request(entry.user);
  users_.handle_commit(entry, proposals_.take_proposal(entry.user));
}

}  // namespace skylease::controller

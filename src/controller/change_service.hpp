// Decides the requests of admitted users for other terms. See docs/admission.md.
#pragma once

#include "controller/load_registry.hpp"
#include "controller/proposal_queue.hpp"
#include "scheduler/planner.hpp"

namespace skylease::controller {

/// True if `requested` can need capacity or geometry that `current` does not.
bool is_increase(const ServiceTerms& current, const ServiceTerms& requested);

/// The user keeps its leases throughout. An increase reserves units under the user's reservation
/// identifier, as a new admission does under the user's own.
class ChangeService {
 public:
  ChangeService(const Environment& environment, scheduler::Planner& planner, LoadRegistry& loads,
                ProposalQueue& proposals)
      : environment_(environment), planner_(planner), loads_(loads), proposals_(proposals) {}

  /// Continues the held `proposal` of an increase with the forecast's verdict.
  void decide_increase(Proposal& proposal, const AdmissionVerdict& verdict, Epoch epoch);
  /// Proposes the user's committed terms under the sequence number of the held `proposal`.
  void refuse_increase(Proposal& proposal, AdmissionReason reason);
  /// Makes the planner and the forecast use the terms of the committed `entry`.
  void apply_terms(const LedgerEntry& entry);

 private:
  const Environment& environment_;
  scheduler::Planner& planner_;
  LoadRegistry& loads_;
  ProposalQueue& proposals_;
};

}  // namespace skylease::controller

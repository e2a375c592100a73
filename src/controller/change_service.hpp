// Decides the requests of admitted users for other terms. See journal/service-classes.md.
#pragma once

#include "controller/load_registry.hpp"
#include "controller/proposal_queue.hpp"
#include "protocol/term_changes.hpp"
#include "scheduler/planner.hpp"

namespace skylease::controller {

/// The user keeps its leases throughout. An increase reserves units under the user's reservation
/// identifier, as a new admission does under the user's own.
class ChangeService {
 public:
  ChangeService(const Environment& environment, scheduler::Planner& planner, LoadRegistry& loads,
                ProposalQueue& proposals)
      : environment_(environment), planner_(planner), loads_(loads), proposals_(proposals) {}

  /// Continues the held `proposal` of an increase with the registry's verdict.
  void decide_increase(Proposal& proposal, const AdmissionVerdict& verdict, Epoch epoch);
  /// Takes the result of the increase's reservation. Returns false after a refusal, or after
  /// another attempt: a single link that finds no room for its whole rate can still extend its
  /// floor.
  bool try_confirm_reservation(Proposal& proposal, bool is_reserved);
  /// Proposes the user's committed terms under the sequence number of the held `proposal`.
  void refuse_increase(Proposal& proposal, AdmissionReason reason);
  /// Makes the planner and the forecast use the terms of the committed `entry`.
  void apply_terms(const LedgerEntry& entry);

 private:
  /// Returns null unless exactly one link carries the minimum of `id`.
  const scheduler::PlannedLink* find_only_floor(UserId id) const;
  void reserve_rate(const Proposal& proposal, std::uint32_t rate_bps);
  /// True if the user has one floor, and its reservation has a lease on the same beam.
  bool is_reserved_beside_floor(UserId id) const;

  const Environment& environment_;
  scheduler::Planner& planner_;
  LoadRegistry& loads_;
  ProposalQueue& proposals_;
};

}  // namespace skylease::controller

#pragma once

#include "registry/hold_service.hpp"
#include "registry/ledger_auditor.hpp"
#include "registry/query_service.hpp"
#include "registry/specification_service.hpp"
#include "registry/takeover_service.hpp"

namespace skylease::registry {

/// The state and work of a ready leader in one term.
class Leadership {
 public:
  Leadership(const Environment& environment, bool is_first_start);

  Term get_term() const { return term_; }
  /// True once the table has an entry of this term. Until then, calls are rejected.
  bool is_serving() const { return environment_.table.get_cursor().term() == term_; }
  /// Requires `is_serving()`. Returns false if `call` is invalid, or not allowed for its caller.
  bool handle_call(const rpc::Ticket& ticket, const wire::RegistryCall& call);
  void handle_row(const wire::Customer& row) {
    feed_.handle_row(row);
    driver_.handle_row(row);
    bookings_.handle_row(row);
  }
  void handle_outcome(Outcome outcome) { proposals_.handle_outcome(outcome); }
  /// Call after each event of the replica or the endpoint.
  void finish_event();
  void handle_timer();
  Time get_next_timer() const { return next_timer_; }

  HoldService& get_holds() { return holds_; }
  const LedgerAuditor& get_auditor() const { return auditor_; }
  const Importer& get_importer() const { return importer_; }

 private:
  const Environment& environment_;
  Term term_ = environment_.replica.get_term();
  ProposalQueue proposals_{environment_};
  SpecificationService specification_{environment_, proposals_};
  RegionClients regions_{environment_};
  Importer importer_{environment_, proposals_, regions_};
  HostFeed feed_{environment_, proposals_, importer_};
  TakeoverService takeovers_{environment_, proposals_, feed_};
  QueryService queries_{environment_, proposals_, feed_};
  BottleneckTable bottlenecks_;
  RequestDriver driver_{environment_, proposals_, feed_, regions_, bottlenecks_};
  LedgerAuditor auditor_{environment_, proposals_, regions_, driver_};
  BookingService bookings_{environment_, proposals_, feed_};
  HoldService holds_;
  Time last_timer_ = environment_.get_time();
  Time next_timer_ = last_timer_;
};

}  // namespace skylease::registry

// Plans the common cases without the allocator: a best-effort user that is idle or needs one beam,
// and a change of the demand above a minimum.
#pragma once

#include "scheduler/allocator.hpp"

namespace skylease::scheduler {

class FastPath {
 public:
  FastPath(const Tunables& tunables, const Policy& policy, CandidateFinder& finder,
           std::vector<NodeLoad>& nodes)
      : tunables_(tunables), policy_(policy), finder_(finder), nodes_(nodes) {}

  /// Changes the leases of `user`, whose tile table is that of `epoch`. Returns
  /// false, and changes no lease, if the user needs the allocator: for a minimum, a handover, a
  /// split, a last resort, or an optional move while `may_move` is set.
  bool try_plan_user(UserState& user, bool may_move, Epoch epoch, PassNumber pass);
  /// Returns that of the user who was planned last.
  const LeaseValidity& get_validity() const { return validity_; }
  /// Changes the cap of a minimum whose report changed only its demand; its review stays as
  /// scheduled. Returns false, and changes nothing, if the user needs the allocator.
  bool try_change_cap(UserState& user);

 private:
  class Attempt;

  bool try_stop_traffic(UserState& user, Epoch epoch);

  const Tunables& tunables_;
  const Policy& policy_;
  CandidateFinder& finder_;
  std::vector<NodeLoad>& nodes_;
  LeaseValidity validity_;
};

}  // namespace skylease::scheduler

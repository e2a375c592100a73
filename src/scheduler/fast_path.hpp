// Plans the common case without the allocator: a best-effort user that is idle or needs one beam.
#pragma once

#include <optional>

#include "scheduler/allocator.hpp"

namespace skylease::scheduler {

class FastPath {
 public:
  FastPath(const Tunables& tunables, const Policy& policy, CandidateFinder& finder,
           std::span<NodeLoad> nodes)
      : tunables_(tunables), policy_(policy), finder_(finder), nodes_(nodes) {}

  /// Changes the leases of `user`, whose tile table is that of `epoch`. Returns
  /// nothing, and changes no lease, if the user needs the allocator: for a minimum, a handover, a
  /// split, a last resort, or an optional move while `may_move` is set.
  std::optional<LeaseValidity> try_plan_user(UserState& user, bool may_move, Epoch epoch,
                                             PassNumber pass);

 private:
  class Attempt;

  const Tunables& tunables_;
  const Policy& policy_;
  CandidateFinder& finder_;
  std::span<NodeLoad> nodes_;
};

}  // namespace skylease::scheduler

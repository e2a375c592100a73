// Makes the membership of a Raft group follow the layout. See journal/growth.md.
#pragma once

#include <optional>

#include "membership/layout.pb.h"
#include "raft/replica.hpp"
#include "topology/network.hpp"

namespace skylease {

class MemberReplacer {
 public:
  /// `address` runs `replica`, whose members are laid out as the replicas of `region`.
  MemberReplacer(const Network& network, RegionId region, NodeAddress address,
                 raft::Replica& replica)
      : network_(network), region_(region), address_(address), replica_(replica) {}

  /// Makes a leader replace the members whose replacements are due in `epoch`. If
  /// `is_group_unused`, the group is created with those replacements.
  void request_replacements(Epoch epoch, bool is_group_unused, Time now) const;
  /// Adopts the approvals of `query`. The answer has only the committed members.
  wire::LayoutAnswer answer_query(const wire::LayoutQuery& query);

 private:
  const Network& network_;
  RegionId region_;
  NodeAddress address_;
  raft::Replica& replica_;
  /// Absent in `run` and `simulate`, where the scenario schedules all replacements.
  std::optional<wire::ControllerList> approved_replacements_;
};

}  // namespace skylease

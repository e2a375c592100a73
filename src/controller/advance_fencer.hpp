// Gives the region's term to the access nodes that its users can reach within a token's lifetime,
// so that they can grant claims while no controller runs. See journal/leases-and-fencing.md.
#pragma once

#include "controller/load_registry.hpp"
#include "controller/session_table.hpp"
#include "topology/area_coverage.hpp"

namespace skylease::controller {

class AdvanceFencer {
 public:
  AdvanceFencer(Environment& environment, const LoadRegistry& loads, SessionTable& sessions);

  /// Visits the next nodes, with bounded work. Requires a leader that has loaded its users.
  void handle_timer(Epoch epoch);
  void handle_receipt(AccessNodeId node, GatewayId gateway, const wire::FenceReceipt& receipt);

 private:
  struct Target {
    Time fence_time = Time::min();
    Time coverage_test_time = Time::min();
    /// The node stays away from this many leading `areas_`, until the next coverage test.
    std::size_t uncovered_area_count = 0;
    /// Of a node without a term. This leader saw it before it requested `confirmation_round`.
    std::uint64_t incarnation = 0;
    std::uint64_t confirmation_round = 0;
    std::uint32_t unanswered_count = 0;
    std::optional<GatewayId> gateway;  ///< Of the receipt of the last fence.
  };

  Target& get_target(AccessNodeId node);
  void add_new_areas();
  void send_fence(AccessNodeId node, Epoch epoch);

  Environment& environment_;
  const LoadRegistry& loads_;
  SessionTable& sessions_;
  std::vector<Target> targets_;  ///< By node.
  std::size_t next_index_ = 0;
  Time next_step_time_;
  std::vector<UserArea> areas_;
};

}  // namespace skylease::controller

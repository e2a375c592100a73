// Updates the mark `unprotected` of all minimums after access nodes were added or retired.
#pragma once

#include "controller/rank_reviewer.hpp"

namespace skylease::controller {

class ProtectionSweeper {
 public:
  ProtectionSweeper(const Environment& environment, const scheduler::Planner& planner,
                    const LoadRegistry& loads, RankReviewer& ranks)
      : environment_(environment), planner_(planner), loads_(loads), ranks_(ranks) {}

  /// Call once per epoch. Queues a bounded number of reviews.
  void continue_sweep(Epoch epoch);

 private:
  /// Returns true if the satellites or the usable cells have changed since the last call.
  bool update_access_nodes();
  /// True if a cell over `user` has a successor that starts after `epoch`, which causes a sweep.
  bool awaits_cell(const scheduler::UserState& user, Epoch epoch) const;
  std::vector<Epoch> list_satellite_end_epochs() const;

  const Environment& environment_;
  const scheduler::Planner& planner_;
  const LoadRegistry& loads_;
  RankReviewer& ranks_;
  std::uint32_t network_revision_ = environment_.network.revision;
  std::vector<Epoch> satellite_end_epochs_ = list_satellite_end_epochs();
  std::uint64_t cell_revision_ = 0;
  std::vector<UserId> remaining_users_;
};

}  // namespace skylease::controller

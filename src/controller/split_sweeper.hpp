// Transfers the users whose tiles a split gave to another region. See journal/growth.md.
#pragma once

#include <set>

#include "controller/transfer_service.hpp"
#include "scheduler/planner.hpp"

namespace skylease::controller {

/// Scans the ledger at a fixed pace, once for each split. All progress is in the
/// ledger, so a new leader only scans again.
class SplitSweeper {
 public:
  SplitSweeper(const Environment& environment, const scheduler::Planner& planner,
               TransferService& transfers)
      : environment_(environment), planner_(planner), transfers_(transfers) {}

  void begin_epoch(Epoch epoch);
  void handle_commit(const LedgerEntry& entry);
  /// Whether a region that was split from this one has not got all of its users yet.
  bool is_splitting() const;
  /// Estimates the admitted users per tile from a sample, without those that a split takes.
  std::map<TileId, std::uint32_t> estimate_tile_users() const;

 private:
  struct Pass {
    std::size_t entry_count = 0;
    std::size_t entries_per_epoch = 0;
    std::size_t remaining_entry_count = 0;
  };

  std::size_t count_children(Epoch epoch) const;
  /// Begins a pass for each child that has become active. Earlier passes keep their pace.
  void begin_passes(Epoch epoch);
  bool try_transfer_user(const LedgerEntry& entry);

  const Environment& environment_;
  const scheduler::Planner& planner_;
  TransferService& transfers_;
  std::set<RegionId> scanned_children_;  ///< Whose pass has begun.
  std::map<Epoch, Pass> passes_;         ///< By the epoch in which they are due to end.
  std::vector<UserId> late_users_;  ///< The pass can have missed these, which were being committed.
};

}  // namespace skylease::controller

// Moves the admission of a user that crossed a region border, or whose tile was split off. The
// source commits `transferring`, the destination commits `admitted`, and then the source commits
// `transferred`. Every message can be repeated, because the destination accepts only a version
// above the one that it has.
#pragma once

#include <map>

#include "controller/proposal_queue.hpp"

namespace skylease::controller {

class TransferService {
 public:
  TransferService(Environment& environment, ProposalQueue& proposals)
      : environment_(environment), proposals_(proposals) {}

  /// Begins a transfer if `report`, the user's latest, is from a tile of another region.
  void handle_report(const TerminalReport& report);
  RegionId find_owner(TileId tile) const;
  void handle_transfer(RegionId source, std::span<const LedgerEntry> entries);
  void handle_receipt(RegionId destination, std::span<const LedgerEntry> entries);
  void handle_commit(const LedgerEntry& entry);
  /// Offers the unconfirmed transfers to their destinations.
  void begin_epoch(Epoch epoch);
  /// Whether a transfer is unconfirmed that only a split can have caused.
  bool has_stationary_transfer() const;

 private:
  Environment& environment_;
  ProposalQueue& proposals_;
  Epoch epoch_ = 0;
  /// When each user in the state `transferring` is offered next.
  std::map<UserId, Epoch> offer_epochs_;
};

}  // namespace skylease::controller

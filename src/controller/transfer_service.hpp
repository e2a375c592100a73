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
  bool owns_tile(TileId tile) const { return find_owner(tile) == environment_.region; }
  /// Proposes a redirect to the owner of the request's tile, for a user that no region holds.
  void redirect_request(Proposal proposal);
  /// Returns the user's committed entry, or null if it has none or an obsolete redirect.
  const LedgerEntry* find_current_entry(UserId user) const;
  /// The same for the request `sequence`. A redirect stays in force for each number that it can
  /// have answered, because another region can have decided or released that request.
  const LedgerEntry* find_current_entry(UserId user, std::uint32_t sequence) const;
  /// Sends a committed `transferred` entry to its destination, in the next `send_redirect_notices`.
  /// A redirect that the destination has for the user is obsolete unless it has a higher version.
  void queue_redirect_notice(const LedgerEntry& entry);
  void send_redirect_notices();
  void handle_transfer(RegionId source, std::span<const LedgerEntry> entries);
  void handle_receipt(RegionId destination, std::span<const LedgerEntry> entries);
  void handle_commit(const LedgerEntry& entry);
  /// Offers the unconfirmed transfers to their destinations.
  void begin_epoch(Epoch epoch);
  /// Whether a transfer is unconfirmed that only a split can have caused.
  bool has_stationary_transfer() const;

 private:
  using EntriesByRegion = std::map<RegionId, std::vector<LedgerEntry>>;

  RegionId find_owner(TileId tile) const;
  /// Gives `entry` the location in `report`, the owner of that tile, and a new version.
  void set_destination(LedgerEntry& entry, const TerminalReport& report) const;
  void handle_redirect_notice(const LedgerEntry& notice);
  void send_entries(const EntriesByRegion& entries) const;

  Environment& environment_;
  ProposalQueue& proposals_;
  Epoch epoch_ = 0;
  /// When each user in the state `transferring` is offered next.
  std::map<UserId, Epoch> offer_epochs_;
  EntriesByRegion redirect_notices_;
  /// The versions of the `transferred` entries that a notice has made obsolete.
  std::map<UserId, std::pair<std::uint32_t, std::uint32_t>> obsolete_redirects_;
};

}  // namespace skylease::controller

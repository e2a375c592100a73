#include "controller/transfer_service.hpp"

#include "core/timing.hpp"

namespace skylease::controller {

RegionId TransferService::find_owner(TileId tile) const {
  // A new region can get users from its parent before it learns of, or reaches, its first epoch.
  const RegionId owner = environment_.network.get_tile_region(tile, epoch_);
  const bool is_early = environment_.network.descends_from(environment_.region, owner) &&
                        environment_.network.descends_from(
                            environment_.network.get_tile_region(tile), environment_.region);
  return is_early ? environment_.region : owner;
}

void TransferService::handle_report(const TerminalReport& report) {
  const RegionId region = find_owner(report.tile);
  if (region == environment_.region || proposals_.contains(report.user) ||
      !environment_.replica.has_applied_earlier_terms()) {
    return;
  }
  const LedgerEntry* committed = environment_.ledger.find_entry(report.user);
  if (!committed || committed->state != LedgerState::admitted) return;
  LedgerEntry entry = *committed;
  entry.state = LedgerState::transferring;
  entry.destination = region;
  ++entry.transfer_count;
  entry.set_report(report);
  proposals_.submit_proposal({entry});
}

void TransferService::handle_transfer(RegionId source, std::span<const LedgerEntry> entries) {
  wire::Message message;
  PackedValues& receipts = *message.mutable_transfer_receipt()->mutable_entries();
  for (LedgerEntry entry : entries) {
    const LedgerEntry* committed = environment_.ledger.find_entry(entry.user);
    if (committed && committed->get_version() >= entry.get_version()) {
      append_row(receipts, entry);
    } else if (!proposals_.contains(entry.user)) {
      entry.state = LedgerState::admitted;
      proposals_.submit_proposal({entry, std::nullopt, entry.make_report()});
    }
  }
  if (!receipts.empty()) environment_.send_to_region(source, message);
}

void TransferService::handle_receipt(RegionId destination, std::span<const LedgerEntry> entries) {
  for (const LedgerEntry& received : entries) {
    if (!offer_epochs_.contains(received.user) || proposals_.contains(received.user)) continue;
    LedgerEntry entry = *environment_.ledger.find_entry(received.user);
    if (entry.get_version() != received.get_version() || entry.destination != destination) continue;
    entry.state = LedgerState::transferred;
    proposals_.submit_proposal({entry});
    ++environment_.counters.transfers;
  }
}

void TransferService::handle_commit(const LedgerEntry& entry) {
  if (entry.state == LedgerState::transferring) {
    offer_epochs_[entry.user] = std::numeric_limits<Epoch>::min();
  } else {
    offer_epochs_.erase(entry.user);
  }
}

bool TransferService::has_stationary_transfer() const {
  return std::ranges::any_of(offer_epochs_, [&](const auto& offer) {
    return !environment_.ledger.find_entry(offer.first)->moving;
  });
}

void TransferService::begin_epoch(Epoch epoch) {
  epoch_ = epoch;
  std::map<RegionId, std::vector<LedgerEntry>> offers;
  for (auto& [user, offer_epoch] : offer_epochs_) {
    if (offer_epoch > epoch) continue;
    offer_epoch = epoch + offer_interval_epochs;
    const LedgerEntry& entry = *environment_.ledger.find_entry(user);
    offers[entry.destination].push_back(entry);
  }
  for (const auto& offer : offers) {
    wire::Message message;
    split_rows(offer.second, *message.mutable_transfer()->mutable_entries(),
               [&] { environment_.send_to_region(offer.first, message); });
  }
}

}  // namespace skylease::controller

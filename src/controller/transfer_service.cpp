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
  if (owns_tile(report.tile) || proposals_.contains(report.user) ||
      !environment_.replica.has_applied_earlier_terms()) {
    return;
  }
  const LedgerEntry* committed = environment_.ledger.find_entry(report.user);
  if (!committed || committed->state != LedgerState::admitted) return;
  LedgerEntry entry = *committed;
  entry.state = LedgerState::transferring;
  set_destination(entry, report);
  proposals_.submit_proposal({entry});
}

void TransferService::set_destination(LedgerEntry& entry, const TerminalReport& report) const {
  entry.destination = find_owner(report.tile);
  // A region that has lost its log counts from 0 again. The epoch keeps versions from repeating.
  entry.transfer_count = std::max<Epoch>(entry.transfer_count + 1, epoch_);
  entry.set_report(report);
}

void TransferService::redirect_request(Proposal proposal) {
  proposal.entry.state = LedgerState::transferred;
  proposal.entry.reason = AdmissionReason::none;
  // The registry would charge those of the refused or released entry as a departing minimum.
  proposal.entry.terms = {};
  set_destination(proposal.entry, proposal.report);
  proposal.redirected_sequence = proposal.entry.sequence;
  proposals_.submit_proposal(proposal);
}

const LedgerEntry* TransferService::find_current_entry(UserId user) const {
  const LedgerEntry* entry = environment_.ledger.find_entry(user);
  const bool is_obsolete =
      entry && entry->state == LedgerState::transferred && obsolete_redirects_.contains(user);
  return is_obsolete ? nullptr : entry;
}

const LedgerEntry* TransferService::find_current_entry(UserId user, std::uint32_t sequence) const {
  const LedgerEntry* entry = environment_.ledger.find_entry(user);
  return entry && sequence <= std::max(entry->sequence, entry->redirected_sequence)
             ? entry
             : find_current_entry(user);
}

void TransferService::queue_redirect_notice(const LedgerEntry& entry) {
  redirect_notices_[entry.destination].push_back(entry);
}

void TransferService::send_redirect_notices() {
  send_entries(std::exchange(redirect_notices_, {}));
}

// Versions increase along a chain of redirects, so a cycle has a step at which they do not.
void TransferService::handle_redirect_notice(const LedgerEntry& notice) {
  const LedgerEntry* entry = environment_.ledger.find_entry(notice.user);
  if (entry && entry->state == LedgerState::transferred &&
      entry->get_version() <= notice.get_version()) {
    obsolete_redirects_[notice.user] = entry->get_version();
  }
}

void TransferService::handle_transfer(RegionId source, std::span<const LedgerEntry> entries) {
  wire::Message message;
  PackedValues& receipts = *message.mutable_transfer_receipt()->mutable_entries();
  for (LedgerEntry entry : entries) {
    const LedgerEntry* committed = environment_.ledger.find_entry(entry.user);
    if (entry.state == LedgerState::transferred) {
      handle_redirect_notice(entry);
    } else if (committed && committed->get_version() >= entry.get_version()) {
      append_row(receipts, entry);
    } else if (!proposals_.contains(entry.user)) {
      entry.state = LedgerState::admitted;
      proposals_.submit_proposal(
          {.entry = entry, .report = entry.make_report(), .kind = Proposal::Kind::arrival});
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
  const auto obsolete = obsolete_redirects_.find(entry.user);
  if (obsolete != obsolete_redirects_.end() &&
      (entry.state != LedgerState::transferred || entry.get_version() != obsolete->second)) {
    obsolete_redirects_.erase(obsolete);
  }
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
  EntriesByRegion offers;
  for (auto& [user, offer_epoch] : offer_epochs_) {
    if (offer_epoch > epoch) continue;
    offer_epoch = epoch + offer_interval_epochs;
    const LedgerEntry& entry = *environment_.ledger.find_entry(user);
    offers[entry.destination].push_back(entry);
  }
  send_entries(offers);
}

void TransferService::send_entries(const EntriesByRegion& entries) const {
  for (const auto& offer : entries) {
    wire::Message message;
    split_rows(offer.second, *message.mutable_transfer()->mutable_entries(),
               [&] { environment_.send_to_region(offer.first, message); });
  }
}

}  // namespace skylease::controller

// The replicated state of a region: the last answer that it gave each user.
#pragma once

#include <span>
#include <string>

#include "controller/block_deque.hpp"
#include "core/user_index_map.hpp"
#include "protocol/rows.hpp"

namespace skylease {
namespace controller {

enum class LedgerState : std::uint8_t {
  admitted,
  refused,
  released,
  transferring,  ///< Still served here, until `destination` has committed it.
  transferred,
};

struct LedgerEntry {
  UserId user{};
  std::uint32_t sequence = 0;
  std::uint32_t transfer_count = 0;
  LedgerState state = LedgerState::admitted;
  AdmissionReason reason = AdmissionReason::none;
  RegionId destination{};
  ServiceTerms terms;
  /// From the user's report at that time. A new leader plans with these until the next report.
  TileId tile{};
  float lat_deg = 0;
  float lon_deg = 0;
  float loss_db = 0;
  float rain_loss_db = 0;  ///< The further loss on satellite links. It counts only for a minimum.
  bool moving = false;
  /// Why the request `sequence` did not replace `terms`, or `none`.
  AdmissionReason change_refusal = AdmissionReason::none;
  /// When a leader admitted the user, or last raised its minimum. In a history, 0 means unknown.
  std::uint32_t admission_epoch = 0;

  bool is_served() const {
    return state == LedgerState::admitted || state == LedgerState::transferring;
  }
  /// Orders the entries of one user across regions.
  auto get_version() const { return std::pair(sequence, transfer_count); }
  void set_admission_epoch(Epoch epoch) { admission_epoch = std::max<Epoch>(epoch, 1); }
  void set_report(const TerminalReport& report);
  TerminalReport make_report() const;
};

/// Splits `entries` into Raft entries.
std::vector<std::string> encode_ledger_batches(std::span<const LedgerEntry> entries);
/// Decodes a Raft entry or a snapshot. Throws `std::runtime_error` on an unknown format.
std::vector<LedgerEntry> decode_ledger_batch(std::string_view bytes);

class Ledger {
 public:
  void store_entry(const LedgerEntry& entry);
  const LedgerEntry* find_entry(UserId user) const;
  void prefetch_index(UserId user) const { indexes_.prefetch_index(user); }
  const BlockDeque<LedgerEntry>& get_entries() const { return entries_; }
  /// These omit the users in transfer, whom two regions can have.
  std::size_t get_admitted_count() const { return admitted_count_; }
  std::size_t get_minimum_count() const { return minimum_count_; }
  void prefetch_entry(UserId user) const;
  std::vector<UserId> list_users() const { return indexes_.list_users(); }

  /// Encodes a few more entries, and returns true if the snapshot is up to date. Encoding a million
  /// at once would block a leader for longer than an epoch.
  bool continue_snapshot();
  /// Returns the snapshot of the current entries. Of several rows of one user, the last counts.
  std::string finish_snapshot();

 private:
  struct PartialSnapshot {
    std::string bytes;
    std::size_t encoded_count = 0;          ///< Of `entries_`.
    std::vector<LedgerEntry> pending_rows;  ///< Later changes of the encoded entries.
  };

  /// `weight` is 1 to add `entry` to the counts, and -1 to remove it.
  void count_entry(const LedgerEntry& entry, int weight);

  std::size_t admitted_count_ = 0;
  std::size_t minimum_count_ = 0;
  UserIndexMap indexes_;
  BlockDeque<LedgerEntry> entries_;
  PartialSnapshot snapshot_;
};

}  // namespace controller

SKYLEASE_DECLARE_ROW_CODEC(controller::LedgerEntry, 24);

}  // namespace skylease

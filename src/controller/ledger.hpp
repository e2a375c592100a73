// The replicated state of a region: the last answer that it gave each user.
#pragma once

#include <span>
#include <string>

#include "controller/block_deque.hpp"
#include "core/user_index_map.hpp"
#include "protocol/ledger_entry.hpp"

namespace skylease::controller {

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

}  // namespace skylease::controller

#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>

#include "protocol/charge_rows.hpp"
#include "registry/registry_log.pb.h"

namespace skylease::registry {

using ChargeKey = std::pair<RegionId, UserId>;

/// The replicated charges: one for each region that holds capacity for a user's minimum.
class ChargeTable {
 public:
  /// A small part of the table, so that no step copies or rehashes all of it.
  using Shard = boost::unordered_flat_map<ChargeKey, LedgerEntry>;
  static constexpr std::size_t shard_count = 256;

  /// Throws `std::runtime_error` if a row is invalid.
  void apply_changes(const wire::ChargeChanges& changes);
  const std::array<Shard, shard_count>& get_shards() const { return shards_; }
  std::size_t size() const { return size_; }
  /// False if the table can lack a charge in `term`: after an upgrade, a `recover` or a `restore`.
  bool is_complete(Term term) const;

  /// Encodes a few more rows, and returns true if none remain.
  bool continue_snapshot();
  /// Returns a part of a `RegistrySnapshot`.
  std::string finish_snapshot();

 private:
  std::array<Shard, shard_count> shards_;
  std::size_t size_ = 0;
  Term complete_term_ = 0;
  std::string partial_snapshot_;
  std::size_t encoded_shard_count_ = 0;
};

}  // namespace skylease::registry

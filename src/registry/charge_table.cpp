#include "registry/charge_table.hpp"

#include <fmt/format.h>

#include <map>
#include <utility>

#include "core/work.hpp"

namespace skylease::registry {
namespace {

constexpr std::size_t rows_per_snapshot_step = 4096;

/// The largest shard is twice the smallest, so that they do not all rehash in the same event.
std::size_t get_shard_index(UserId user) {
  constexpr std::size_t range = 4093;
  const std::size_t value = to_index(user) % range;
  return ChargeTable::shard_count * value * (4 * range - value) / (3 * range * range);
}

/// Concatenated messages parse as one.
void append_changes(wire::ChargeChanges changes, std::string& snapshot) {
  wire::RegistrySnapshot part;
  *part.add_charges() = std::move(changes);
  part.AppendToString(&snapshot);
}

}  // namespace

void ChargeTable::apply_changes(const wire::ChargeChanges& changes) {
  const auto entries = decode_rows<LedgerEntry>(changes.charges());
  if (!entries) {
    throw std::runtime_error(
        fmt::format("the registry's log has an invalid charge of region {}", changes.region()));
  }
  charge_work(Work::ledger_entry, entries->size());
  for (const LedgerEntry& entry : *entries) {
    Shard& shard = shards_[get_shard_index(entry.user)];
    const ChargeKey key{to_id<RegionId>(changes.region()), entry.user};
    if (is_charge(entry)) {
      size_ += shard.insert_or_assign(key, entry).second;
    } else {
      size_ -= shard.erase(key);
    }
  }
  complete_term_ = std::max(complete_term_, changes.complete_term());
  if (encoded_shard_count_ > 0) append_changes(changes, partial_snapshot_);
}

// `recover` and `restore` raise the term to the number of microseconds since time 0.
bool ChargeTable::is_complete(Term term) const {
  return complete_term_ > 0 && term - complete_term_ < static_cast<Term>(epoch_duration.count());
}

bool ChargeTable::continue_snapshot() {
  std::map<RegionId, wire::ChargeChanges> parts;
  for (std::size_t count = 0; count < rows_per_snapshot_step && encoded_shard_count_ < shard_count;
       ++encoded_shard_count_) {
    const Shard& shard = shards_[encoded_shard_count_];
    for (const auto& [key, entry] : shard) append_row(*parts[key.first].mutable_charges(), entry);
    charge_work(Work::snapshot_entry, shard.size());
    count += shard.size();
  }
  for (auto& [region, changes] : parts) {
    changes.set_region(to_index(region));
    append_changes(std::move(changes), partial_snapshot_);
  }
  return encoded_shard_count_ == shard_count;
}

std::string ChargeTable::finish_snapshot() {
  while (!continue_snapshot()) {
  }
  wire::ChargeChanges remainder;
  remainder.set_complete_term(complete_term_);
  append_changes(std::move(remainder), partial_snapshot_);
  encoded_shard_count_ = 0;
  return std::exchange(partial_snapshot_, {});
}

}  // namespace skylease::registry

#include "controller/foreign_load_table.hpp"

#include <fmt/core.h>

#include <ranges>

#include "controller/ledger.pb.h"

namespace skylease {
namespace {

constexpr Duration proposal_interval = 1s;

struct SourcedLoad {
  RegionId source{};
  TileLoad load;
};

}  // namespace

template <>
struct RowCodec<SourcedLoad> {
  using Values = std::array<std::uint32_t, 4>;
  static Values encode_row(const SourcedLoad& row) {
    return join_values(std::array{to_index(row.source)}, RowCodec<TileLoad>::encode_row(row.load));
  }
  static std::optional<SourcedLoad> decode_row(const Values& values) {
    const auto load = RowCodec<TileLoad>::decode_row(split_values<3>(values).second);
    return load ? std::optional(SourcedLoad{to_id<RegionId>(values[0]), *load}) : std::nullopt;
  }
};

namespace controller {

ForeignLoadTable::Entry& ForeignLoadTable::get_entry(const Key& key) {
  return entries_.try_emplace(key, Entry{{key.second}}).first->second;
}

void ForeignLoadTable::update_total(const TileLoad& previous, const TileLoad& load,
                                    std::vector<TileLoad>& totals) {
  if (load == previous) return;
  TileLoad& total = totals_.try_emplace(load.tile, TileLoad{load.tile}).first->second;
  total.min_rate_kbps += load.min_rate_kbps - previous.min_rate_kbps;
  total.best_effort_kbps += load.best_effort_kbps - previous.best_effort_kbps;
  totals.push_back(total);
}

std::vector<TileLoad> ForeignLoadTable::merge_loads(RegionId source,
                                                    const wire::BorderLoads& message,
                                                    std::span<const TileLoad> loads) {
  std::vector<TileLoad> totals;
  const auto store_load = [&](Entry& entry, const TileLoad& load) {
    const std::pair<Term, std::uint64_t> version{message.term(), message.revision()};
    if (version <= entry.version) return;
    if (entry.published_load != load) unproposed_keys_.emplace(source, load.tile);
    update_total(entry.get_load(), load, totals);
    entry.published_load = load;
    entry.version = version;
  };
  for (const TileLoad& load : loads) store_load(get_entry({source, load.tile}), load);
  const Key end_key{source, to_id<TileId>(message.end_tile())};
  for (auto next = entries_.lower_bound({source, to_id<TileId>(message.first_tile())});
       next != entries_.end() && next->first < end_key; ++next) {
    store_load(next->second, {next->first.second});
  }
  return totals;
}

std::vector<TileLoad> ForeignLoadTable::apply_batch(std::string_view batch) {
  wire::ForeignLoadBatch message;
  const auto rows = message.ParseFromArray(batch.data(), static_cast<int>(batch.size()))
                        ? decode_rows<SourcedLoad>(message.loads())
                        : std::nullopt;
  if (!rows) {
    throw std::runtime_error(
        fmt::format("cannot decode the foreign loads in a batch of {} bytes", batch.size()));
  }
  std::vector<TileLoad> totals;
  for (const auto& [source, load] : *rows) {
    Entry& entry = get_entry({source, load.tile});
    if (!entry.published_load) update_total(entry.committed_load, load, totals);
    entry.committed_load = load;
  }
  return totals;
}

std::string ForeignLoadTable::append_loads(std::string snapshot) const {
  wire::ForeignLoadBatch batch;
  for (const auto& [key, entry] : entries_) {
    if (entry.committed_load != TileLoad{key.second})
      append_row(*batch.mutable_loads(), SourcedLoad{key.first, entry.committed_load});
  }
  batch.AppendToString(&snapshot);
  return snapshot;
}

void ForeignLoadTable::clear_committed_loads() {
  std::vector<TileLoad> totals;
  for (auto& [key, entry] : entries_) {
    if (!entry.published_load) update_total(entry.committed_load, {key.second}, totals);
    entry.committed_load = {key.second};
  }
}

std::vector<TileLoad> ForeignLoadTable::get_loads() const {
  const auto totals = std::views::values(totals_);
  return {totals.begin(), totals.end()};
}

void ForeignLoadTable::propose_loads(const Environment& environment) {
  const Time now = environment.get_time();
  if (now < next_proposal_time_ || !environment.replica.can_propose()) return;
  next_proposal_time_ = now + proposal_interval;
  if (const Term term = environment.replica.get_term();
      std::exchange(proposal_term_, term) != term) {
    unproposed_keys_.clear();
    for (const auto& [key, entry] : entries_) {
      if (entry.get_load() != entry.committed_load) unproposed_keys_.insert(key);
    }
  }
  std::vector<SourcedLoad> rows;
  for (const Key& key : std::exchange(unproposed_keys_, {}))
    rows.push_back({key.first, entries_.at(key).get_load()});
  wire::ForeignLoadBatch batch;
  // Concatenated messages parse as one, and an empty ledger supplies the format version.
  const auto propose_batch = [&] {
    environment.replica.propose_entry(Ledger().finish_snapshot() + batch.SerializeAsString(), now);
  };
  split_rows(rows, *batch.mutable_loads(), propose_batch, raft::max_entry_bytes - 128);
}

}  // namespace controller
}  // namespace skylease

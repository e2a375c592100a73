#include "controller/foreign_load_table.hpp"

#include <fmt/core.h>

#include <ranges>

#include "controller/ledger.pb.h"
#include "controller/tile_coverage.hpp"

namespace skylease {
namespace {

constexpr Duration proposal_interval = 1s;
/// A row has four 32-bit and two 64-bit varints.
constexpr std::size_t max_rows_per_proposal = (raft::max_entry_bytes - 128) / (4 * 5 + 2 * 10);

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
namespace {

void append_load(wire::ForeignLoadBatch& batch, const SourcedLoad& load,
                 const std::pair<Term, std::uint64_t>& version) {
  const bool is_cell = to_index(load.load.tile) >= first_cell_row_key;
  append_row(is_cell ? *batch.mutable_cell_loads() : *batch.mutable_loads(), load);
  auto& versions = is_cell ? *batch.mutable_cell_versions() : *batch.mutable_versions();
  versions.Add(version.first);
  versions.Add(version.second);
}

}  // namespace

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
    const Version version{message.term(), message.revision()};
    if (version <= entry.version) return;
    if (entry.published_load != load) unproposed_keys_.emplace(source, load.tile);
    update_total(entry.get_load(), load, totals);
    entry.published_load = load;
    entry.version = version;
  };
  for (const TileLoad& load : loads) store_load(get_entry({source, load.tile}), load);
  const Key end_key{source, to_id<TileId>(decode_end_key(message.end_tile()))};
  for (auto next = entries_.lower_bound({source, to_id<TileId>(message.first_tile())});
       next != entries_.end() && next->first < end_key; ++next) {
    store_load(next->second, {next->first.second});
  }
  return totals;
}

std::vector<TileLoad> ForeignLoadTable::apply_batch(std::string_view batch) {
  wire::ForeignLoadBatch message;
  const bool is_parsed = message.ParseFromArray(batch.data(), static_cast<int>(batch.size()));
  message.mutable_loads()->MergeFrom(message.cell_loads());
  message.mutable_versions()->MergeFrom(message.cell_versions());
  const auto rows = is_parsed ? decode_rows<SourcedLoad>(message.loads()) : std::nullopt;
  if (!rows || (!message.versions().empty() && message.versions_size() != 2 * std::ssize(*rows))) {
    throw std::runtime_error(
        fmt::format("cannot decode the foreign loads in a batch of {} bytes", batch.size()));
  }
  std::vector<TileLoad> totals;
  for (int index = 0; index < std::ssize(*rows); ++index) {
    const auto& [source, load] = (*rows)[index];
    Entry& entry = get_entry({source, load.tile});
    const TileLoad previous = entry.get_load();
    entry.committed_load = load;
    entry.committed_version = message.versions().empty() ? Version{}
                                                         : Version{message.versions(2 * index),
                                                                   message.versions(2 * index + 1)};
    if (entry.committed_version > entry.version) entry.published_load.reset();
    update_total(previous, entry.get_load(), totals);
  }
  return totals;
}

std::string ForeignLoadTable::append_loads(std::string snapshot) const {
  wire::ForeignLoadBatch batch;
  for (const auto& [key, entry] : entries_) {
    // A load of 0 also replaces the older publication of a follower that installs the snapshot.
    if (entry.committed_load != TileLoad{key.second} || entry.committed_version != Version{})
      append_load(batch, {key.first, entry.committed_load}, entry.committed_version);
  }
  batch.AppendToString(&snapshot);
  return snapshot;
}

void ForeignLoadTable::clear_committed_loads() {
  std::vector<TileLoad> totals;
  for (auto& [key, entry] : entries_) {
    if (!entry.published_load) update_total(entry.committed_load, {key.second}, totals);
    entry.committed_load = {key.second};
    entry.committed_version = {};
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
  while (!unproposed_keys_.empty()) {
    wire::ForeignLoadBatch batch;
    for (std::size_t count = 0; count < max_rows_per_proposal && !unproposed_keys_.empty();
         ++count) {
      const Key key = unproposed_keys_.extract(unproposed_keys_.begin()).value();
      const Entry& entry = entries_.at(key);
      append_load(batch, {key.first, entry.get_load()},
                  entry.published_load ? entry.version : entry.committed_version);
    }
    // Concatenated messages parse as one, and an empty ledger supplies the format version.
    environment.replica.propose_entry(Ledger().finish_snapshot() + batch.SerializeAsString(), now);
  }
}

}  // namespace controller
}  // namespace skylease

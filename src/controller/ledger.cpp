#include "controller/ledger.hpp"

#include <fmt/core.h>

#include <utility>

#include "controller/ledger.pb.h"
#include "core/prefetch.hpp"
#include "core/work.hpp"
#include "raft/host.hpp"

namespace skylease {

/// A row of format version 3, which has an unused tile in place of `redirected_sequence`.
struct Version3Entry : LedgerEntry {};

template <>
struct RowCodec<Version3Entry> {
  using Values = RowCodec<LedgerEntry>::Values;
  static std::optional<Version3Entry> decode_row(const Values& values) {
    auto entry = RowCodec<LedgerEntry>::decode_row(values);
    if (!entry) return std::nullopt;
    entry->redirected_sequence = 0;
    return Version3Entry{*entry};
  }
};

/// A row of format version 2, whose terms are `min_rate_bps`, `max_links`, `protection` and
/// `require_protection`, and which ends before `change_refusal`.
struct Version2Entry : LedgerEntry {};

template <>
struct RowCodec<Version2Entry> {
  using Values = std::array<std::uint32_t, 24>;
  static std::optional<Version2Entry> decode_row(const Values& values) {
    const auto [request, outcome] = split_values<6>(values);
    const auto [head, terms] = split_values<4>(request);
    if (terms[1] > max_links_per_user || std::max(terms[2], terms[3]) > 1) return std::nullopt;
    const auto current_terms =
        RowCodec<ServiceTerms>::encode_row({terms[0], static_cast<std::uint8_t>(terms[1]),
                                            to_id<Protection>(terms[2]), terms[3] != 0});
    const auto entry = RowCodec<Version3Entry>::decode_row(
        join_values(join_values(head, current_terms), join_values(outcome, std::array{0U})));
    return entry ? std::optional(Version2Entry{*entry}) : std::nullopt;
  }
};

/// A row of format version 1, which ends before `admission_epoch`.
struct Version1Entry : LedgerEntry {};

template <>
struct RowCodec<Version1Entry> {
  using Values = std::array<std::uint32_t, 22>;
  static std::optional<Version1Entry> decode_row(const Values& values) {
    auto entry = RowCodec<Version2Entry>::decode_row(join_values(values, std::array{0U, 0U}));
    if (!entry) return std::nullopt;
    entry->set_admission_epoch(0);
    return Version1Entry{*entry};
  }
};

namespace controller {
namespace {

constexpr std::uint32_t format_version = 4;
/// Several Raft entries, so that a snapshot overtakes an admission burst. It takes about 70 us.
constexpr std::size_t entries_per_snapshot_step = 512;

}  // namespace

std::vector<std::string> encode_ledger_batches(std::span<const LedgerEntry> entries) {
  constexpr std::size_t budget_bytes = raft::max_entry_bytes - 128;
  std::vector<std::string> batches;
  wire::LedgerBatch batch;
  batch.set_format_version(format_version);
  split_rows(
      entries, *batch.mutable_entries(), [&] { batches.push_back(batch.SerializeAsString()); },
      budget_bytes);
  return batches;
}

std::vector<LedgerEntry> decode_ledger_batch(std::string_view bytes) {
  wire::LedgerBatch batch;
  const bool is_parsed = batch.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
  if (is_parsed && batch.format_version() == format_version) {
    if (auto entries = decode_rows<LedgerEntry>(batch.entries())) return std::move(*entries);
  } else if (is_parsed && batch.format_version() == 3) {
    if (const auto entries = decode_rows<Version3Entry>(batch.entries()))
      return {entries->begin(), entries->end()};
  } else if (is_parsed && batch.format_version() == 2) {
    if (const auto entries = decode_rows<Version2Entry>(batch.entries()))
      return {entries->begin(), entries->end()};
  } else if (is_parsed && batch.format_version() == 1) {
    if (const auto entries = decode_rows<Version1Entry>(batch.entries()))
      return {entries->begin(), entries->end()};
  }
  throw std::runtime_error(fmt::format(
      "cannot decode a ledger batch of {} bytes with format version {}; expected 1 to {}",
      bytes.size(), batch.format_version(), format_version));
}

void Ledger::store_entry(const LedgerEntry& entry) {
  charge_work(Work::ledger_entry);
  if (const auto index = indexes_.find_index(entry.user)) {
    count_entry(entries_[*index], -1);
    entries_[*index] = entry;
    if (*index < snapshot_.encoded_count) snapshot_.pending_rows.push_back(entry);
  } else {
    indexes_.set_index(entry.user, entries_.size());
    entries_.push_back(entry);
  }
  count_entry(entry, 1);
}

void Ledger::count_entry(const LedgerEntry& entry, int weight) {
  if (entry.state != LedgerState::admitted) return;
  admitted_count_ += weight;
  if (entry.terms.min_rate_bps > 0) minimum_count_ += weight;
}

const LedgerEntry* Ledger::find_entry(UserId user) const {
  const auto found = indexes_.find_index(user);
  return found ? &entries_[*found] : nullptr;
}

void Ledger::prefetch_entry(UserId user) const {
  if (const LedgerEntry* entry = find_entry(user)) prefetch_object(*entry);
}

bool Ledger::continue_snapshot() {
  constexpr std::size_t reserved_bytes_per_entry = 48;
  if (snapshot_.bytes.empty()) snapshot_.bytes.reserve(entries_.size() * reserved_bytes_per_entry);
  wire::LedgerBatch batch;
  batch.set_format_version(format_version);
  for (const LedgerEntry& row : std::exchange(snapshot_.pending_rows, {})) {
    append_row(*batch.mutable_entries(), row);
  }
  const std::size_t end_index =
      std::min(entries_.size(), snapshot_.encoded_count + entries_per_snapshot_step);
  charge_work(Work::snapshot_entry, end_index - snapshot_.encoded_count);
  while (snapshot_.encoded_count < end_index) {
    append_row(*batch.mutable_entries(), entries_[snapshot_.encoded_count++]);
  }
  // Concatenated messages parse as one.
  batch.AppendToString(&snapshot_.bytes);
  return end_index == entries_.size();
}

std::string Ledger::finish_snapshot() {
  while (!continue_snapshot()) {
  }
  return std::exchange(snapshot_, {}).bytes;
}

}  // namespace controller
}  // namespace skylease

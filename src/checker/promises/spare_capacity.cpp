#include "checker/promises/spare_capacity.hpp"

#include <numeric>

namespace skylease::checker {
namespace {

UserId get_user(const NeededUnits& row) { return row.rank.user; }

/// Matches freed units with the waiting minimums that got them, earliest first. Returns rows for
/// the epochs between the two events, and leaves the unmatched units in `freed_counts`.
std::vector<NeededUnits> find_reused_units(std::span<NeededUnits> rows,
                                           std::map<Epoch, int>& freed_counts) {
  for (const NeededUnits& row : rows) {
    if (row.is_freed_at_end) freed_counts[row.epochs.end] += row.unit_count;
  }
  const auto waiters = std::ranges::partition(
      rows, [](const NeededUnits& row) { return row.reuse_epoch >= row.epochs.start; });
  std::ranges::sort(waiters, {}, [](const NeededUnits& row) {
    return std::pair(row.epochs.start, get_user(row));
  });
  std::vector<NeededUnits> reused;
  for (const NeededUnits& waiter : waiters) {
    int remaining_count = waiter.added_count;
    for (auto freed = freed_counts.lower_bound(waiter.reuse_epoch);
         freed != freed_counts.end() && freed->first < waiter.epochs.start; ++freed) {
      const int unit_count = std::min(remaining_count, freed->second);
      if (unit_count == 0) continue;
      remaining_count -= unit_count;
      freed->second -= unit_count;
      NeededUnits& row = reused.emplace_back(waiter);
      row.epochs = {freed->first, waiter.epochs.start};
      row.unit_count = unit_count;
      row.added_count = 0;
      row.is_released_after_map = false;
      row.is_first_grant = false;
    }
  }
  return reused;
}

}  // namespace

BeamUsage::BeamUsage(std::vector<NeededUnits> rows, EpochSpan window)
    : rows_(std::move(rows)),
      needed_counts_(EpochSpan{window.start, window.end + 1}),
      announced_counts_(window) {
  std::map<Epoch, int> freed_counts;
  std::ranges::copy(find_reused_units(rows_, freed_counts), std::back_inserter(rows_));
  std::ranges::sort(rows_, {}, [](const NeededUnits& row) {
    return std::tuple(get_user(row), row.epochs.start, row.epochs.end, row.unit_count);
  });
  for (const NeededUnits& row : rows_) {
    if (row.acquisition_epoch) acquisitions_.push_back(&row);
    if (const Epoch end = row.epochs.end; row.is_released_after_map && window.contains(end))
      announced_counts_[end] = std::min(announced_counts_[end] + row.unit_count, freed_counts[end]);
    const EpochSpan epochs = row.epochs.clip_to(window);
    if (epochs.is_empty()) continue;
    needed_counts_[epochs.start] += row.unit_count;
    needed_counts_[epochs.end] -= row.unit_count;
  }
  std::partial_sum(needed_counts_.begin(), needed_counts_.end(), needed_counts_.begin());
  std::ranges::stable_sort(acquisitions_, {}, &NeededUnits::acquisition_epoch);
}

std::span<const NeededUnits> BeamUsage::get_rows(UserId user) const {
  return std::ranges::equal_range(rows_, user, {}, get_user);
}

std::span<const NeededUnits* const> BeamUsage::get_acquisitions(EpochSpan epochs) const {
  const auto find_first = [&](std::optional<Epoch> epoch) {
    return std::ranges::lower_bound(acquisitions_, epoch, {}, &NeededUnits::acquisition_epoch);
  };
  return {find_first(epochs.start), find_first(epochs.end)};
}

EpochVector<int> BeamUsage::count_spare_units(EpochSpan epochs, UserId user) const {
  EpochVector<int> counts(epochs);
  for (Epoch epoch = epochs.start; epoch < epochs.end; ++epoch) {
    counts[epoch] = units_per_beam - needed_counts_[epoch];
  }
  for (const NeededUnits& row : get_rows(user)) counts.add_value(row.epochs, row.unit_count);
  return counts;
}

const BeamUsage& SpareCapacity::load_usage(BeamId beam, Epoch epoch) {
  const PartitionKey key = get_window_key(beam.node, epoch);
  if (!windows_.contains(key)) {
    if (windows_.size() == max_cached_window_count) windows_.clear();
    std::map<BeamIndex, std::vector<NeededUnits>> rows_by_beam;
    for (const NeededUnits& row : store_.read_rows(key))
      rows_by_beam[row.beam.index].push_back(row);
    for (auto& [index, rows] : rows_by_beam) {
      windows_[key].try_emplace(index, std::move(rows), get_window(epoch));
    }
  }
  return windows_[key]
      .try_emplace(beam.index, std::vector<NeededUnits>(), get_window(epoch))
      .first->second;
}

}  // namespace skylease::checker

// Checks that compare users hold the rows of one access node and one window of epochs at a time.
#pragma once

#include "checker/containers/interval_set.hpp"
#include "checker/containers/spill_store.hpp"
#include "core/records.hpp"

namespace skylease::checker {

inline constexpr int window_epoch_bits = 10;
/// More than the access nodes that a user of the largest constellation sees in one window.
inline constexpr std::size_t max_cached_window_count = 512;

/// Returns the window that contains `epoch`.
constexpr EpochSpan get_window(Epoch epoch) {
  const Epoch start = epoch >> window_epoch_bits << window_epoch_bits;
  return {start, start + (1 << window_epoch_bits)};
}

/// Keys ascend by node, then by window. `epoch` fits 32 bits and can be negative.
constexpr PartitionKey get_window_key(AccessNodeId node, Epoch epoch) {
  return (PartitionKey{to_index(node)} << 32) + (1U << 31) + (epoch >> window_epoch_bits);
}

/// Adds `row` to each window of `node` that `epochs` overlap.
void add_to_windows(auto& writer, AccessNodeId node, EpochSpan epochs, const auto& row) {
  for (Epoch epoch = epochs.start; epoch < epochs.end; epoch = get_window(epoch).end) {
    writer.add_row(get_window_key(node, epoch), row);
  }
}

/// Returns the keys of `node` that have rows in `store`, ascending.
inline std::vector<PartitionKey> list_window_keys(const SpillStore& store, AccessNodeId node) {
  const PartitionKey index = to_index(node);
  return store.list_keys(index << 32, (index + 1) << 32);
}

}  // namespace skylease::checker

#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "core/identifiers.hpp"
#include "core/time.hpp"

namespace skylease::terminal_host {

/// The access nodes that one user is known to hear, each from now until an epoch. It saves half of
/// the evaluations of the channel. See journal/node-cost.md.
class LastingSignals {
 public:
  struct Entry {
    ShortEpoch end_epoch = min_end_epoch;
    AccessNodeId node{};
  };

  /// True if the signal is known to last until `epoch`, which is the current one or later.
  bool lasts_until(AccessNodeId node, Epoch epoch) const {
    const auto* const entry = std::ranges::find(entries_, node, &Entry::node);
    return entry != entries_.end() && epoch < entry->end_epoch;
  }

  /// Replaces the entry of the same node, or else the one that ends first.
  void insert_entry(const Entry& entry) {
    auto* slot = std::ranges::find(entries_, entry.node, &Entry::node);
    if (slot == entries_.end()) {
      slot = std::ranges::min_element(entries_, {},
                                      [](const Entry& each) -> Epoch { return each.end_epoch; });
    }
    *slot = entry;
  }

 private:
  /// The lowest value of a `ShortEpoch`.
  static constexpr Epoch min_end_epoch = -(Epoch{1} << 20);

  std::array<Entry, 3> entries_;
};

}  // namespace skylease::terminal_host

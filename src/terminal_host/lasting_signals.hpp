#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "core/identifiers.hpp"
#include "core/time.hpp"

namespace skylease::terminal_host {

/// The access nodes that one user is known to hear, each from now until an epoch. It saves most
/// evaluations of the channel. See journal/node-cost.md.
class LastingSignals {
 public:
  /// `epoch` is the current one or later.
  bool contains(AccessNodeId node, Epoch epoch) const {
    for (std::size_t index = 0; index < capacity; ++index) {
      if (nodes_[index] == node && std::max<Epoch>(epoch, 0) < end_epochs_[index]) return true;
    }
    return false;
  }

  /// Replaces the entry of `node`, or else the one that ends first.
  void insert_signal(AccessNodeId node, Epoch end_epoch) {
    std::size_t index = std::ranges::find(nodes_, node) - nodes_.begin();
    if (index == capacity) index = std::ranges::min_element(end_epochs_) - end_epochs_.begin();
    nodes_[index] = node;
    end_epochs_[index] = static_cast<std::uint32_t>(std::max<Epoch>(end_epoch, 0));
  }

 private:
  static constexpr std::size_t capacity = 3;

  std::array<std::uint32_t, capacity> end_epochs_{};
  std::array<AccessNodeId, capacity> nodes_{};
};

}  // namespace skylease::terminal_host

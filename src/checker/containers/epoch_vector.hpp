#pragma once

#include <vector>

#include "checker/containers/interval_set.hpp"

namespace skylease::checker {

/// One value for each epoch of a span, indexed by the epoch's number.
template <typename Value>
class EpochVector {
 public:
  EpochVector() = default;
  explicit EpochVector(EpochSpan epochs)
      : start_epoch_(epochs.start), values_(epochs.end - epochs.start) {}

  EpochSpan get_epochs() const { return {start_epoch_, start_epoch_ + std::ssize(values_)}; }
  Value& operator[](Epoch epoch) { return values_[epoch - start_epoch_]; }
  const Value& operator[](Epoch epoch) const { return values_[epoch - start_epoch_]; }

  /// Adds `value` to those of `epochs` that have an element.
  void add_value(EpochSpan epochs, Value value) {
    const auto [start, end] = epochs.clip_to(get_epochs());
    for (Epoch epoch = start; epoch < end; ++epoch) (*this)[epoch] += value;
  }

  auto begin() { return values_.begin(); }
  auto end() { return values_.end(); }
  auto begin() const { return values_.begin(); }
  auto end() const { return values_.end(); }

 private:
  Epoch start_epoch_ = 0;
  std::vector<Value> values_;
};

}  // namespace skylease::checker

#pragma once

#include <cstdint>
#include <vector>

#include "checker/containers/epoch_vector.hpp"

namespace skylease::checker {

/// A sum over users for each epoch of the run.
class EpochSeries {
 public:
  explicit EpochSeries(EpochSpan epochs) : changes_(EpochSpan{epochs.start, epochs.end + 1}) {}

  void add_value(EpochSpan epochs, std::int64_t value);
  void merge_series(const EpochSeries& other);
  /// The result starts with the first epoch of the run.
  std::vector<std::int64_t> get_values() const;
  double get_mean(EpochSpan epochs) const;

 private:
  EpochVector<std::int64_t> changes_;
};

}  // namespace skylease::checker

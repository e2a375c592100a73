#include "checker/measures/epoch_series.hpp"

#include <algorithm>
#include <functional>
#include <numeric>

namespace skylease::checker {

void EpochSeries::add_value(EpochSpan epochs, std::int64_t value) {
  if (epochs.is_empty()) return;
  changes_[epochs.start] += value;
  changes_[epochs.end] -= value;
}

void EpochSeries::merge_series(const EpochSeries& other) {
  std::ranges::transform(changes_, other.changes_, changes_.begin(), std::plus());
}

std::vector<std::int64_t> EpochSeries::get_values() const {
  std::vector<std::int64_t> values(changes_.get_epochs().get_length() - 1);
  std::partial_sum(changes_.begin(), changes_.end() - 1, values.begin());
  return values;
}

double EpochSeries::get_mean(EpochSpan epochs) const {
  if (epochs.is_empty()) return 0;
  const std::vector<std::int64_t> values = get_values();
  const auto first = values.begin() + (epochs.start - changes_.get_epochs().start);
  return std::accumulate(first, first + epochs.get_length(), 0.0) /
         static_cast<double>(epochs.get_length());
}

}  // namespace skylease::checker

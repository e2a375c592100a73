#pragma once

#include <numeric>

#include "forecast/capacity_forecast.hpp"

namespace skylease {

/// Repeats the undecided loads until each has a verdict.
inline std::vector<AdmissionVerdict> decide_requests(CapacityForecast& forecast,
                                                     std::span<const AdmissionLoad> loads,
                                                     Epoch epoch = 0) {
  std::vector<AdmissionVerdict> verdicts(loads.size());
  std::vector<std::size_t> indexes(loads.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  while (!indexes.empty()) {
    std::vector<AdmissionLoad> batch(indexes.size());
    std::ranges::transform(indexes, batch.begin(), [&](std::size_t index) { return loads[index]; });
    std::vector<std::size_t> undecided_indexes;
    auto index = indexes.begin();
    for (const std::optional<AdmissionVerdict>& verdict : forecast.admit_requests(batch, epoch)) {
      if (verdict) {
        verdicts[*index] = *verdict;
      } else {
        undecided_indexes.push_back(*index);
      }
      ++index;
    }
    indexes = std::move(undecided_indexes);
  }
  return verdicts;
}

}  // namespace skylease

#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <initializer_list>
#include <vector>

#include "core/time.hpp"

namespace skylease::checker {

/// The number of samples of each distinct duration. Percentiles are exact, and the size is bounded
/// by the range of the samples, not by their number.
class DurationHistogram {
 public:
  void add_sample(Duration sample) { ++counts_[sample.count()]; }
  void merge_histogram(const DurationHistogram& other);
  /// Removes the samples that equal `value`, and returns their number.
  std::uint64_t remove_samples(Duration value);

  std::uint64_t count_samples() const;
  /// Returns the nearest-rank percentile for each of `per_milles`; 0 without samples.
  std::vector<Duration> find_percentiles(std::initializer_list<int> per_milles) const;

 private:
  boost::unordered_flat_map<Duration::rep, std::uint64_t> counts_;
};

}  // namespace skylease::checker

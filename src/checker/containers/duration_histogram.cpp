#include "checker/containers/duration_histogram.hpp"

#include <algorithm>

namespace skylease::checker {

void DurationHistogram::merge_histogram(const DurationHistogram& other) {
  for (const auto& [value, count] : other.counts_) counts_[value] += count;
}

std::uint64_t DurationHistogram::remove_samples(Duration value) {
  const std::uint64_t count = counts_[value.count()];
  counts_.erase(value.count());
  return count;
}

std::uint64_t DurationHistogram::count_samples() const {
  std::uint64_t total = 0;
  for (const auto& [value, count] : counts_) total += count;
  return total;
}

std::vector<Duration> DurationHistogram::find_percentiles(
    std::initializer_list<int> per_milles) const {
  std::vector<std::pair<Duration::rep, std::uint64_t>> sorted(counts_.begin(), counts_.end());
  std::ranges::sort(sorted);
  std::uint64_t total = 0;
  for (auto& [value, count] : sorted) count = total += count;
  std::vector<Duration> percentiles;
  for (const int per_mille : per_milles) {
    const auto entry = std::ranges::partition_point(
        sorted, [&](const auto& each) { return each.second * 1000 < total * per_mille; });
    percentiles.emplace_back(entry == sorted.end() ? 0 : entry->first);
  }
  return percentiles;
}

}  // namespace skylease::checker

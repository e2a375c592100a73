#include "runtime/network/replay_filter.hpp"

#include <algorithm>

namespace skylease::runtime {

bool ReplayFilter::insert_sequence(std::uint64_t sequence) {
  const auto next = std::ranges::upper_bound(ranges_, sequence, {}, &Range::first);
  Range* const previous = next == ranges_.begin() ? nullptr : &*std::prev(next);
  if (previous && sequence <= previous->last) return false;

  const bool extends_previous = previous && previous->last + 1 == sequence;
  const bool extends_next = next != ranges_.end() && next->first - 1 == sequence;
  if (extends_previous && extends_next) {
    previous->last = next->last;
    ranges_.erase(next);
  } else if (extends_previous) {
    previous->last = sequence;
  } else if (extends_next) {
    next->first = sequence;
  } else {
    ranges_.insert(next, {sequence, sequence});
    if (ranges_.size() > max_range_count) close_one_gap();
  }
  return true;
}

/// Closes the smallest gap of the older half: recent gaps are reordered datagrams, and large ones
/// are held datagrams or lie between two incarnations of the sender.
void ReplayFilter::close_one_gap() {
  const auto get_gap = [this](std::size_t index) {
    return ranges_[index + 1].first - ranges_[index].last;
  };
  std::size_t smallest = 0;
  for (std::size_t index = 1; index < max_range_count / 2; ++index) {
    if (get_gap(index) < get_gap(smallest)) smallest = index;
  }
  ranges_[smallest + 1].first = ranges_[smallest].first;
  ranges_.erase(ranges_.begin() + smallest);
}

}  // namespace skylease::runtime

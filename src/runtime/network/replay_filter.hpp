#pragma once

#include <boost/container/small_vector.hpp>
#include <cstddef>
#include <cstdint>

namespace skylease::runtime {

/// The sequence numbers seen from one sender, as disjoint ranges. Unlike a sliding window it
/// accepts an unseen number of any age, and a restart of the sender only adds one range.
class ReplayFilter {
 public:
  /// Beyond this count an old gap is closed, which turns its datagrams into losses.
  static constexpr std::size_t max_range_count = 1024;

  /// Returns false if `sequence` was inserted before or lies in a closed gap.
  bool insert_sequence(std::uint64_t sequence);
  std::size_t get_range_count() const { return ranges_.size(); }

 private:
  struct Range {
    std::uint64_t first = 0;
    std::uint64_t last = 0;  ///< Inclusive.
  };

  void close_one_gap();

  /// A sender has up to four counters, and reordering adds a range for a moment.
  boost::container::small_vector<Range, 4> ranges_;
};

}  // namespace skylease::runtime

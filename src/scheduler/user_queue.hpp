#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "core/time.hpp"

namespace skylease::scheduler {

/// A FIFO of user indexes. It is contiguous, so looking ahead costs less than in a `std::deque`.
class UserQueue {
 public:
  std::size_t size() const { return indexes_.size() - head_; }
  bool empty() const { return size() == 0; }
  std::uint32_t operator[](std::size_t offset) const { return indexes_[head_ + offset]; }
  /// Returns the epoch in which the first index was pushed. The queue must not be empty.
  Epoch get_oldest_epoch() const { return runs_.front().epoch; }

  void push_back(std::uint32_t index, Epoch epoch) {
    indexes_.push_back(index);
    if (runs_.empty() || runs_.back().epoch != epoch) runs_.push_back({epoch});
    ++runs_.back().index_count;
  }

  std::uint32_t pop_front() {
    const std::uint32_t index = indexes_[head_++];
    if (--runs_.front().index_count == 0) runs_.pop_front();
    if (head_ > size()) {
      indexes_.erase(indexes_.begin(), indexes_.begin() + head_);
      head_ = 0;
    }
    return index;
  }

 private:
  /// Consecutive indexes that were pushed in one epoch.
  struct Run {
    Epoch epoch = 0;
    std::size_t index_count = 0;
  };

  std::vector<std::uint32_t> indexes_;
  std::size_t head_ = 0;
  std::deque<Run> runs_;
};

}  // namespace skylease::scheduler

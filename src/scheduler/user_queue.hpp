#pragma once

#include <cstdint>
#include <vector>

namespace skylease::scheduler {

/// A FIFO of user indexes. It is contiguous, so looking ahead costs less than in a `std::deque`.
class UserQueue {
 public:
  std::size_t size() const { return indexes_.size() - head_; }
  bool empty() const { return size() == 0; }
  std::uint32_t operator[](std::size_t offset) const { return indexes_[head_ + offset]; }

  void push_back(std::uint32_t index) { indexes_.push_back(index); }

  std::uint32_t pop_front() {
    const std::uint32_t index = indexes_[head_++];
    if (head_ > size()) {
      indexes_.erase(indexes_.begin(), indexes_.begin() + head_);
      head_ = 0;
    }
    return index;
  }

 private:
  std::vector<std::uint32_t> indexes_;
  std::size_t head_ = 0;
};

}  // namespace skylease::scheduler

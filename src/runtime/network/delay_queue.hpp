#pragma once

#include <algorithm>
#include <cstdint>
#include <tuple>
#include <vector>

#include "core/time.hpp"

namespace skylease::runtime {

/// A priority queue by due time. Items with equal times leave in order of insertion.
template <typename Item>
class DelayQueue {
 public:
  void push_item(Time due_time, Item item) {
    heap_.push_back({due_time, insertion_count_++, std::move(item)});
    std::push_heap(heap_.begin(), heap_.end(), IsLater{});
  }

  /// The queue must not be empty.
  Item pop_item() {
    std::pop_heap(heap_.begin(), heap_.end(), IsLater{});
    Item item = std::move(heap_.back().item);
    heap_.pop_back();
    return item;
  }

  /// Returns `infinite_time` if the queue is empty.
  Time get_next_time() const { return heap_.empty() ? infinite_time : heap_.front().due_time; }
  std::size_t size() const { return heap_.size(); }

 private:
  struct Entry {
    Time due_time{};
    std::uint64_t insertion_index = 0;
    Item item;
  };

  struct IsLater {
    bool operator()(const Entry& left, const Entry& right) const {
      return std::tie(left.due_time, left.insertion_index) >
             std::tie(right.due_time, right.insertion_index);
    }
  };

  std::vector<Entry> heap_;
  std::uint64_t insertion_count_ = 0;
};

}  // namespace skylease::runtime

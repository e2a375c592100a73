#pragma once

#include "controller/block_deque.hpp"
#include "core/errors.hpp"
#include "core/prefetch.hpp"
#include "core/user_index_map.hpp"

namespace skylease::controller {

/// Maps users to values. Slots are used and reused in FIFO order, so users that pass through a
/// queue are read sequentially, where a hash table would miss the cache for each. References stay
/// valid until their user is erased.
template <typename Value>
class UserTable {
 public:
  std::size_t size() const { return values_.size() - free_indexes_.size(); }
  bool contains(UserId user) const { return indexes_.find_index(user).has_value(); }

  /// Throws `std::bad_optional_access` if `user` has no value.
  Value& get_value(UserId user) { return values_[indexes_.find_index(user).value()]; }

  Value* find_value(UserId user) {
    const auto index = indexes_.find_index(user);
    return index ? &values_[*index] : nullptr;
  }

  void prefetch_index(UserId user) const { indexes_.prefetch_index(user); }

  void prefetch_value(UserId user) const {
    if (const auto index = indexes_.find_index(user)) prefetch_object(values_[*index]);
  }

  /// `user` must have no value.
  void insert_value(UserId user, const Value& value) {
    SKYLEASE_ASSERT(!contains(user));
    if (free_indexes_.empty()) {
      indexes_.set_index(user, values_.size());
      values_.push_back(value);
      return;
    }
    indexes_.set_index(user, free_indexes_.front());
    values_[free_indexes_.front()] = value;
    free_indexes_.pop_front();
    constexpr std::size_t prefetch_distance = 8;
    if (free_indexes_.size() > prefetch_distance)
      prefetch_object(values_[free_indexes_[prefetch_distance]]);
  }

  /// Erases and returns the value of `user`, which must have one.
  Value take_value(UserId user) {
    const std::uint32_t index = indexes_.find_index(user).value();
    Value value = std::move(values_[index]);
    indexes_.erase_index(user);
    free_indexes_.push_back(index);
    // The memory of a burst is released when the burst ends.
    if (size() == 0) {
      values_.clear();
      free_indexes_.clear();
    }
    return value;
  }

 private:
  UserIndexMap indexes_;
  BlockDeque<Value> values_;
  BlockDeque<std::uint32_t> free_indexes_;
};

}  // namespace skylease::controller

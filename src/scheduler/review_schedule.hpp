#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <limits>
#include <vector>

#include "core/time.hpp"

namespace skylease::scheduler {

/// The epoch of each user's next review. Most reviews are rescheduled before they are due, so a
/// vectorised scan of this table costs less than a calendar with a list of users per epoch.
class ReviewSchedule {
 public:
  /// Reviews lie less than 2^31 epochs after `first_epoch`.
  explicit ReviewSchedule(Epoch first_epoch) : first_epoch_(first_epoch) {}

  void set_review(std::uint32_t user_index, Epoch epoch) {
    if (user_index / block_size >= blocks_.size()) blocks_.resize(user_index / block_size + 1);
    blocks_[user_index / block_size].offsets[user_index % block_size] = get_offset(epoch);
  }

  [[gnu::always_inline]] void prefetch_review(std::uint32_t user_index) const {
    if (user_index / block_size >= blocks_.size()) return;
    __builtin_prefetch(&blocks_[user_index / block_size].offsets[user_index % block_size]);
  }

  void cancel_review(std::uint32_t user_index) { set_review(user_index, first_epoch_ + no_review); }

  /// Cancels the reviews up to `epoch`, and returns the indexes of their users.
  std::vector<std::uint32_t> take_due_reviews(Epoch epoch) {
    std::vector<std::uint32_t> user_indexes;
    const std::int32_t due_offset = get_offset(epoch);
    for (std::uint32_t block = 0; block < blocks_.size(); ++block) {
      auto& offsets = blocks_[block].offsets;
      int due_count = 0;
      for (const std::int32_t offset : offsets) due_count += offset <= due_offset;
      for (std::uint32_t index = 0; due_count > 0; ++index) {
        if (offsets[index] > due_offset) continue;
        offsets[index] = no_review;
        --due_count;
        user_indexes.push_back(block * block_size + index);
      }
    }
    return user_indexes;
  }

 private:
  static constexpr std::uint32_t block_size = 32;
  static constexpr std::int32_t no_review = std::numeric_limits<std::int32_t>::max();

  struct Block {
    Block() { offsets.fill(no_review); }
    std::array<std::int32_t, block_size> offsets{};
  };

  std::int32_t get_offset(Epoch epoch) const {
    return static_cast<std::int32_t>(epoch - first_epoch_);
  }

  Epoch first_epoch_;
  std::vector<Block> blocks_;
};

}  // namespace skylease::scheduler

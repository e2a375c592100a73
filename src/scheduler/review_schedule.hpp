#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <limits>
#include <vector>

#include "core/prefetch.hpp"
#include "core/time.hpp"

namespace skylease::scheduler {

/// The epoch of each user's next review. Most reviews are rescheduled before they are due, so a
/// scan of the blocks that can be due costs less than a calendar with a list of users per epoch.
class ReviewSchedule {
 public:
  /// Reviews lie less than 2^31 epochs after `first_epoch`.
  explicit ReviewSchedule(Epoch first_epoch) : first_epoch_(first_epoch) {}

  void set_review(std::uint32_t user_index, Epoch epoch) {
    const std::uint32_t block = user_index / block_size;
    if (block >= blocks_.size()) {
      blocks_.resize(block + 1);
      min_offsets_.resize(block + 1, no_review);
    }
    blocks_[block].offsets[user_index % block_size] = get_offset(epoch);
    min_offsets_[block] = std::min(min_offsets_[block], get_offset(epoch));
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
    std::vector<std::uint32_t> due_blocks;
    for (std::uint32_t block = 0; block < blocks_.size(); ++block) {
      if (min_offsets_[block] > due_offset) continue;
      due_blocks.push_back(block);
      prefetch_object(blocks_[block]);
    }
    for (const std::uint32_t block : due_blocks) {
      auto& offsets = blocks_[block].offsets;
      for (std::uint32_t index = 0; index < block_size; ++index) {
        if (offsets[index] > due_offset) continue;
        offsets[index] = no_review;
        user_indexes.push_back(block * block_size + index);
      }
      min_offsets_[block] = std::ranges::min(offsets);
    }
    return user_indexes;
  }

 private:
  static constexpr std::uint32_t block_size = 32;
  static constexpr std::int32_t no_review = std::numeric_limits<std::int32_t>::max();

  struct alignas(64) Block {
    Block() { offsets.fill(no_review); }
    std::array<std::int32_t, block_size> offsets{};
  };

  std::int32_t get_offset(Epoch epoch) const {
    return static_cast<std::int32_t>(epoch - first_epoch_);
  }

  Epoch first_epoch_;
  std::vector<Block> blocks_;
  std::vector<std::int32_t> min_offsets_;  ///< A lower bound for each block.
};

}  // namespace skylease::scheduler

#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <span>
#include <vector>

namespace skylease::scheduler {

/// A short ascending sequence that is searched by vectorised counting. A binary search of 30 keys
/// would mispredict two or three branches.
class SortedKeys {
 public:
  bool empty() const { return size_ == 0; }
  void clear() {
    blocks_.clear();
    size_ = 0;
  }

  /// `key` is at least the last one.
  void push_back(std::uint16_t key) {
    if (size_ % block_size == 0) blocks_.emplace_back().fill(padding_key);
    blocks_.back()[size_++ % block_size] = key;
  }

  /// Returns the index of the first key that is at least `key`, or the number of keys.
  /// If this is inlined, GCC reloads `key` with a wider load, which stalls store forwarding.
  [[gnu::noinline]] std::uint32_t find_lower_bound(std::uint16_t key) const {
    std::uint32_t index = 0;
    for (const Block& block : blocks_) {
      std::uint16_t lower_count = 0;
#pragma GCC unroll 4
      for (const std::uint16_t stored_key : block) lower_count += stored_key < key;
      index += lower_count;
    }
    return index;
  }

  std::span<const std::byte> get_bytes() const { return std::as_bytes(std::span(blocks_)); }

 private:
  static constexpr std::size_t block_size = 32;
  static constexpr std::uint16_t padding_key = std::numeric_limits<std::uint16_t>::max();
  using Block = std::array<std::uint16_t, block_size>;

  std::vector<Block> blocks_;
  std::size_t size_ = 0;
};

}  // namespace skylease::scheduler

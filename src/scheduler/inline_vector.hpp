#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "core/errors.hpp"

namespace skylease::scheduler {

/// A vector of at most `max_size` values. Unlike `boost::container::static_vector`, it has a
/// one-byte size and is copied without a call of `memmove`.
template <typename Value, std::uint8_t max_size>
class InlineVector {
 public:
  using value_type = Value;
  static constexpr std::size_t static_capacity = max_size;

  std::size_t size() const { return size_; }
  std::size_t capacity() const { return max_size; }
  bool empty() const { return size_ == 0; }

  Value* begin() { return values_.data(); }
  Value* end() { return begin() + size_; }
  const Value* begin() const { return values_.data(); }
  const Value* end() const { return begin() + size_; }
  const Value& operator[](std::size_t index) const { return values_[index]; }
  const Value& front() const { return values_.front(); }
  Value& back() { return values_[size_ - 1]; }

  void push_back(const Value& value) {
    SKYLEASE_ASSERT(size_ < max_size);
    values_[size_++] = value;
  }
  Value* erase(Value* position) {
    std::copy(position + 1, end(), position);
    --size_;
    return position;
  }
  void clear() { size_ = 0; }

 private:
  std::uint8_t size_ = 0;
  std::array<Value, max_size> values_{};
};

}  // namespace skylease::scheduler

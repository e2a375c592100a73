#pragma once

#include <cstddef>

namespace skylease {

/// Starts to load every cache line of `object`.
template <typename Object>
[[gnu::always_inline]] inline void prefetch_object(const Object& object) {
  constexpr std::size_t cache_line_bytes = 64;
  const auto* const bytes = reinterpret_cast<const char*>(&object);
  for (std::size_t offset = 0; offset < sizeof(Object); offset += cache_line_bytes) {
    __builtin_prefetch(bytes + offset);
  }
  __builtin_prefetch(bytes + sizeof(Object) - 1);
  // Without a side effect, GCC removes the calls of a function that only prefetches.
  asm volatile("");
}

}  // namespace skylease

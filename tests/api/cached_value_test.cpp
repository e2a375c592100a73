#include "api/cached_value.hpp"

#include <gtest/gtest.h>

#include <thread>

namespace skylease::api {
namespace {

TEST(CachedValueTest, ComputesOnlyOnDemandAndOnceForConcurrentCallers) {
  int call_count = 0;
  CachedValue<int> cache(1h, [&] { return ++call_count; });
  EXPECT_EQ(call_count, 0);
  std::vector<std::jthread> threads(8);
  for (std::jthread& thread : threads)
    thread = std::jthread([&] { EXPECT_EQ(*cache.get_value(), 1); });
  threads.clear();
  EXPECT_EQ(call_count, 1);
}

TEST(CachedValueTest, ComputesAgainAfterExpiryOrAnException) {
  int call_count = 0;
  CachedValue<int> cache(0s, [&] {
    if (++call_count == 2) throw std::runtime_error("unavailable");
    return call_count;
  });
  EXPECT_EQ(*cache.get_value(), 1);
  EXPECT_THROW(cache.get_value(), std::runtime_error);
  EXPECT_EQ(*cache.get_value(), 3);
}

TEST(CachedValueTest, TheAgeIncludesTheComputation) {
  int call_count = 0;
  CachedValue<int> cache(50ms, [&] {
    std::this_thread::sleep_for(50ms);
    return ++call_count;
  });
  EXPECT_EQ(*cache.get_value(), 1);
  EXPECT_EQ(*cache.get_value(), 2);
}

}  // namespace
}  // namespace skylease::api

#include "runtime/node/heap_reserve.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <vector>

namespace skylease::runtime {
namespace {

TEST(HeapReserve, IsOnlyForRegionsAboveTheUsualSize) {
  EXPECT_EQ(get_replica_reserve_bytes(220'000), 0);
  EXPECT_GT(get_replica_reserve_bytes(588'000), 150 << 20);
}

bool allocates_without_page_faults() {
  constexpr std::size_t byte_count = 8 << 20;
  reserve_heap(byte_count).join();
  rusage before{};
  rusage after{};
  ::getrusage(RUSAGE_THREAD, &before);
  const std::vector<char> bytes(byte_count, 'x');
  ::getrusage(RUSAGE_THREAD, &after);
  return after.ru_minflt - before.ru_minflt < 200 && bytes.back() == 'x';
}

TEST(HeapReserveDeathTest, MakesLaterAllocationsResident) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "sanitizers replace the allocator";
#endif
  if (::madvise(nullptr, 0, MADV_POPULATE_WRITE) != 0) GTEST_SKIP() << "needs Linux 5.14";
  // A child process keeps the allocator's settings away from other tests.
  EXPECT_EXIT(std::_Exit(allocates_without_page_faults() ? 0 : 1), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace skylease::runtime

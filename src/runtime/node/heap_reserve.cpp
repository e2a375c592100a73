#include "runtime/node/heap_reserve.hpp"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

namespace skylease::runtime {
namespace {

/// The ledger, the log, the planner's state and the leases that a new leader reads.
constexpr std::size_t leader_bytes_per_user = 600;
constexpr std::size_t max_unreserved_bytes = 140 << 20;
/// Each step holds a lock that changes of the address space wait for.
constexpr std::size_t step_bytes = 2 << 20;

}  // namespace

std::size_t get_replica_reserve_bytes(std::size_t subscriber_count) {
  return std::max(subscriber_count * leader_bytes_per_user, max_unreserved_bytes) -
         max_unreserved_bytes;
}

std::jthread reserve_heap(std::size_t byte_count) {
  if (byte_count == 0) return {};
  ::mallopt(M_MMAP_MAX, 0);
  ::mallopt(M_TRIM_THRESHOLD, -1);
  char* const start = static_cast<char*>(::sbrk(0));
  ::operator delete(::operator new(byte_count));
  const std::size_t size = static_cast<char*>(::sbrk(0)) - start;
  // This changes no contents, so the heap can be in use. Before Linux 5.14 it has no effect.
  return std::jthread([=](const std::stop_token& stop) {
    for (std::size_t offset = 0; offset < size && !stop.stop_requested(); offset += step_bytes) {
      ::madvise(start + offset, std::min(step_bytes, size - offset), MADV_POPULATE_WRITE);
    }
  });
}

}  // namespace skylease::runtime

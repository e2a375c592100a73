#include "runtime/system/time_slice.hpp"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace skylease::runtime {
namespace {

/// The first version of `sched_attr`. Its kernel header conflicts with those of glibc 2.36.
struct SchedulingAttributes {
  std::uint32_t size = 0;
  std::uint32_t policy = 0;
  std::uint64_t flags = 0;
  std::int32_t niceness = 0;
  std::uint32_t priority = 0;
  std::uint64_t runtime_ns = 0;
  std::uint64_t deadline_ns = 0;
  std::uint64_t period_ns = 0;
};

}  // namespace

void request_time_slice(Duration duration) {
  SchedulingAttributes attributes;
  if (::syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) < 0 ||
      attributes.policy != SCHED_OTHER)
    return;
  attributes.runtime_ns = duration / 1ns;
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace skylease::runtime

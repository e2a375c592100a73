#include "runtime/system/clock_correction.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "core/timing.hpp"

namespace skylease::runtime {
namespace {

/// A slew takes this many times its size. That is faster than chrony's default of 12.
constexpr int slew_duration_ratio = 8;
constexpr Duration max_slew = 60ms;
/// A slew must be visible to all processes before it starts.
constexpr Duration slew_lead = 10ms;

template <typename Memory>
std::shared_ptr<Memory> map_memory(const FileDescriptor& descriptor, int protection) {
  void* const address =
      ::mmap(nullptr, sizeof(Memory), protection, MAP_SHARED, descriptor.get(), 0);
  check_system_call(address == MAP_FAILED ? -1 : 0, "mmap");
  return {static_cast<Memory*>(address), [](Memory* memory) { ::munmap(memory, sizeof(Memory)); }};
}

}  // namespace

/// The writer fills the unused slew and then increments `version`, so a paused writer blocks
/// nobody.
struct ClockCorrection::Memory {
  struct Slew {
    std::atomic<MonotonicInstant> start;
    std::atomic<Duration> initial_value;
    std::atomic<Duration> target;
  };

  std::atomic<std::uint64_t> version;
  std::array<Slew, 2> slews;
};

ClockCorrection::ClockCorrection()
    : descriptor_(check_system_call(::memfd_create("clock", MFD_CLOEXEC), "memfd_create")) {
  check_system_call(::ftruncate(descriptor_.get(), sizeof(Memory)), "ftruncate");
  memory_ = map_memory<Memory>(descriptor_, PROT_READ | PROT_WRITE);
}

ClockCorrection::ClockCorrection(const FileDescriptor& descriptor)
    : memory_(map_memory<Memory>(descriptor, PROT_READ)) {}

MonotonicInstant ClockCorrection::get_corrected_instant() const {
  while (true) {
    const std::uint64_t version = memory_->version;
    const Memory::Slew& slew = memory_->slews[version % 2];
    const MonotonicInstant now = get_monotonic_instant();
    const Duration limit = std::max(now - slew.start.load(), 0us) / slew_duration_ratio;
    const Duration initial_value = slew.initial_value;
    const Duration value =
        std::clamp(slew.target.load(), initial_value - limit, initial_value + limit);
    if (memory_->version == version) return now + value;
  }
}

Duration ClockCorrection::get_target() const { return memory_->slews[memory_->version % 2].target; }

void ClockCorrection::correct_error(Duration error) {
  const Memory::Slew& last = memory_->slews[memory_->version % 2];
  const Duration value = last.target;
  const MonotonicInstant now = get_monotonic_instant();
  if (now <
      last.start.load() + std::chrono::abs(value - last.initial_value.load()) * slew_duration_ratio)
    return;
  const bool is_step = error > max_clock_error;
  Memory::Slew& next = memory_->slews[(memory_->version + 1) % 2];
  next.start = now + slew_lead;
  next.initial_value = is_step ? value + error : value;
  next.target = value + (is_step ? error : std::clamp(error, -max_slew, max_slew));
  ++memory_->version;
}

}  // namespace skylease::runtime

#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "core/identifiers.hpp"
#include "core/time.hpp"

namespace skylease::simulator {

/// From `start` to `end`, all threads of all nodes of `roles` share `cpu_count` CPUs.
struct CpuGroupSpec {
  std::vector<Role> roles;
  int cpu_count = 1;
  /// Of each CPU, relative to the cost model's. A slow CPU lets a small scenario overload it.
  double cpu_speed = 1;
  Time start{};
  Time end = infinite_time;
};

/// Parses `ROLES=COUNT[xSPEED][@START_S-END_S]`, such as `controller,gateway=2x0.1@3-10`. ROLES
/// can be `all`. Throws `InputError`.
CpuGroupSpec parse_cpu_group(std::string_view text);

/// Throws `InputError` if a role is in two of `groups` at the same time.
void check_cpu_groups(std::span<const CpuGroupSpec> groups);

}  // namespace skylease::simulator

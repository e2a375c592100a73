#include "registry/takeover_policy.hpp"

#include <algorithm>

namespace skylease::registry {
namespace {

constexpr int max_return_delay_exponent = 7;

std::optional<std::uint32_t> find_ready_standby(const HostStatus& host, bool is_draining) {
  for (std::uint32_t index = 0; index < host.instances.size(); ++index) {
    const InstanceStatus& instance = host.instances[index];
    if (index != get_assigned_index(host.committed_assignment) &&
        instance.readiness >= min_standby_readiness && instance.is_draining == is_draining) {
      return index;
    }
  }
  return std::nullopt;
}

std::optional<std::uint32_t> choose_successor(const HostStatus& host) {
  const std::optional<std::uint32_t> standby = find_ready_standby(host, /*is_draining=*/false);
  if (has_assigned_instance_failed(host))
    return standby ? standby : find_ready_standby(host, /*is_draining=*/true);
  if (host.started_assignment < host.committed_assignment) return std::nullopt;
  if (host.instances[get_assigned_index(host.committed_assignment)].is_draining) return standby;
  const Duration return_delay = min_return_delay * (1 << std::clamp(host.recent_failure_count - 1,
                                                                    0, max_return_delay_exponent));
  const bool is_return_due =
      standby == 0 && !host.instances[0].has_detour &&
      std::min(host.instances[0].readiness, host.assignment_age) >= return_delay;
  return is_return_due ? standby : std::nullopt;
}

}  // namespace

bool has_assigned_instance_failed(const HostStatus& host) {
  const bool has_started = host.started_assignment >= host.committed_assignment;
  return host.instances[get_assigned_index(host.committed_assignment)].silence >=
             instance_silence_timeout &&
         (has_started || host.assignment_age >= instance_start_timeout);
}

std::optional<Assignment> get_next_assignment(const HostStatus& host, std::uint64_t min_sequence) {
  // `recover` or `restore` has lost that assignment.
  if (host.started_assignment > host.committed_assignment) return host.started_assignment;
  const std::optional<std::uint32_t> index = choose_successor(host);
  if (!index) return std::nullopt;
  return make_assignment(std::max(host.committed_assignment / assignment_stride + 1, min_sequence),
                         *index);
}

}  // namespace skylease::registry

#include "registry/takeover_service.hpp"

#include <spdlog/spdlog.h>

namespace skylease::registry {
namespace {

constexpr Duration review_interval = 50ms;
constexpr Duration failure_memory = 10min;

}  // namespace

void TakeoverService::handle_timer() {
  const Network& network = environment_.network;
  const Time now = environment_.get_time();
  if (network.standby_count == 0 || now < next_review_time_) return;
  next_review_time_ = now + review_interval;
  for (std::uint32_t index = network.get_first_customer_host();
       index < network.get_terminal_host_count(); ++index) {
    review_host(to_id<TerminalHostId>(index), now);
  }
}

void TakeoverService::review_host(TerminalHostId id, Time now) {
  Host& host = hosts_[id];
  if (host.is_proposing) return;
  std::erase_if(host.failure_times, [now](Time time) { return time + failure_memory < now; });
  HostStatus status{environment_.table.get_assignment(id), feed_.get_started_assignment(id),
                    host.assignment_time ? now - *host.assignment_time : Duration::max(),
                    static_cast<int>(host.failure_times.size())};
  for (std::uint32_t index = 0; index < environment_.network.get_instance_count(id); ++index)
    status.instances.push_back(feed_.get_instance_status(get_instance_address(id, index)));
  const std::optional<Assignment> assignment =
      get_next_assignment(status, environment_.table.get_min_generation());
  if (!assignment) return;

  const bool has_failed = has_assigned_instance_failed(status);
  if (has_failed && get_assigned_index(status.committed_assignment) == 0)
    host.failure_times.push_back(now);
  spdlog::info(
      "proposing assignment {} for {}, because {} {}", *assignment,
      get_node_name(environment_.network, get_assigned_address(id, *assignment)),
      get_node_name(environment_.network, get_assigned_address(id, status.committed_assignment)),
      has_failed ? "is silent" : "hands over");
  wire::RegistryOperation operation;
  operation.mutable_assignment()->set_host(to_index(id));
  operation.mutable_assignment()->set_assignment(*assignment);
  host.is_proposing = true;
  proposals_.propose_operation(std::move(operation), [this, &host](Outcome) {
    host.is_proposing = false;
    host.assignment_time = environment_.get_time();
  });
}

}  // namespace skylease::registry

#include "access_node/host_router.hpp"

namespace skylease::access_node {

std::strong_ordering HostRouter::observe_assignment(TerminalHostId host, Assignment assignment) {
  const Assignment previous = fence_.get_assignment(host);
  const std::strong_ordering order = fence_.observe_assignment(host, assignment);
  if (std::is_neq(order)) send_notice(get_assigned_address(host, std::min(previous, assignment)));
  return order;
}

void HostRouter::send_message(TerminalHostId host, wire::Message& message) const {
  message.set_assignment(fence_.get_assignment(host));
  self_.context.send_message({to_address(self_.id), get_address(host)},
                             message.SerializeAsString());
}

void HostRouter::query_standbys(TerminalHostId host) const {
  for (std::uint32_t index = 0; index < self_.network.get_instance_count(host); ++index) {
    if (index != get_assigned_index(fence_.get_assignment(host)))
      send_notice(get_instance_address(host, index));
  }
}

void HostRouter::send_notice(NodeAddress instance) const {
  wire::Message message;
  message.mutable_assignment_notice();
  message.set_assignment(fence_.get_assignment(get_host_id(instance)));
  self_.context.send_message({to_address(self_.id), instance}, message.SerializeAsString());
}

}  // namespace skylease::access_node
